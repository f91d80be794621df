package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.wallet.store.FileSigningCounter;
import org.offpay.wallet.store.MemoryWalletStore;
import org.offpay.wallet.store.SigningCounter;
import org.offpay.wallet.store.SqliteWalletStore;
import org.offpay.wallet.store.StoreTransaction;
import org.offpay.wallet.store.WalletStore;

class UnloadingTest {
  @AutoClose private final TestBank bank = new TestBank();
  private final TestPhone payer =
      TestPhone.createWithCounter(bank, "Payer", new MemoryWalletStore());
  private final TestPhone payee = new TestPhone(bank, "Payee");

  @Test
  void synchronize_counterAheadOfUnansweredLoad_leavesItUnspendable() throws IOException {
    bank.setDropsAnswers(true);
    assertThatThrownBy(() -> payer.loadAmount(500)).isInstanceOf(IOException.class);
    bank.setDropsAnswers(false);
    payer.device.signingCounter().writeCount(1);

    bank.takeHttpCalls();
    payer.online.synchronize();

    assertThat(bank.takeHttpCalls()).doesNotContain("POST allowances");
    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isZero();
    TestPhone.assertRefused(WalletException.Code.LOAD_OUTCOME_UNKNOWN, () -> payer.loadAmount(500));
  }

  @Test
  void synchronize_unansweredMergeInAStoreOnAnotherPhone_signsNothing() throws IOException {
    payer.loadAmount(600);
    bank.setDropsAnswers(true);
    assertThatThrownBy(() -> payer.loadAmount(90)).isInstanceOf(IOException.class);
    bank.setDropsAnswers(false);
    TestPhone restored =
        TestPhone.createWithCounter(
            bank, "Payer", ((MemoryWalletStore) payer.device.store()).copyStore());

    restored.online.synchronize();

    assertThat(restored.online.unloadAllowances()).isEmpty();
    assertThat(restored.wallet.listPayments(Long.MAX_VALUE, 1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 600})
  void synchronize_unansweredMergeRestoredWithItsCounter_signsNothing(long spentAmount)
      throws IOException {
    payer.loadAmount(600);
    bank.setDropsAnswers(true);
    assertThatThrownBy(() -> payer.loadAmount(90)).isInstanceOf(IOException.class);
    bank.setDropsAnswers(false);
    payer.payAmount(payee, spentAmount);
    TestPhone restored =
        TestPhone.createWithCounter(
            bank, "Payer", ((MemoryWalletStore) payer.device.store()).copyStore());
    restored.device.signingCounter().writeCount(1);
    payer.online.synchronize();

    assertThat(restored.online.unloadAllowances()).isEmpty();
    restored.online.synchronize();

    assertThat(restored.wallet.listPayments(Long.MAX_VALUE, 9))
        .extracting(PaymentRecord::state)
        .containsOnly(PaymentState.SETTLED);
  }

  @Test
  void synchronize_restoredMergeWhoseAllowanceHasPaid_doesNotUnloadTheReplacedOne()
      throws IOException {
    payer.loadAmount(600);
    bank.setDropsAnswers(true);
    assertThatThrownBy(() -> payer.loadAmount(90)).isInstanceOf(IOException.class);
    bank.setDropsAnswers(false);
    TestPhone restored =
        TestPhone.createWithCounter(
            bank, "Payer", ((MemoryWalletStore) payer.device.store()).copyStore());
    restored.device.signingCounter().writeCount(0);
    // The original takes the answer and pays, but its unload does not reach the bank.
    IssuedAllowance issued =
        bank.listAllowances(payer.wallet.getId()).allowances().get(1).allowance();
    payer.device.updateStore(
        rows ->
            ((BankWrite.IssueAllowance) Schema.UNANSWERED_WRITE.get(rows).operation())
                .storeAnswer(payer.device, rows, issued));
    payer.payAmount(payee, 100);
    payee.online.synchronize();

    restored.online.synchronize();

    assertThat(restored.wallet.listPayments(Long.MAX_VALUE, 9))
        .extracting(PaymentRecord::direction)
        .containsExactly(Direction.SENT);
    assertThat(restored.wallet.getSummary().computeSpendableAmount()).isZero();
  }

  @Test
  void synchronize_storeRestoredAfterARelease_listsTheForgottenPayment() throws IOException {
    payer.online.synchronize();
    MemoryWalletStore backup = ((MemoryWalletStore) payer.device.store()).copyStore();
    payer.loadAmount(600);
    payer.payAmount(payee, 100);
    payee.online.synchronize();
    bank.advanceTime(9 * TestBank.DAY_MILLIS);
    TestPhone restored =
        new TestPhone(bank, "Payer", backup, payer.device.key(), payer.device.signingCounter());

    restored.online.synchronize();

    assertThat(restored.wallet.getSummary().sent().settled()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"synchronize", "unload", "load"})
  void onlineCall_restoredWithItsCounterAndADeclinedPayment_reusesNoSerial(String call)
      throws IOException {
    payer.loadAmount(600);
    payee.wallet.setPayerLimit(50);
    assertThat(payer.payAmount(payee, 100).getStatus())
        .isEqualTo(AcceptanceStatus.PAYER_LIMIT_EXCEEDED);
    TestPhone restored =
        TestPhone.createWithCounter(
            bank, "Payer", ((MemoryWalletStore) payer.device.store()).copyStore());
    restored.device.signingCounter().writeCount(1);
    payer.payAmount(payee, 40);
    payee.online.synchronize();

    switch (call) {
      case "synchronize" -> restored.online.synchronize();
      case "unload" -> restored.online.unloadAllowances();
      default -> restored.loadAmount(70);
    }

    assertThat(restored.wallet.getSummary().computeSpendableAmount())
        .isEqualTo(call.equals("load") ? 70 : 0);
    assertThat(restored.wallet.listPayments(Long.MAX_VALUE, 9))
        .extracting(PaymentRecord::direction)
        .containsOnly(Direction.SENT);
  }

  @Test
  void loadAllowance_sameReferenceBetweenItsTransactions_loadsOnce() throws IOException {
    AllowanceRequest request = AllowanceRequest.of(10);
    for (int index = 0; index < 40; index++) {
      String reference = "top-up-" + index;
      AtomicInteger remainingCount = new AtomicInteger(Integer.MAX_VALUE);
      WalletStore interleavingStore =
          new WalletStore() {
            @Override
            public <T> T runTransaction(Function<StoreTransaction, T> work) {
              if (remainingCount.getAndDecrement() == 0) {
                assertThatCode(() -> payee.online.loadAllowance(request, reference))
                    .doesNotThrowAnyException();
              }
              return payee.device.store().runTransaction(work);
            }
          };
      OnlineWallet other = new TestPhone(bank, "Payee", interleavingStore).online;
      long earlierChange = bank.getBalanceChange(payee.wallet.getId());
      remainingCount.set(index);

      try {
        other.loadAllowance(request, reference);
      } catch (WalletException e) {
        assertThat(e.getCode()).isEqualTo(WalletException.Code.WRITE_IN_PROGRESS);
      }

      assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(earlierChange - 10);
    }
  }

  @Test
  void unloadAllowances_resumesAMerge_countsTheRemainderOnce() throws IOException {
    payer.loadAmount(600);
    bank.setDropsAnswers(true);
    assertThatThrownBy(() -> payer.loadAmount(90)).isInstanceOf(IOException.class);
    bank.setDropsAnswers(false);

    assertThat(payer.online.unloadAllowances())
        .extracting(record -> record.getPayment().amount())
        .containsExactly(690L);
  }

  @Test
  void payRequest_counterAheadOfStore_reusesNoSerial() throws IOException {
    payer.loadAmount(1_000);
    payer.device.signingCounter().writeCount(1);

    TestPhone.assertRefused(
        WalletException.Code.NO_USABLE_ALLOWANCE, () -> payer.payAmount(payee, 100));
    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isZero();
    payer.loadAmount(200);
    assertThat(payer.payAmount(payee, 100).getStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
  }

  @Test
  void payRequest_counterCannotBeWritten_returnsTheReply(@TempDir Path directory)
      throws IOException {
    Path counterDirectory = Files.createDirectory(directory.resolve("state"));
    Path counterFile = counterDirectory.resolve("counter");
    TestPhone visitor =
        new TestPhone(
            bank,
            "Visitor",
            new MemoryWalletStore(),
            TestPhone.deriveKey("Visitor"),
            new FileSigningCounter(counterFile));
    visitor.loadAmount(1_000);
    Files.delete(counterFile);
    Files.delete(counterDirectory);

    assertThat(visitor.payAmount(payee, 100).getStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
  }

  @Test
  void unloadAllowances_revocationReopensEarlierUnloads_returnsOnlyItsOwn() throws IOException {
    payer.loadAmount(600);
    payer.loadAmount(300);
    bank.revokeSigningKey();

    assertThat(payer.online.unloadAllowances())
        .extracting(record -> record.getPayment().amount())
        .containsExactly(900L);
  }

  @Test
  void loadAllowance_killedWhileUploadingTheMerge_isNotRepeated() throws IOException {
    MemoryWalletStore store = new MemoryWalletStore();
    AtomicBoolean isKilled = new AtomicBoolean(true);
    WalletStore failingStore =
        new WalletStore() {
          @Override
          public <T> T runTransaction(Function<StoreTransaction, T> work) {
            return store.runTransaction(
                rows -> {
                  T result = work.apply(rows);
                  if (isKilled.get()
                      && Schema.PAYMENTS
                          .scanAll(rows)
                          .anyMatch(record -> record.verdict() != null)) {
                    throw new IllegalStateException("killed");
                  }
                  return result;
                });
          }
        };
    TestPhone visitor = TestPhone.createWithCounter(bank, "Visitor", failingStore);
    visitor.loadAmount(100);
    assertThatThrownBy(() -> visitor.loadAmount(500)).hasMessage("killed");
    isKilled.set(false);

    assertThat(visitor.loadAmount(500).ceiling()).isEqualTo(600);
  }

  @Test
  void unloadAllowances_storeRestoredFromBackup_leavesTheEscrowToItsPayees(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("wallet.db");
    SigningCounter counter = new FileSigningCounter(directory.resolve("counter"));
    SigningKey key = TestPhone.deriveKey("Visitor");
    try (SqliteWalletStore store = new SqliteWalletStore(file)) {
      new TestPhone(bank, "Visitor", store, key, counter).loadAmount(1_000);
    }
    Path backup = Files.copy(file, directory.resolve("backup.db"));
    try (SqliteWalletStore store = new SqliteWalletStore(file)) {
      new TestPhone(bank, "Visitor", store, key, counter).payAmount(payee, 300);
    }

    for (SigningCounter available :
        List.of(counter, new FileSigningCounter(directory.resolve("new-phone")))) {
      try (SqliteWalletStore store =
          new SqliteWalletStore(Files.copy(backup, file, StandardCopyOption.REPLACE_EXISTING))) {
        OnlineWallet restored = new TestPhone(bank, "Visitor", store, key, available).online;
        assertThat(restored.unloadAllowances()).isEmpty();
        assertThat(restored.unloadAllowances()).as("once the counter matches again").isEmpty();
      }
    }
    payee.online.synchronize();
    assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(300);
  }

  @Test
  void unloadAllowances_allPaymentsMadeAndExpired_usesTheReservedSerial() throws IOException {
    payer.online.loadAllowance(new AllowanceRequest(1_000, 2, null, null, null));
    payer.payAmount(payee, 100);
    payer.payAmount(payee, 100);
    TestPhone.assertRefused(
        WalletException.Code.NO_USABLE_ALLOWANCE, () -> payer.payAmount(payee, 100));
    bank.advanceTime(2 * TestBank.DAY_MILLIS);

    assertThat(payer.online.unloadAllowances())
        .singleElement()
        .returns(PaymentState.SETTLED, PaymentRecord::state);
    assertThat(bank.getBalanceChange(payer.wallet.getId())).isEqualTo(-200);
  }

  @Test
  void loadAllowance_dailyLimitRefusesTheMerge_loadsOnlyTheAddedAmount() throws IOException {
    payer.loadAmount(400);
    bank.maxLoad = 100;

    assertThatThrownBy(() -> payer.loadAmount(101)).hasMessageContaining("max_daily_load");
    payer.loadAmount(100);
    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isEqualTo(500);

    payer.wallet.setKeptAmount(600);
    payer.online.synchronize();
    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isEqualTo(600);
    assertThat(bank.getBalanceChange(payer.wallet.getId())).isEqualTo(-600);
  }

  @Test
  void loadAllowance_mergeGetsNoAnswer_leavesTheOldAllowanceSpendable() throws IOException {
    payer.loadAmount(200);
    bank.setDropsAnswers(true);
    assertThatThrownBy(() -> payer.loadAmount(300)).isInstanceOf(IOException.class);

    assertThat(payer.payAmount(payee, 150).getStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
    bank.setDropsAnswers(false);
    payer.online.synchronize();
    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isEqualTo(350);
    assertThat(bank.getBalanceChange(payer.wallet.getId())).isEqualTo(-500);
  }

  @Test
  void synchronize_mergeOfAnEarlierRelease_takesOnlyItsAmount() throws IOException {
    AllowanceId replacedId = payer.loadAmount(200).id();
    BankWrite write =
        new BankWrite(
            2,
            new BankWrite.IssueAllowance(
                new LoadRequest(AllowanceRequest.of(300), null),
                AllowanceRequest.of(500),
                List.of(replacedId),
                /* replacedAmount= */ 0));
    payer.device.updateStore(rows -> Schema.UNANSWERED_WRITE.put(rows, write));
    payer.payAmount(payee, 150);

    payer.online.synchronize();

    assertThat(bank.getBalanceChange(payer.wallet.getId())).isEqualTo(-500);
  }

  @Test
  void loadAllowance_restOfTheBalance_unloadsFirstAndMerges() throws IOException {
    payer.loadAmount(200);

    assertThat(payer.loadAmount(TestBank.INITIAL_BALANCE - 200).ceiling())
        .isEqualTo(TestBank.INITIAL_BALANCE);
  }
}
