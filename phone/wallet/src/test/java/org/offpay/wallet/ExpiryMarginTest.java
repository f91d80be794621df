package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.wallet.TestBank.DAY_MILLIS;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryMarginTest extends TwoPhoneFixture {
  @Test
  void getSummary_bankRaisesItsMargin_listsTheAllowanceUntilItsNewReturnTime() throws IOException {
    long deadlineMillis = allowance.uploadDeadlineMillis();
    assertThat(payer.wallet.getSummary().computeReturnMillis(allowance))
        .isEqualTo(deadlineMillis + DAY_MILLIS);
    bank.expiryMarginMillis = 3 * DAY_MILLIS;

    payer.online.synchronize();

    bank.timeMillis = deadlineMillis + 2 * DAY_MILLIS;
    WalletSummary summary = payer.wallet.getSummary();
    assertThat(summary.computeReturnMillis(allowance)).isEqualTo(deadlineMillis + 3 * DAY_MILLIS);
    assertThat(summary.allowances()).hasSize(1);
    assertThat(summary.computeSpendableAmount()).isZero();
    bank.timeMillis = deadlineMillis + 4 * DAY_MILLIS;
    assertThat(payer.wallet.getSummary().allowances()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void synchronize_tenDaysAfterTheDeadlineWithExpiryStopped_settles(boolean isPayer)
      throws IOException {
    payer.payAmount(payee, 100);
    bank.ledger.expiryDelayMillis = 100 * DAY_MILLIS;
    bank.timeMillis = allowance.uploadDeadlineMillis() + 10 * DAY_MILLIS;
    TestPhone phone = isPayer ? payer : payee;

    phone.online.synchronize();

    assertThat(phone.getLatestPayment().state()).isEqualTo(PaymentState.SETTLED);
    assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(100);
  }
}
