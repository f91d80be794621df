package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.peer.PaymentReply;

class SaleResultTest extends TwoPhoneFixture {
  @Test
  void evaluateSale_repeatedReply_isPaidOnlyOnce() {
    PaymentReply reply = createReply(100);

    assertThat(payee.wallet.acceptPayment(reply).evaluateSale(100)).isEqualTo(SaleResult.PAID);
    assertThat(payee.wallet.acceptPayment(reply).evaluateSale(100))
        .isEqualTo(SaleResult.REPEATED_REPLY);
  }

  @ParameterizedTest
  @CsvSource({"2000, AMOUNT_MISMATCH", "99, AMOUNT_MISMATCH", "100, OTHER_REQUEST"})
  void evaluateSale_replyToEarlierRequest_isNeverPaid(long saleAmount, SaleResult expected) {
    PaymentReply earlierReply = createReply(100);
    payee.wallet.requestPayment(saleAmount);

    assertThat(payee.wallet.acceptPayment(earlierReply).evaluateSale(saleAmount))
        .isEqualTo(expected);
    assertThat(payee.wallet.getSummary().received().pending()).isEqualTo(100);
  }

  @Test
  void evaluateSale_failedOfflineCheck_isDeclined() {
    payee.wallet.setPayerLimit(99);

    assertThat(payee.wallet.acceptPayment(createReply(100)).evaluateSale(100))
        .isEqualTo(SaleResult.DECLINED);
  }

  @ParameterizedTest
  @CsvSource({
    "SETTLED, SETTLED, PAID",
    "SERIAL_CONFLICT, REJECTED, REFUSED_BY_BANK",
    "RETIRED, UNRESOLVED, REFUSED_BY_BANK"
  })
  void acceptPayment_verdictPrecedesReply_appliesIt(
      Outcome outcome, PaymentState expectedState, SaleResult expectedResult) {
    PaymentReply reply = createReply(100);
    Verdict verdict = bank.signer.signVerdict(payer.getLatestPayment().computeId(), outcome, 0);

    assertThat(payee.wallet.acceptPayment(reply, List.of(verdict)).evaluateSale(100))
        .isEqualTo(expectedResult);
    assertThat(payee.getLatestPayment().state()).isEqualTo(expectedState);
  }

  @Test
  void findLatestRequestAmount_orderRequestedAgain_returnsItsAmount() {
    assertThat(payee.wallet.findLatestRequestAmount()).isEmpty();
    payee.wallet.requestPayment(2_000, "order");
    payee.wallet.requestPayment(100);
    assertThat(payee.wallet.findLatestRequestAmount()).contains(100L);

    payee.wallet.requestPayment(2_000, "order");

    assertThat(Wallet.open(payee.device).findLatestRequestAmount()).contains(2_000L);
  }

  private PaymentReply createReply(long amount) {
    return payer.wallet.payRequest(payee.wallet.requestPayment(amount));
  }
}
