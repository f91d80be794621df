package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void synchronize_oneDueRefundUnavailable_paysTheOtherAndLaterEachOnce(int unavailableIndex)
      throws IOException {
    List<TestPhone> payers = List.of(payer, new TestPhone(bank, "Second payer"));
    seller.wallet.setPayerLimit(0);
    for (TestPhone phone : payers) {
      phone.loadAmount(600);
      phone.payAmount(seller, 100);
    }
    bank.ledger.unavailablePayer = payers.get(unavailableIndex).wallet.getId();

    assertThatThrownBy(seller.online::synchronize).hasMessageContaining("shard is down");
    assertThat(bank.getBalanceChange(seller.wallet.getId())).isEqualTo(100);

    bank.ledger.unavailablePayer = null;
    assertThat(seller.online.synchronize().refundRefusals()).isEmpty();
    assertThat(bank.getBalanceChange(seller.wallet.getId())).isZero();
  }
}
