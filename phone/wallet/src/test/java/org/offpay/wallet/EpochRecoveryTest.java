package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.wallet.Decline;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Verdict;
import org.offpay.wallet.store.MemoryWalletStore;

/** What the shared scenarios cannot express, because the web wallet has no separate relay. */
class EpochRecoveryTest {
  @AutoClose private final TestBank bank = new TestBank();

  @Test
  void addKeys_enrolledAfterRestore_keepsItsHistorySettled() throws IOException {
    bank.createBackup();
    bank.restoreBackup();
    TestPhone payer = new TestPhone(bank, "ann");
    TestPhone seller = new TestPhone(bank, "shop");
    payer.loadAmount(1_000);
    payer.payAmount(seller, 100);
    seller.online.synchronize();

    bank.rotateKeys();
    seller.online.refreshBankInfo();

    assertThat(seller.wallet.getSummary().received().settled()).isEqualTo(100);
  }

  @Test
  void synchronize_restoresOfStoreAndBankLoseAPayment_showsTheBanksEscrow() throws IOException {
    TestPhone payer = new TestPhone(bank, "ann");
    TestPhone seller = new TestPhone(bank, "shop");
    payer.loadAmount(1_000);
    MemoryWalletStore backup = ((MemoryWalletStore) payer.device.store()).copyStore();
    bank.createBackup();
    payer.payAmount(seller, 100);
    seller.online.synchronize();
    TestPhone restored = new TestPhone(bank, "ann", backup);
    // This reads the allowance's usage, but not the statement.
    restored.online.unloadAllowances();
    assertThat(restored.wallet.getSummary().allowances().get(0).spentAmount()).isEqualTo(100);

    bank.restoreBackup();
    restored.online.synchronize();

    assertThat(restored.wallet.getSummary().allowances())
        .extracting(AllowanceRecord::getRemainingAmount)
        .containsExactly(1_000L);
  }

  @Test
  void synchronize_restoreLosesADeclinedPaymentAndItsRefund_repeatsItOnlyAfterASettlement()
      throws IOException {
    TestPhone payer = new TestPhone(bank, "ann");
    TestPhone seller = new TestPhone(bank, "shop");
    payer.loadAmount(1_000);
    bank.createBackup();
    seller.wallet.setPayerLimit(1);
    seller.wallet.acceptPayment(payer.wallet.payRequest(seller.wallet.requestPayment(100)));
    byte[] packet = payer.getLatestPayment().packet();
    bank.decidePacket(packet);
    seller.online.synchronize();
    bank.restoreBackup();
    bank.takeHttpCalls();

    seller.online.synchronize();
    assertThat(bank.takeHttpCalls()).doesNotContain("POST refunds");

    bank.decidePacket(packet);
    seller.online.synchronize();
    assertThat(bank.getBalanceChange(seller.wallet.getId())).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void synchronize_restoreLosesAnotherDevicesDeclineAndRefund_repeatsItOnlyAfterASettlement(
      boolean ownerRefunds) throws IOException {
    TestPhone payer = new TestPhone(bank, "ann");
    TestPhone till = new TestPhone(bank, "shop");
    payer.loadAmount(1_000);
    bank.createBackup();
    till.wallet.setPayerLimit(1);
    till.wallet.acceptPayment(payer.wallet.payRequest(till.wallet.requestPayment(100)));
    byte[] packet = payer.getLatestPayment().packet();
    bank.decidePacket(packet);
    TestPhone owner =
        new TestPhone(bank, "shop", new MemoryWalletStore(), TestPhone.deriveKey("owner"));
    if (ownerRefunds) {
      Payment payment = payer.getLatestPayment().getPayment();
      Decline decline =
          new Decline(payment.payer(), payment.serial(), payment.computeId(), "Till", 100);
      bank.declines = List.of(decline);
      owner.online.refundPayment(decline.createRefundRequest());
    } else {
      till.online.synchronize();
    }
    owner.online.synchronize();
    bank.restoreBackup();
    bank.takeHttpCalls();

    owner.online.synchronize();
    assertThat(bank.takeHttpCalls()).doesNotContain("POST refunds");

    bank.decidePacket(packet);
    owner.online.synchronize();
    assertThat(bank.takeHttpCalls()).contains("POST refunds");
    assertThat(bank.getBalanceChange(owner.wallet.getId())).isZero();
  }

  @Test
  void refundPayment_cancelledSaleThatOnlyTheStatementHas_marksTheId() throws IOException {
    TestPhone payer = new TestPhone(bank, "ann");
    TestPhone seller = new TestPhone(bank, "shop");
    payer.loadAmount(1_000);
    payer.wallet.payRequest(seller.wallet.requestPayment(100));
    Payment payment = payer.getLatestPayment().getPayment();
    seller.wallet.cancelRequest(payment.requestId());
    payer.online.synchronize();

    seller.online.refundPayment(RefundRequest.of(payment, 100));

    RefundRequest paid =
        seller
            .device
            .store()
            .runTransaction(rows -> Schema.PAID_REFUNDS.scanAll(rows).findAny().orElseThrow());
    assertThat(DeclineRefunds.matchesRequest(paid)).isTrue();
  }

  @Test
  void refundPayment_openThenCompletedBySynchronization_isNotPaidAgain() throws IOException {
    TestPhone payer = TestPhone.createWithCounter(bank, "ann", new MemoryWalletStore());
    TestPhone seller = TestPhone.createWithCounter(bank, "shop", new MemoryWalletStore());
    bank.createBackup();
    payer.loadAmount(1_000);
    PaymentId paymentId = payer.payAmount(seller, 100).payment().computeId();
    seller.online.synchronize();
    bank.restoreBackup();
    bank.ledger.keepsRefundsOpen = true;
    assertThatThrownBy(() -> seller.online.refundPayment(paymentId, 30))
        .hasMessageContaining("write_open");
    seller.online.synchronize();
    bank.ledger.payClaims();
    seller.online.synchronize();

    seller.online.refundPayment(paymentId, 30);

    assertThat(bank.getBalanceChange(seller.wallet.getId())).isEqualTo(70);
  }

  @Test
  void synchronize_ownRelayReturnsSurvivingReceiptInDoubt_confirmsItWithTheBank()
      throws IOException {
    TestPhone payer = TestPhone.createWithCounter(bank, "ann", new MemoryWalletStore());
    TestPhone seller = TestPhone.createWithCounter(bank, "shop", new MemoryWalletStore());
    payer.loadAmount(1_000);
    seller.wallet.acceptPayment(payer.wallet.payRequest(seller.wallet.requestPayment(100)));
    List<Verdict> receipts =
        List.of(bank.decidePacket(seller.wallet.listPendingPayments().get(0).packet()));
    bank.createBackup();
    bank.restoreBackup();

    seller.online.refreshBankInfo();
    seller.wallet.applyVerdicts(receipts);
    assertThat(seller.wallet.getSummary().received().settled()).isZero();
    seller.online.synchronize();

    assertThat(seller.wallet.getSummary().received().settled()).isEqualTo(100);
    assertThat(seller.wallet.listClaims()).isEmpty();
  }
}
