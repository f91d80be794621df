package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.wallet.WalletException.Code;
import org.offpay.wallet.WalletSummary.Totals;

class VerdictApplierTest extends TwoPhoneFixture {
  private PaymentId paymentId;

  @BeforeEach
  void makePayment() {
    paymentId = payer.payAmount(payee, 100).payment().computeId();
  }

  @Test
  void applyVerdicts_forgedUnrelatedOrOnDamagedCopy_keepsPacket() {
    BankSigner forger =
        new BankSigner(
            bank.bankId, 1, TestBank.CRYPTO.importEd25519Key(SecretBytes.generate(bank.random)));
    PacketDigest damagedCopy =
        PacketDigest.compute(Arrays.copyOf(payee.getLatestPayment().packet(), 322));

    assertThat(
            payee.wallet.applyVerdicts(
                List.of(
                    forger.signVerdict(paymentId, Outcome.SETTLED, 1),
                    bank.signer.signVerdict(new PaymentId(new byte[32]), Outcome.SETTLED, 1),
                    bank.signer.signVerdict(damagedCopy, Outcome.TAMPERED, 0),
                    bank.signer.signVerdict(
                        new PacketDigest(paymentId.toBytes()), Outcome.TAMPERED, 0))))
        .isEmpty();
    assertThat(payee.wallet.listPendingPayments()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "SETTLED, SETTLED, SETTLED",
    "SETTLED, RETIRED, SETTLED",
    "RETIRED, SETTLED, SETTLED",
    "RETIRED, RETIRED, UNRESOLVED",
    "OVERSPEND, RETIRED, REJECTED"
  })
  void applyVerdicts_twoInSequence_keepsTheDecisiveOne(
      Outcome first, Outcome second, PaymentState expected) {
    payee.wallet.applyVerdicts(
        Stream.of(first, second)
            .map(outcome -> bank.signer.signVerdict(paymentId, outcome, 0))
            .toList());

    assertThat(payee.getLatestPayment().state()).isEqualTo(expected);
    assertThat(payee.wallet.getSummary().received())
        .isEqualTo(
            new Totals(
                0,
                expected == PaymentState.SETTLED ? 100 : 0,
                expected == PaymentState.REJECTED ? 100 : 0));
  }

  @Test
  void applyVerdicts_receiptOnSlowClock_advancesWalletTime() {
    bank.timeMillis = TestBank.START_MILLIS + TestBank.DAY_MILLIS;
    payee.clockErrorMillis = -365 * TestBank.DAY_MILLIS;

    payee.wallet.applyVerdicts(List.of(bank.decidePacket(payee.getLatestPayment().packet())));

    assertThat(payee.wallet.getSummary().timeMillis()).isEqualTo(bank.timeMillis);
  }

  @Test
  void synchronize_receiptWasSignedByStolenKey_uploadsPaymentAgain() throws IOException {
    payee.wallet.applyVerdicts(
        List.of(bank.signer.signVerdict(paymentId, Outcome.SETTLED, Long.MAX_VALUE)));
    assertThat(payee.wallet.listPendingPayments()).isEmpty();
    bank.revokeSigningKey();

    payee.online.synchronize();

    assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(100);
    assertThat(payee.wallet.getSummary().received()).isEqualTo(new Totals(0, 100, 0));
    assertThat(payee.getLatestPayment().verdict().signingKeyId()).isEqualTo(2);
  }

  @Test
  void addKeys_revocation_stopsPaymentsUntilSynchronization() throws IOException {
    bank.revokeSigningKey();
    payee.wallet.addKeys(List.of(), bank.keys.getRevocations());
    TestPhone.assertRefused(Code.SYNCHRONIZATION_REQUIRED, () -> payee.wallet.requestPayment(1));
    payee.online.synchronize();
    assertThat(payer.payAmount(payee, 1).getStatus()).isEqualTo(AcceptanceStatus.INVALID_SIGNATURE);

    payer.wallet.addKeys(List.of(), bank.keys.getRevocations());
    TestPhone.assertRefused(Code.SYNCHRONIZATION_REQUIRED, () -> payer.payAmount(payee, 1));
    payer.online.synchronize();
    assertThat(payer.payAmount(payee, 1).getStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
  }
}
