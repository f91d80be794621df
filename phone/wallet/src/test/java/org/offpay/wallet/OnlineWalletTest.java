package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Set;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.protocol.BankId;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.wallet.SyncResult.ResumedWrite;
import org.offpay.wallet.store.MemoryWalletStore;

class OnlineWalletTest extends TwoPhoneFixture {
  @Test
  void loadAllowance_retryAfterTwoLostAnswersAndASynchronization_movesNoMoney() throws IOException {
    payer.payAmount(payee, 100);
    payee.online.synchronize();
    bank.setDropsAnswers(true);
    assertThatThrownBy(() -> payee.online.refundPayment(payee.getLatestPayment().computeId(), 100))
        .isInstanceOf(IOException.class);
    bank.droppedPathSuffix = "/allowances";
    assertThatThrownBy(() -> payee.loadAmount(500)).isInstanceOf(IOException.class);
    bank.setDropsAnswers(false);
    payee.online.synchronize();

    payee.loadAmount(500);

    assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(-500);
  }

  @Test
  void loadAllowance_repeatedAfterLostAnswer_locksMoneyOnce() throws IOException {
    dropAnswer(() -> payee.loadAmount(500));
    payee.loadAmount(500);

    assertEscrow(payee, 500);
  }

  @Test
  void loadAllowance_otherAmountAfterLostAnswer_keepsBothAllowances() throws IOException {
    dropAnswer(() -> payee.loadAmount(500));
    payee.loadAmount(70);

    assertEscrow(payee, 570);
  }

  @ParameterizedTest
  @CsvSource({"500, COMPLETED, 500", "1000001, REFUSED, 0"})
  void synchronize_afterLostAnswer_finishesLoad(
      long ceiling, ResumedWrite expected, long expectedEscrow) throws IOException {
    dropAnswer(() -> payee.loadAmount(ceiling));

    assertThat(payee.online.synchronize().resumedWrite()).isEqualTo(expected);
    assertThat(payee.online.synchronize().resumedWrite()).isEqualTo(ResumedWrite.NONE);
    assertEscrow(payee, expectedEscrow);
  }

  @Test
  void refundPayment_repeatedAfterLostAnswer_refundsOnce() throws IOException {
    PaymentId paymentId = payer.payAmount(payee, 300).payment().computeId();
    payee.online.synchronize();
    dropAnswer(() -> payee.online.refundPayment(paymentId, 100));
    payee.online.refundPayment(paymentId, 100);

    assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(200);
    TestPhone.assertRefused(
        WalletException.Code.UNKNOWN_PAYMENT, () -> payer.online.refundPayment(paymentId, 100));
  }

  @Test
  void refundPayment_repeatedAfterOtherWritesAndDays_refundsOnce() throws IOException {
    PaymentId first = payer.payAmount(payee, 300).payment().computeId();
    PaymentId second = payer.payAmount(payee, 400).payment().computeId();
    payee.online.synchronize();
    dropAnswer(() -> payee.online.refundPayment(first, 100));
    payee.online.refundPayment(second, 30);
    payee.loadAmount(5);
    bank.timeMillis = TestBank.START_MILLIS + 7 * TestBank.DAY_MILLIS;

    assertThat(payee.online.refundPayment(first, 100).refundedTotal()).isEqualTo(100);
    assertThat(payee.online.refundPayment(first, 100).refundedTotal()).isEqualTo(200);
  }

  @Test
  void loadAllowance_repeatedAfterAnotherLoad_locksMoneyOnce() throws IOException {
    dropAnswer(() -> payee.loadAmount(500));
    payee.loadAmount(70);
    payee.loadAmount(500);

    assertEscrow(payee, 570);
  }

  @Test
  void loadAllowance_repeatedAfterItsMoneyIsSpent_throwsAndThenLoads() throws IOException {
    dropAnswer(() -> payee.loadAmount(500));
    payee.online.synchronize();
    payee.payAmount(payer, 500);

    TestPhone.assertRefused(WalletException.Code.ALREADY_LOADED, () -> payee.loadAmount(500));
    payee.loadAmount(500);

    assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(-1_000);
  }

