package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.wallet.TestPhone.assertRefused;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.wallet.WalletException.Code;

class PayerTest extends TwoPhoneFixture {
  private final PaymentRequest request = payee.wallet.requestPayment(1_250);

  @Test
  void payRequest_payeeHasNewerSigningKey_verifiesReceiptOffline() {
    bank.rotateKeys();
    payer.payAmount(new TestPhone(bank, "New payee"), 100);

    payer.wallet.applyVerdicts(List.of(bank.decidePacket(payer.getLatestPayment().packet())));

    assertThat(payer.getLatestPayment().state()).isEqualTo(PaymentState.SETTLED);
  }

  @Test
  void payRequest_idOfOwnOpenRequest_isRefused() {
    RequestTerms terms = payee.wallet.requestPayment(1).terms();
    PaymentRequest request =
        new RequestTerms(
                terms.bankId(),
                payer.wallet.requestPayment(2_000).terms().requestId(),
                terms.amount(),
                terms.createdAtMillis(),
                terms.replyKey(),
                terms.payee(),
                terms.signingKey())
            .sign(payee.device.key());

    TestPhone.assertRefused(Code.REQUEST_CONFLICT, () -> payer.wallet.payRequest(request));
  }

  @Test
  void payRequest_repeatedBeforeAndAfterSettlement_returnsSameBytes() throws IOException {
    PaymentReply reply = payer.wallet.payRequest(request);
    assertThat(payer.wallet.payRequest(request)).isEqualTo(reply);
    assertThat(payer.getLatestPayment().state()).isEqualTo(PaymentState.UNCONFIRMED);
    payer.online.synchronize();

    assertThat(payer.wallet.payRequest(request)).isEqualTo(reply);
    assertThat(
            payer
                .wallet
                .confirmPayment(payee.wallet.acceptPayment(reply).acknowledgement())
                .state())
        .isEqualTo(PaymentState.SETTLED);
    assertRefused(Code.ALREADY_PAID, () -> payer.wallet.payRequest(request));
    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isEqualTo(CEILING - 1_250);
  }

  @Test
  void payRequest_paidRequestIdWithOtherPayeeOrAmount_isRefused() {
    payer.wallet.payRequest(request);
    TestPhone other = new TestPhone(bank, "Other");

    assertRefused(
        Code.REQUEST_CONFLICT,
        () -> payer.wallet.payRequest(changeTerms(other, 1_250).sign(other.device.key())));
    assertRefused(
        Code.REQUEST_CONFLICT,
        () -> payer.wallet.payRequest(changeTerms(payee, 1_251).sign(payee.device.key())));
  }

  @Test
  void verifyRequest_signedByOtherKeyOrOwn_isRefused() {
    assertThat(payer.wallet.verifyRequest(request).payee().displayName()).isEqualTo("Payee");
    assertRefused(
        Code.INVALID_REQUEST,
        () -> payer.wallet.payRequest(request.terms().sign(TestPhone.deriveKey("Other"))));
    assertRefused(
        Code.INVALID_REQUEST, () -> payer.wallet.payRequest(payer.wallet.requestPayment(1)));
    assertThat(payer.wallet.listPendingPayments()).isEmpty();
  }

  @Test
  void payRequest_overPaymentLimitOrRemainder_namesLargestAmount() {
    assertRefused(Code.NO_USABLE_ALLOWANCE, () -> payer.payAmount(payee, 5_001))
        .hasMessageEndingWith("50.00 EUR");
    payer.payAmount(payee, 5_000);
    payer.payAmount(payee, 4_000);

    assertRefused(Code.NO_USABLE_ALLOWANCE, () -> payer.payAmount(payee, 1_001))
        .hasMessageEndingWith("10.00 EUR");
    assertThat(payer.payAmount(payee, 1_000).getStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
  }

  @Test
  void payRequest_severalAllowances_usesEarliestExpiryUntilItsSerialsEnd() throws IOException {
    Allowance earlier =
        payer.online.loadAllowance(new AllowanceRequest(500, 2, 1_000L, null, null));

    assertThat(Stream.generate(() -> payer.payAmount(payee, 1).payment().allowanceId()).limit(3))
        .containsExactly(earlier.id(), earlier.id(), allowance.id());
  }

  @Test
  void payRequest_expiredOnlyOnPayeeClock_spendsNothing() {
    payee.clockErrorMillis = TestBank.DAY_MILLIS + 1;

    assertRefused(Code.NO_USABLE_ALLOWANCE, () -> payer.payAmount(payee, 100));
    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isEqualTo(CEILING);
  }

  @Test
  void confirmPayment_declined_isNeitherUploadedNorRepeated() {
    payee.wallet.setPayerLimit(0);
    Acknowledgement decline =
        payee.wallet.acceptPayment(payer.wallet.payRequest(request)).acknowledgement();
    assertThat(payer.wallet.confirmPayment(decline).state()).isEqualTo(PaymentState.DECLINED);
    assertThat(payer.wallet.listPendingPayments()).isEmpty();
    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isEqualTo(CEILING - 1_250);

    payee.wallet.setPayerLimit(Wallet.NO_PAYER_LIMIT);
    assertRefused(Code.REQUEST_CONFLICT, () -> payer.wallet.payRequest(request));
    assertThat(payer.wallet.listPendingPayments()).isEmpty();
  }

  @Test
  void confirmPayment_notSignedByPayee_isRefused() {
    payer.wallet.payRequest(request);
    Acknowledgement forged =
        Acknowledgement.sign(
            bank.bankId,
            TestPhone.deriveKey("Other"),
            payer.getLatestPayment().getPayment(),
            AcceptanceStatus.EXPIRED);

    assertRefused(Code.INVALID_ACKNOWLEDGEMENT, () -> payer.wallet.confirmPayment(forged));
    assertRefused(Code.UNKNOWN_REQUEST, () -> payee.wallet.confirmPayment(forged));
  }

  @Test
  void listPayments_pages_areNewestFirst() {
    IntStream.rangeClosed(1, 5).forEach(amount -> payer.payAmount(payee, amount));

    assertThat(payer.wallet.listPayments(Long.MAX_VALUE, 2))
        .extracting(PaymentRecord::number)
        .containsExactly(5L, 4L);
    assertThat(payer.wallet.listPayments(3, 10))
        .extracting(record -> record.getPayment().amount())
        .containsExactly(3L, 2L, 1L);
  }

  private RequestTerms changeTerms(TestPhone requester, long amount) {
    RequestTerms terms = request.terms();
    return new RequestTerms(
        terms.bankId(),
        terms.requestId(),
        amount,
        terms.createdAtMillis(),
        terms.replyKey(),
        requester.wallet.getCertificate(),
        terms.signingKey());
  }
}
