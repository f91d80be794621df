package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.PaymentId;
import org.offpay.wallet.store.MemoryWalletStore;

/** A refund that fails because the payer's shard is down, while the seller's is healthy. */
class DeferredRefundTest {
  @AutoClose private final TestBank bank = new TestBank();
  private final TestPhone payer = new TestPhone(bank, "Payer");
  private final TestPhone seller =
      TestPhone.createWithCounter(bank, "Seller", new MemoryWalletStore());

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void loadAllowance_unansweredRefund_loadsAndLaterRefundsOnce(boolean synchronizesFirst)
      throws IOException {
    payer.loadAmount(600);
    payer.payAmount(seller, 100);
    seller.online.synchronize();
    PaymentId paymentId = seller.getLatestPayment().computeId();
    bank.ledger.areRefundsUnavailable = true;
    assertThatThrownBy(() -> seller.online.refundPayment(paymentId, 30))
        .hasMessageContaining("shard is down");

    seller.loadAmount(50);
    assertThat(seller.online.unloadAllowances()).hasSize(1);

    bank.ledger.areRefundsUnavailable = false;
    if (synchronizesFirst) {
      assertThat(seller.online.synchronize().resumedWrite())
          .isEqualTo(SyncResult.ResumedWrite.COMPLETED);
      assertThat(bank.getBalanceChange(seller.wallet.getId())).isEqualTo(70);
    }
    assertThat(seller.online.refundPayment(paymentId, 30).refundedTotal()).isEqualTo(30);
    assertThat(seller.online.synchronize().resumedWrite()).isEqualTo(SyncResult.ResumedWrite.NONE);
    assertThat(bank.getBalanceChange(seller.wallet.getId())).isEqualTo(70);
    assertThat(seller.online.refundPayment(paymentId, 30).refundedTotal()).isEqualTo(60);
  }
}
