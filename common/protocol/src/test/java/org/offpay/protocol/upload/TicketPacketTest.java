package org.offpay.protocol.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.bouncycastle.util.Arrays.concatenate;
import static org.offpay.protocol.Examples.PAYER;
import static org.offpay.protocol.Examples.TICKET_KEYS;
import static org.offpay.protocol.Examples.VERIFIER;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.protocol.Examples;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.ticket.Ticket;
import org.offpay.protocol.upload.PacketCheck.Rejected;
import org.offpay.protocol.upload.PacketOpening.Opened;

class TicketPacketTest {
  private static final long SERIAL = Examples.PAYMENT.payment().serial();
  private static final Ticket TICKET = TICKET_KEYS.issueTicket(PAYER, SERIAL);

  private final byte[] payment = Examples.PAYMENT.encode();

  @ParameterizedTest
  @EnumSource
  void verifyPacket_anyHint_equalsResultOfHpkePacket(ParityHint hint) {
    byte[] packet = sealPayment(TICKET, payment, hint);

    assertThat(packet).hasSize(323);
    assertThat(VERIFIER.verifyPacket(packet))
        .isInstanceOf(PacketCheck.Verified.class)
        .usingRecursiveComparison()
        .isEqualTo(VERIFIER.verifyPacket(Examples.createPacket()));
  }

  @Test
  void openPacket_insideLargerBuffer_returnsHintAndKind() {
    byte[] buffer =
        concatenate(
            new byte[5], sealPayment(TICKET, payment, ParityHint.ODD), Examples.createPacket());

    assertThat(VERIFIER.openPacket(buffer, 5, 323))
        .usingRecursiveComparison()
        .isEqualTo(new Opened(Examples.PAYMENT_ID, payment, ParityHint.ODD, true));
    assertThat(VERIFIER.openPacket(buffer, 328, 323))
        .usingRecursiveComparison()
        .isEqualTo(new Opened(Examples.PAYMENT_ID, payment, ParityHint.UNKNOWN, false));
    assertThat(VERIFIER.findPayer(buffer, 5, 323)).isEqualTo(PAYER.value());
    assertThat(VERIFIER.findPayer(buffer, 328, 323)).isEqualTo(PacketVerifier.NO_PAYER);
    assertThat(PacketVerifier.rejectForged(buffer, 328, 323).subject())
        .isEqualTo(PacketDigest.compute(Examples.createPacket()));
  }

  @Test
  void verifyPacket_ticketOfAnotherSerial_isTampered() {
    assertRejected(
        sealPayment(TICKET_KEYS.issueTicket(PAYER, SERIAL + 1), payment, ParityHint.EVEN),
        Outcome.TAMPERED,
        false);
  }

  @Test
  void verifyPacket_ticketOfAnotherWallet_isTampered() {
    assertRejected(
        sealPayment(TICKET_KEYS.issueTicket(WalletId.of(1, 7), SERIAL), payment, ParityHint.EVEN),
        Outcome.TAMPERED,
        false);
  }

  @Test
  void verifyPacket_anyByteChanged_isTampered() {
    byte[] packet = sealPayment(TICKET, payment, ParityHint.EVEN);

    for (int index = 0; index < packet.length; index++) {
      assertRejected(
          Examples.flipBit(packet, index),
          Outcome.TAMPERED,
          index < PacketHeader.PAYMENT_ID_OFFSET);
    }
  }

  @Test
  void verifyPacket_ticketFlagInverted_isTampered() {
    for (byte[] packet :
        List.of(sealPayment(TICKET, payment, ParityHint.EVEN), Examples.createPacket())) {
      packet[1] ^= (byte) 0x80;
      assertRejected(packet, Outcome.TAMPERED, false);
    }
  }

  /**
   * The payee holds the ticket. A changed payee address shows that forged precedes unknown_payee.
   */
  @Test
  void verifyPacket_paymentChangedUnderValidTicket_isForged() {
    for (int index = PaymentLayout.PAYER_KEY_OFFSET; index < payment.length; index++) {
      assertRejected(
          sealPayment(TICKET, Examples.flipBit(payment, index), ParityHint.EVEN),
          Outcome.FORGED,
          false);
    }
  }

  @Test
  void findPayer_randomTicketIds_rarelyNamesWallet() {
    Random random = new Random(1);
    ByteBuffer packet = ByteBuffer.wrap(sealPayment(TICKET, payment, ParityHint.EVEN));

    long namedCount =
        random
            .longs(20_480)
            .map(
                value ->
                    VERIFIER.findPayer(packet.putLong(PacketHeader.LENGTH, value).array(), 0, 323))
            .filter(payer -> payer != PacketVerifier.NO_PAYER)
            .count();

    assertThat(namedCount).isBetween(1L, 30L);
  }

  private static void assertRejected(byte[] packet, Outcome outcome, boolean provisional) {
    Rejected expected = new Rejected(PacketDigest.compute(packet), outcome, provisional);
    assertThat(VERIFIER.verifyPacket(packet)).isEqualTo(expected);
  }

  private static byte[] sealPayment(Ticket ticket, byte[] signedPayment, ParityHint hint) {
    return ticket.sealPayment(AesGcm.createCipher(), signedPayment, hint, 0, Examples.TICKET_NONCE);
  }
}
