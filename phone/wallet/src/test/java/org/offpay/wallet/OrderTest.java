package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.offpay.api.Problem;
import org.offpay.protocol.peer.PaymentRequest;

class OrderTest extends TwoPhoneFixture {
  private final PaymentRequest request = payee.wallet.requestPayment(350, "order");

  @Test
  void requestPayment_orderOpenDuringRevocation_canBePaid() throws IOException {
    bank.revokeSigningKey();
    payer.online.synchronize();
    payee.online.synchronize();

    PaymentRequest second = payee.wallet.requestPayment(350, "order");
    assertThat(payee.wallet.acceptPayment(payer.wallet.payRequest(second)).evaluateSale(second))
        .isEqualTo(SaleResult.PAID);
  }

  @Test
  void requestPayment_undecodedReference_isRefused() {
    assertThatThrownBy(() -> payee.wallet.requestPayment(350, "M\ufffdller"))
        .hasMessageContaining("UTF-8");
  }

  @Test
  void requestPayment_orderPaidWithoutAScan_isRefused() throws IOException {
    payer.wallet.payRequest(request);
    payer.online.synchronize();
    payee.online.synchronize();

    TestPhone.assertRefused(
        WalletException.Code.ALREADY_PAID, () -> payee.wallet.requestPayment(350, "order"));
  }

  @Test
  void requestPayment_orderDeclinedOnce_isPaidOnceThroughANewRequest() throws IOException {
    payee.wallet.setPayerLimit(0);
    payee.wallet.acceptPayment(payer.wallet.payRequest(request));
    payee.wallet.setPayerLimit(Wallet.NO_PAYER_LIMIT);

    PaymentRequest second = payee.wallet.requestPayment(350, "order");
    assertThat(payee.wallet.acceptPayment(payer.wallet.payRequest(second)).evaluateSale(second))
        .isEqualTo(SaleResult.PAID);
    payer.online.synchronize();
    payee.online.synchronize();
    assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(350);
  }

  @Test
  void requestPayment_orderCancelled_takesAnotherAmount() {
    payee.wallet.cancelRequest(request.terms().requestId());

    assertThat(payee.wallet.requestPayment(35, "order").terms().amount()).isEqualTo(35);
  }

  @Test
  void evaluateSale_twoOpenOrdersOfOnePrice_paysOnlyItsOwn() {
    PaymentRequest later = payee.wallet.requestPayment(350, "later order");
    Acceptance acceptance = payee.wallet.acceptPayment(payer.wallet.payRequest(request));

    assertThat(acceptance.evaluateSale(request)).isEqualTo(SaleResult.PAID);
    assertThat(acceptance.evaluateSale(later)).isEqualTo(SaleResult.OTHER_REQUEST);
  }

  @Test
  void synchronize_dueRefundIsRefused_reportsItAndPaysItLater() throws IOException {
    payee.wallet.cancelRequest(request.terms().requestId());
    payer.wallet.payRequest(request);
    payer.online.synchronize();
    payee.loadAmount(TestBank.INITIAL_BALANCE + 350);

    assertThat(payee.online.synchronize().refundRefusals())
        .extracting(Problem::code)
        .containsExactly("insufficient_funds");
    payer.payAmount(payee, 400);
    assertThat(payee.online.synchronize().refundRefusals()).isEmpty();
    assertThat(payee.wallet.getSummary().received().refunded()).isEqualTo(350);
  }
}
