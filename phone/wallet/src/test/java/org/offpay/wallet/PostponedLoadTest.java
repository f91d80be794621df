package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.PaymentId;
import org.offpay.wallet.SyncResult.ResumedWrite;
import org.offpay.wallet.store.MemoryWalletStore;

/** A load that stays stored, because a node has no memory for more allowances. */
class PostponedLoadTest {
  @AutoClose private final TestBank bank = new TestBank();
  private final TestPhone payer = new TestPhone(bank, "Payer");
  private final TestPhone seller =
      TestPhone.createWithCounter(bank, "Seller", new MemoryWalletStore());

  @BeforeEach
  void postponeLoad() throws IOException {
    payer.loadAmount(600);
    bank.ledger.isAllowanceMemoryFull = true;
    assertThatThrownBy(() -> seller.loadAmount(50)).hasMessageContaining("no memory");
  }

  @Test
  void synchronize_dueRefund_paysItAndLaterLoadsOnce() throws IOException {
    seller.wallet.setPayerLimit(0);
    payer.payAmount(seller, 100);

    assertThat(seller.online.synchronize().resumedWrite()).isEqualTo(ResumedWrite.POSTPONED);

    assertThat(seller.getLatestPayment().refundedAmount()).isEqualTo(100);
    assertLoadCompletes(-50);
  }

  @Test
  void synchronize_deferredRefundCompletes_stillReportsTheLoad() throws IOException {
    seller.wallet.setPayerLimit(0);
    payer.payAmount(seller, 100);
    bank.ledger.areRefundsUnavailable = true;
    assertThatThrownBy(seller.online::synchronize).hasMessageContaining("shard is down");
    bank.ledger.areRefundsUnavailable = false;

    assertThat(seller.online.synchronize().resumedWrite()).isEqualTo(ResumedWrite.POSTPONED);

    assertThat(seller.getLatestPayment().refundedAmount()).isEqualTo(100);
    assertLoadCompletes(-50);
  }

  @Test
  void refundPayment_repeatedAfterLostAnswer_refundsOnce() throws IOException {
    payer.payAmount(seller, 100);
    seller.online.uploadPayments();
    PaymentId paymentId = seller.getLatestPayment().computeId();
    bank.droppedPathSuffix = "/refunds";
    bank.setDropsAnswers(true);
    assertThatThrownBy(() -> seller.online.refundPayment(paymentId, 30))
        .isInstanceOf(IOException.class);
    bank.setDropsAnswers(false);

    assertThat(seller.online.refundPayment(paymentId, 30).refundedTotal()).isEqualTo(30);

    assertLoadCompletes(20);
  }

  private void assertLoadCompletes(long expectedBalanceChange) throws IOException {
    bank.ledger.isAllowanceMemoryFull = false;
    assertThat(seller.online.synchronize().resumedWrite()).isEqualTo(ResumedWrite.COMPLETED);
    assertThat(seller.online.synchronize().resumedWrite()).isEqualTo(ResumedWrite.NONE);
    assertThat(bank.getBalanceChange(seller.wallet.getId())).isEqualTo(expectedBalanceChange);
    assertThat(seller.online.unloadAllowances()).hasSize(1);
  }
}