  @Test
  void loadAllowance_references_loadOnceEach() throws IOException {
    AllowanceRequest request = AllowanceRequest.of(500);
    dropAnswer(() -> payee.online.loadAllowance(request, "first"));

    assertThat(payee.online.loadAllowance(request, "second").isRepetition()).isFalse();
    for (String reference : new String[] {"first", "first", "second"}) {
      assertThat(payee.online.loadAllowance(request, reference).isRepetition()).isTrue();
    }
    TestPhone.assertRefused(
        WalletException.Code.REQUEST_CONFLICT,
        () -> payee.online.loadAllowance(AllowanceRequest.of(501), "first"));
    assertEscrow(payee, 1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadAllowance_repeatedAfterTheBankLostIt_loadsAgain(boolean wasKeyRefused)
      throws IOException {
    bank.createBackup();
    payee.online.loadAllowance(AllowanceRequest.of(500), "top-up");
    bank.restoreBackup();
    if (wasKeyRefused) {
      payee.online.refreshBankInfo();
      payee.device.updateStore(rows -> new EpochRollback(rows).deleteLostAllowances(Set.of()));
    }

    assertThat(payee.online.loadAllowance(AllowanceRequest.of(500), "top-up").isRepetition())
        .isFalse();
    assertEscrow(payee, 500);
  }

  @Test
  void loadAndRefund_killedBeforeTheResultIsPresented_takeEffectOnce() throws IOException {
    RefundRequest refund = RefundRequest.of(payer.payAmount(payee, 300).payment(), 100);
    payee.online.synchronize();
    AllowanceRequest load = AllowanceRequest.of(500);
    assertThatThrownBy(() -> payee.online.loadAllowance(load, null, this::killProcess))
        .hasMessage("killed");
    assertThatThrownBy(() -> payee.online.refundPayment(refund, this::killProcess))
        .hasMessage("killed");

    payee.online.loadAllowance(load);
    payee.online.refundPayment(refund);

    assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(300 - 100 - 500);
  }

  @Test
  void loadAllowance_emptyStoreWithSurvivingKey_neverResumesOldAllowance() throws IOException {
    payer.payAmount(payee, 100);
    TestPhone reset = new TestPhone(bank, "Payer");
    reset.online.synchronize();

    assertThat(reset.wallet.getSummary().allowances())
        .singleElement()
        .returns(false, AllowanceRecord::spendable);
    assertThat(reset.loadAmount(CEILING).id()).isNotEqualTo(allowance.id());
    assertThat(reset.payAmount(payee, 100).getStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
  }

  @Test
  void synchronize_restoredStores_listWhatTheyForgot() throws IOException {
    payer.online.synchronize();
    TestPhone restoredPayer =
        new TestPhone(bank, "Payer", ((MemoryWalletStore) payer.device.store()).copyStore());
    TestPhone restoredPayee = new TestPhone(bank, "Payee");
    payer.payAmount(payee, 300);
    payee.online.synchronize();

    restoredPayer.online.synchronize();
    restoredPayee.online.synchronize();

    assertThat(restoredPayer.wallet.getSummary().sent().settled()).isEqualTo(300);
    assertThat(restoredPayee.wallet.getSummary().received().settled()).isEqualTo(300);
  }

  @Test
  void synchronize_storeBehindBank_stopsSpendingAllowance() throws IOException {
    payer.payAmount(payee, 100);
    payer.online.synchronize();
    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isEqualTo(CEILING - 100);

    payer.resetAllowances();
    payer.online.synchronize();
    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isZero();
  }

  @Test
  void enrol_newKeyInSameStore_stopsSpendingOldAllowance() {
    TestPhone rekeyed =
        new TestPhone(bank, "Payer", payer.device.store(), TestPhone.deriveKey("new key"));

    assertThat(rekeyed.wallet.getSummary().computeSpendableAmount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {-365, 365})
  void synchronize_clockWrongByAYear_correctsIt(long errorDays) throws IOException {
    payer.clockErrorMillis = errorDays * TestBank.DAY_MILLIS;
    payer.online.synchronize();
    bank.timeMillis = TestBank.START_MILLIS + 1_000;

    assertThat(payer.payAmount(payee, 100).payment().createdAtMillis()).isEqualTo(bank.timeMillis);
  }

  @Test
  void enrol_otherBankThanPinned_storesNothing() {
    Device device = Device.of(new MemoryWalletStore(), TestPhone.deriveKey("Other"));

    assertThatThrownBy(
            () -> OnlineWallet.enrol(device, bank.client, new BankId(new byte[16]), "Other"))
        .hasMessageContaining("expected the keys of bank");
    TestPhone.assertRefused(WalletException.Code.NOT_ENROLLED, () -> Wallet.open(device));
  }

  @Test
  void enrol_clockAhead_requestsAtTheBanksTime() throws IOException {
    Clock clock =
        Clock.fixed(
            Instant.ofEpochMilli(bank.timeMillis + 31 * TestBank.DAY_MILLIS), ZoneOffset.UTC);
    Device device =
        new Device(
            new MemoryWalletStore(),
            TestPhone.deriveKey("Stall"),
            TestBank.CRYPTO,
            clock,
            bank.random);

    Wallet stall = OnlineWallet.enrol(device, bank.client, bank.bankId, "Stall");

    assertThat(stall.requestPayment(100).terms().createdAtMillis()).isEqualTo(bank.timeMillis);
  }

  private void killProcess(WriteResult<?> unused) {
    throw new IllegalStateException("killed");
  }

  private void dropAnswer(ThrowingCallable write) {
    bank.setDropsAnswers(true);
    assertThatThrownBy(write).isInstanceOf(IOException.class);
    bank.setDropsAnswers(false);
  }

  private void assertEscrow(TestPhone phone, long expectedAmount) {
    assertThat(phone.wallet.getSummary().computeSpendableAmount()).isEqualTo(expectedAmount);
    assertThat(bank.getBalanceChange(phone.wallet.getId())).isEqualTo(-expectedAmount);
  }
}
