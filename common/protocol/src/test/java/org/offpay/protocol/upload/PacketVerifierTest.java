package org.offpay.protocol.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.protocol.Examples.BANK_ID;
import static org.offpay.protocol.Examples.VERIFIER;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.Domain;
import org.offpay.protocol.Examples;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Signature;
import org.offpay.protocol.keys.AddressKey;
import org.offpay.protocol.upload.PacketCheck.Rejected;
import org.offpay.protocol.upload.PacketCheck.Verified;

class PacketVerifierTest {
  private final byte[] payment = Examples.PAYMENT.encode();

  @Test
  void verifyPacket_originalOrResealed_returnsSamePayment() {
    assertThat(sealPayment(payment))
        .isNotEqualTo(Examples.createPacket())
        .hasSize(PacketHeader.PACKET_LENGTH);
    for (byte[] packet : List.of(Examples.createPacket(), sealPayment(payment))) {
      assertThat(VERIFIER.verifyPacket(packet))
          .usingRecursiveComparison()
          .isEqualTo(new Verified(Examples.PAYMENT_ID, payment));
    }
  }

  @Test
  void verifyPacket_anyByteChanged_rejectsOnlyThatPacket() {
    byte[] packet = Examples.createPacket();
    for (int index = 0; index < packet.length; index++) {
      boolean isVersionOrKeyId = index < 3;
      assertPacketRejected(Examples.flipBit(packet, index), Outcome.TAMPERED, isVersionOrKeyId);
    }
    assertThat(VERIFIER.verifyPacket(packet)).isInstanceOf(Verified.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 39, 322, 324, 65_535})
  void verifyPacket_wrongLength_isTampered(int length) {
    assertPacketRejected(Arrays.copyOf(Examples.createPacket(), length), Outcome.TAMPERED, false);
  }

  @Test
  void verifyPacket_headerNamesAnotherPayment_isTampered() {
    assertPacketRejected(
        sealPayment(payment, new PaymentId(new byte[32])), Outcome.TAMPERED, false);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1, Long.MIN_VALUE})
  void verifyPacket_validlySignedNonPositiveAmount_isTampered(long amount) {
    byte[] body = Examples.PAYMENT.payment().encode();
    ByteBuffer.wrap(body).putLong(PaymentLayout.AMOUNT_OFFSET, amount);
    byte[] signed =
        Signature.create(Examples.PAYER_KEY, Domain.PAYMENT, BANK_ID, body).appendTo(body);

    assertPacketRejected(sealPayment(signed), Outcome.TAMPERED, false);
  }

  @Test
  void verifyPacket_anySignedByteChangedThenSealed_isForged() {
    for (int index = PaymentLayout.PAYER_OFFSET; index < payment.length; index++) {
      assertPacketRejected(sealPayment(Examples.flipBit(payment, index)), Outcome.FORGED, false);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, false", "4, true"})
  void verifyPacket_addressFromAnotherKey_isUnknownPayee(int keyVersion, boolean provisional) {
    Payment body =
        Examples.createPayment(
            new AddressKey(BANK_ID, keyVersion, Examples.createSecret(30))
                .issueAddress(Examples.PAYER));

    assertThat(VERIFIER.verifyPacket(sealPayment(body.sign(BANK_ID, Examples.PAYER_KEY).encode())))
        .isEqualTo(new Rejected(body.computeId(), Outcome.UNKNOWN_PAYEE, provisional));
  }

  private static void assertPacketRejected(byte[] packet, Outcome outcome, boolean provisional) {
    assertThat(VERIFIER.verifyPacket(packet))
        .isEqualTo(new Rejected(PacketDigest.compute(packet), outcome, provisional));
  }

  private static byte[] sealPayment(byte[] plaintext) {
    return sealPayment(plaintext, PaymentId.compute(plaintext, 0));
  }

  private static byte[] sealPayment(byte[] plaintext, PaymentId headerPaymentId) {
    PacketHeader header =
        new PacketHeader(Examples.SEALING_CERTIFICATE.keyId(), headerPaymentId, 1);
    return Domain.PACKET
        .createHpke(BANK_ID)
        .seal(
            Examples.CRYPTO,
            Examples.SEALING_KEY.getPublicKey(),
            Examples.createSecret(31),
            header.encode(),
            plaintext);
  }
}
