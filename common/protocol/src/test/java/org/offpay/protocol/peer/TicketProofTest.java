package org.offpay.protocol.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.protocol.Examples.BANK_ID;
import static org.offpay.protocol.Examples.CRYPTO;
import static org.offpay.protocol.Examples.KEYS;
import static org.offpay.protocol.Examples.TICKET_PROOF;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Examples;
import org.offpay.protocol.Payment;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.ticket.Ticket;
import org.offpay.protocol.ticket.TicketNonce;
import org.offpay.protocol.upload.PacketCheck;

class TicketProofTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 200, 256, 257, Allowance.MAX_SERIAL_COUNT})
  void decryptProof_firstMiddleAndLastSerial_verifiesAndSealsPacketThatOpens(int serialCount) {
    for (int index : new int[] {0, serialCount / 2, serialCount - 1}) {
      TicketProof sent = createProof(serialCount, index);
      byte[] reply =
          PaymentReply.encryptProof(CRYPTO, Examples.REQUEST.terms(), sent, Examples.REPLY_SEED)
              .encode();

      PaymentProof received =
          PeerMessage.decode(reply)
              .requireType(PaymentReply.class)
              .decryptProof(BANK_ID, Examples.REPLY_KEY);

      assertThat(reply.length).isLessThanOrEqualTo(Examples.REPLY.encode().length);
      assertThat(received).isEqualTo(sent);
      assertThat(received.verifyChain(CRYPTO, BankKeys.fromRootKey(KEYS.getRootKey().toBytes())))
          .isTrue();
      assertThat(Examples.VERIFIER.verifyPacket(received.sealPacket(CRYPTO, BANK_ID)))
          .isInstanceOf(PacketCheck.Verified.class);
    }
  }

  /** The bank would answer its packet with {@code tampered}. */
  @Test
  void verifyChain_ticketAndPathOfAnotherSerial_isFalse() {
    for (int index : new int[] {0, 2}) {
      TicketProof other = createProof(200, index);
      byte[] encoded = other.encode();
      ByteBuffer.wrap(encoded).put(createProof(200, 3).payment().encode());

      assertThat(TicketProof.decode(encoded).verifyChain(CRYPTO, KEYS)).isFalse();
    }
  }

  /** The hint and the nonce, which end the proof, are the payer's choice. */
  @Test
  void verifyChain_anyByteBeforeHintChanged_isFalseOrMalformed() {
    byte[] encoded = TICKET_PROOF.encode();
    for (int index = 0; index < encoded.length - 1 - TicketNonce.LENGTH; index++) {
      assertThat(isAccepted(Examples.flipBit(encoded, index))).as("byte %d", index).isFalse();
    }
    assertThat(isAccepted(encoded)).isTrue();
  }

  /** Whatever a payee accepts, the bank opens as the same payment. */
  @Test
  void sealPacket_anyHintAndNonceThatPayeeAccepts_opensAsSamePayment() {
    Random random = new Random(1);
    byte[] encoded = TICKET_PROOF.encode();
    int hintOffset = encoded.length - 1 - TicketNonce.LENGTH;
    int acceptedCount = 0;
    for (int hint = 0; hint < 256; hint++) {
      ByteBuffer.wrap(encoded, hintOffset, 1 + TicketNonce.LENGTH)
          .put((byte) hint)
          .put(TicketNonce.generate(random).toBytes());
      if (isAccepted(encoded)) {
        acceptedCount++;
        PacketCheck check =
            Examples.VERIFIER.verifyPacket(TicketProof.decode(encoded).sealPacket(CRYPTO, BANK_ID));
        assertThat(((PacketCheck.Verified) check).signedPayment())
            .isEqualTo(TICKET_PROOF.payment().encode());
      }
    }
    assertThat(acceptedCount).isEqualTo(3);
  }

  @Test
  void verifyChain_everyPairOfPaymentAndTicket_agreesWithBank() {
    int serialCount = 5;
    for (int pair = 0; pair < serialCount * serialCount; pair++) {
      byte[] encoded = createProof(serialCount, pair / serialCount).encode();
      ByteBuffer.wrap(encoded).put(createProof(serialCount, pair % serialCount).payment().encode());
      PacketCheck check =
          Examples.VERIFIER.verifyPacket(TicketProof.decode(encoded).sealPacket(CRYPTO, BANK_ID));

      assertThat(isAccepted(encoded))
          .isEqualTo(check instanceof PacketCheck.Verified)
          .isEqualTo(pair / serialCount == pair % serialCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"SIGNING, 1, false", "SEALING, 2, true"})
  void verifyChain_revokedKey_failsOnlyForSigningKey(
      KeyPurpose purpose, int keyId, boolean expected) {
    BankKeys keys =
        KEYS.addKeys(CRYPTO, List.of(), List.of(Examples.ROOT.revokeKey(purpose, keyId)));

    assertThat(TICKET_PROOF.verifyChain(CRYPTO, keys)).isEqualTo(expected);
  }

  @Test
  void toString_proofAndBook_hideTicketKey() {
    String key =
        ByteText.encodeHex(TICKET_PROOF.ticket().exposeBytes()).substring(2 * Ticket.ID_LENGTH);

    assertThat(TICKET_PROOF + " " + Examples.TICKET_BOOK).doesNotContain(key);
  }

  private static boolean isAccepted(byte[] encoded) {
    try {
      return TicketProof.decode(encoded).verifyChain(CRYPTO, KEYS);
    } catch (MalformedMessageException e) {
      return false;
    }
  }

  private static TicketProof createProof(int serialCount, int serialIndex) {
    Payment base = Examples.PAYMENT.payment();
    long firstSerial = 1L << 52;
    Allowance terms =
        new Allowance(
            base.payer(),
            base.allowanceId(),
            base.payerKey(),
            10_000,
            5_000,
            firstSerial,
            serialCount,
            1,
            2);
    Payment payment =
        new Payment(
            base.payer(),
            base.allowanceId(),
            firstSerial + serialIndex,
            base.payerKey(),
            base.payee(),
            1,
            0,
            base.requestId(),
            base.nonce());
    return TicketProof.create(
        BANK_ID,
        payment.sign(BANK_ID, Examples.PAYER_KEY),
        terms,
        Examples.TICKET_KEYS.issueBook(terms, Examples.SIGNER),
        Examples.SIGNING_CERTIFICATE,
        Examples.TICKET_NONCE);
  }
}
