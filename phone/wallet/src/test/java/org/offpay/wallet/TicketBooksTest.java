package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.peer.AcceptanceStatus;

class TicketBooksTest extends TwoPhoneFixture {
  @Test
  void payRequest_withTickets_bothSidesHoldOnePacketWithCorrectHint() throws IOException {
    assertThat(payAndGetKeyId()).isEqualTo(PacketHeader.TICKET_FLAG | 1);

    PaymentRecord received = payee.getLatestPayment();
    assertThat(received.packet()).isEqualTo(payer.getLatestPayment().packet());
    assertThat(bank.createVerifier().openPacket(received.packet(), 0, PacketHeader.PACKET_LENGTH))
        .extracting("hint")
        .isEqualTo(received.signedPayment().computeHint(bank.bankId))
        .isNotEqualTo(ParityHint.UNKNOWN);
    payee.online.synchronize();
    assertThat(payee.getLatestPayment().verdict().isReceipt()).isTrue();
  }

  @Test
  void synchronize_policyOffThenOn_dropsThenFetchesTickets() throws IOException {
    bank.issuesTickets = false;
    payer.online.synchronize();
    assertThat(payAndGetKeyId()).isEqualTo(1);

    bank.issuesTickets = true;
    payer.online.synchronize();
    assertThat(payAndGetKeyId()).isEqualTo(PacketHeader.TICKET_FLAG | 1);
  }

  @Test
  void payRequest_keysRotated_usesOldTicketsUntilSynchronization() throws IOException {
    bank.rotateKeys();
    passKeysToPayer();
    assertThat(payAndGetKeyId()).isEqualTo(PacketHeader.TICKET_FLAG | 1);

    payer.online.synchronize();
    assertThat(payAndGetKeyId()).isEqualTo(PacketHeader.TICKET_FLAG | 2);
  }

  @Test
  void payRequest_sealingKeyRevoked_usesHpkeUntilSynchronization() throws IOException {
    bank.revokeKey(KeyPurpose.SEALING);
    bank.rotateKeys();
    passKeysToPayer();
    assertThat(payAndGetKeyId()).isEqualTo(2);

    payer.online.synchronize();
    assertThat(payAndGetKeyId()).isEqualTo(PacketHeader.TICKET_FLAG | 2);
  }

  @Test
  void uploadPayments_ticketAnsweredAsTampered_settlesWithHpke() throws IOException {
    payAndGetKeyId();
    bank.opensTickets = false;

    assertThat(payee.online.uploadPayments())
        .extracting(PaymentRecord::state)
        .containsExactly(PaymentState.SETTLED);
  }

  @Test
  void applyVerdicts_hpkePacketTamperedToo_isUnresolved() {
    payAndGetKeyId();

    for (PaymentState expected : List.of(PaymentState.ACCEPTED, PaymentState.UNRESOLVED)) {
      PacketDigest digest = PacketDigest.compute(payee.getLatestPayment().packet());
      payee.wallet.applyVerdicts(List.of(bank.signer.signVerdict(digest, Outcome.TAMPERED, 0)));
      assertThat(payee.getLatestPayment().state()).isEqualTo(expected);
    }
  }

  private void passKeysToPayer() {
    payer.wallet.addKeys(bank.keys.getCertificates(), bank.keys.getRevocations());
  }

  private int payAndGetKeyId() {
    assertThat(payer.payAmount(payee, 1).getStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
    return PacketHeader.tryParse(payee.getLatestPayment().packet()).sealingKeyId();
  }
}
