package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.wallet.TestBank.DAY_MILLIS;
import static org.offpay.wallet.TestBank.INITIAL_BALANCE;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.wallet.store.MemoryWalletStore;

class KeptAmountTest {
  private final TestBank bank = new TestBank();
  private final TestPhone buyer =
      TestPhone.createWithCounter(bank, "Buyer", new MemoryWalletStore());
  private final TestPhone seller = new TestPhone(bank, "Seller");

  @BeforeEach
  void useTheAdvertisedLifetime() {
    bank.defaultLifetimeMillis = 7 * DAY_MILLIS;
  }

  @AfterEach
  void stopBank() {
    bank.close();
  }

  @Test
  void synchronize_aTenthIsSpent_restoresTheAmountInOneAllowance() throws IOException {
    keepAmount(buyer, 1_000);
    buyer.payAmount(seller, 99);
    buyer.online.synchronize();
    assertFunds(buyer, 901, 1_000);

    buyer.payAmount(seller, 1);
    buyer.online.synchronize();

    assertFunds(buyer, 1_000, 1_100);
    assertThat(buyer.wallet.getSummary().computeMaxPaymentAmount()).isEqualTo(1_000);
    assertThat(buyer.online.synchronize().resumedWrite()).isEqualTo(SyncResult.ResumedWrite.NONE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, INITIAL_BALANCE})
  void synchronize_dailyForAMonth_alwaysLeavesThreeDaysAndMovesNoMoney(long amount)
      throws IOException {
    keepAmount(buyer, amount);

    for (int day = 0; day < 30; day++) {
      bank.advanceTime(DAY_MILLIS);
      buyer.online.synchronize();
      assertFunds(buyer, amount, amount);
      assertThat(buyer.wallet.getSummary().allowances())
          .filteredOn(record -> record.getRemainingAmount() > 0)
          .allMatch(record -> record.isUsableAt(bank.timeMillis + 3 * DAY_MILLIS));
    }
  }

  @ParameterizedTest
  @CsvSource({"1000000, 2", "999999, 2", "700000, 2", "600000, 1"})
  void synchronize_balanceCannotFundARenewal_leavesHalfSpendableDuringEachLoad(
      long amount, int expectedAllowanceCount) throws IOException {
    keepAmount(buyer, amount);
    List<Long> spendableAmounts = new CopyOnWriteArrayList<>();
    bank.beforeLoad =
        request -> spendableAmounts.add(buyer.wallet.getSummary().computeSpendableAmount());

    for (int renewal = 0; renewal < 3; renewal++) {
      bank.advanceTime(4 * DAY_MILLIS);
      buyer.online.synchronize();

      assertFunds(buyer, amount, amount);
      assertThat(buyer.wallet.getSummary().allowances())
          .filteredOn(record -> record.getRemainingAmount() > 0)
          .hasSize(expectedAllowanceCount)
          .allMatch(record -> record.isUsableAt(bank.timeMillis + 6 * DAY_MILLIS));
    }
    assertThat(spendableAmounts).isNotEmpty().allMatch(spendable -> spendable >= amount / 2);
  }

  @Test
  void synchronize_signalEndsAfterTheUnload_leavesHalfAndLaterRenewsAll() throws IOException {
    keepAmount(buyer, INITIAL_BALANCE);
    bank.advanceTime(4 * DAY_MILLIS);
    bank.beforeLoad =
        request -> {
          if (bank.getBalanceChange(buyer.wallet.getId()) > -INITIAL_BALANCE) {
            bank.setDropsAnswers(true);
          }
        };
    assertThatThrownBy(buyer.online::synchronize).isInstanceOf(IOException.class);
    assertThat(buyer.wallet.getSummary().computeSpendableAmount()).isEqualTo(INITIAL_BALANCE / 2);
    buyer.payAmount(seller, 100);
    bank.beforeLoad = request -> {};
    bank.setDropsAnswers(false);

    buyer.online.synchronize();

    assertFunds(buyer, INITIAL_BALANCE - 100, INITIAL_BALANCE);
    assertThat(buyer.wallet.getSummary().allowances())
        .filteredOn(record -> record.getRemainingAmount() > 0)
        .allMatch(record -> record.isUsableAt(bank.timeMillis + 6 * DAY_MILLIS));
  }

  @ParameterizedTest
  @EnumSource(names = {"LIMIT_EXCEEDED", "POLICY_VIOLATION"})
  void synchronize_limitRefusesARenewal_unloadsNothing(ErrorCode code) throws IOException {
    keepAmount(buyer, INITIAL_BALANCE);
    bank.advanceTime(4 * DAY_MILLIS);
    refuseLoadsAbove(0, code);

    assertThat(buyer.online.synchronize().resumedWrite())
        .isEqualTo(SyncResult.ResumedWrite.REFUSED);

    assertFunds(buyer, INITIAL_BALANCE, INITIAL_BALANCE);
  }

  @ParameterizedTest
  @EnumSource(names = {"LIMIT_EXCEEDED", "POLICY_VIOLATION"})
  void synchronize_limitRefusesOnlyTheMerge_loadsWhatIsMissing(ErrorCode code) throws IOException {
    keepAmount(buyer, 1_000);
    buyer.payAmount(seller, 300);
    refuseLoadsAbove(500, code);

    buyer.online.synchronize();

    assertFunds(buyer, 1_000, 1_300);
  }

  @Test
  void synchronize_fundsArriveJustAfterTheRefusal_doesNotDoubleTheAmount() throws IOException {
    keepAmount(buyer, 1_000);
    bank.advanceTime(4 * DAY_MILLIS);
    // The first attempt is in the sync message, and the second is the separate call.
    AtomicInteger attemptCount = new AtomicInteger();
    bank.beforeLoad =
        request -> {
          if (attemptCount.incrementAndGet() <= 2) {
            throw new ApiException(ErrorCode.INSUFFICIENT_FUNDS, "ceiling " + request.ceiling());
          }
        };

    buyer.online.synchronize();

    assertFunds(buyer, 1_000, 1_000);
  }

  @Test
  void synchronize_allMoneyHasExpiredOnThePhone_loadsItAgain() throws IOException {
    keepAmount(buyer, INITIAL_BALANCE);
    bank.advanceTime(8 * DAY_MILLIS);

    buyer.online.synchronize();

    assertFunds(buyer, INITIAL_BALANCE, INITIAL_BALANCE);
  }

  @Test
  void synchronize_balanceCannotFundAMerge_addsWhatItHasAndUnloadsNothing() throws IOException {
    keepAmount(buyer, INITIAL_BALANCE - 100);
    buyer.wallet.setKeptAmount(INITIAL_BALANCE * 2);

    buyer.online.synchronize();

    assertFunds(buyer, INITIAL_BALANCE, INITIAL_BALANCE);
    assertThat(buyer.wallet.listPayments(Long.MAX_VALUE, 1)).isEmpty();
    assertThat(buyer.wallet.isShortOfKeptAmount()).isTrue();
    assertThat(buyer.online.synchronize().resumedWrite()).isEqualTo(SyncResult.ResumedWrite.NONE);
  }

  @Test
  void synchronize_answerIsLost_keepsTheOldMoneySpendableAndLoadsOnce() throws IOException {
    keepAmount(buyer, 1_000);
    buyer.payAmount(seller, 500);
    bank.setDropsAnswers(true);
    assertThatThrownBy(buyer.online::synchronize).isInstanceOf(IOException.class);
    assertThat(buyer.wallet.getSummary().computeSpendableAmount()).isEqualTo(500);
    bank.setDropsAnswers(false);

    buyer.online.synchronize();

    assertFunds(buyer, 1_000, 1_500);
  }

  @Test
  void synchronize_userHasLoadedMore_renewsAllOfIt() throws IOException {
    keepAmount(buyer, 1_000);
    buyer.loadAmount(3_000);
    bank.advanceTime(4 * DAY_MILLIS);

    assertThat(buyer.online.synchronize().resumedWrite())
        .isEqualTo(SyncResult.ResumedWrite.COMPLETED);

    assertFunds(buyer, 4_000, 4_000);
  }

  @Test
  void synchronize_walletIsFrozen_keepsTheMoneyAndTriesAgainAfter15Minutes() throws IOException {
    keepAmount(buyer, 1_000);
    bank.frozenWallets.add(buyer.wallet.getId());
    bank.advanceTime(4 * DAY_MILLIS);

    assertThat(buyer.online.synchronize().resumedWrite())
        .isEqualTo(SyncResult.ResumedWrite.REFUSED);

    assertFunds(buyer, 1_000, 1_000);
    bank.frozenWallets.clear();
    assertThat(buyer.online.synchronize().resumedWrite()).isEqualTo(SyncResult.ResumedWrite.NONE);
    bank.advanceTime(15 * 60_000);
    assertThat(buyer.online.synchronize().resumedWrite())
        .isEqualTo(SyncResult.ResumedWrite.COMPLETED);
  }

  @Test
  void synchronize_phoneCannotUnload_loadsOnceBesideTheEndingAllowance() throws IOException {
    keepAmount(seller, 1_000);
    bank.advanceTime(4 * DAY_MILLIS);

    seller.online.synchronize();
    seller.online.synchronize();

    assertFunds(seller, 2_000, 2_000);
  }

  @Test
  void synchronize_bankIssuesShortAllowances_waitsBeforeTheNextRenewal() throws IOException {
    bank.defaultLifetimeMillis = DAY_MILLIS;
    keepAmount(buyer, 1_000);

    assertThat(buyer.online.synchronize().resumedWrite()).isEqualTo(SyncResult.ResumedWrite.NONE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void synchronize_randomSalesGapsAndLostAnswers_neverExceedsAndRestoresTheAmount(long seed)
      throws IOException {
    Random random = new Random(seed);
    // With an odd seed, the balance soon cannot fund a merge.
    long amount = seed % 2 == 0 ? 10_000 : INITIAL_BALANCE * 2 / 3;
    keepAmount(buyer, amount);
    long spentAmount = 0;
    for (int step = 0; step < 40; step++) {
      bank.advanceTime(random.nextInt(4) == 0 ? random.nextInt(3) * DAY_MILLIS : 60_000);
      long price =
          Math.min(1 + random.nextInt(4_000), buyer.wallet.getSummary().computeMaxPaymentAmount());
      if (price > 0) {
        spentAmount += buyer.payAmount(seller, price).payment().amount();
      }
      bank.setDropsAnswers(random.nextInt(3) == 0);
      try {
        buyer.online.synchronize();
      } catch (IOException e) {
        assertThat(bank.dropsAnswers()).isTrue();
      }
      assertThat(buyer.wallet.getSummary().computeSpendableAmount()).isLessThanOrEqualTo(amount);
    }
    bank.setDropsAnswers(false);
    buyer.online.synchronize();
    buyer.online.synchronize();

    long spendableAmount = buyer.wallet.getSummary().computeSpendableAmount();
    assertThat(spendableAmount).isBetween(amount - amount / 10, amount);
    assertFunds(buyer, spendableAmount, spendableAmount + spentAmount);
  }

  @Test
  void unloadAllowances_keptAmount_endsIt() throws IOException {
    keepAmount(buyer, 1_000);

    buyer.online.unloadAllowances();
    buyer.online.synchronize();

    assertFunds(buyer, 0, 0);
  }

  private void refuseLoadsAbove(long maxCeiling, ErrorCode code) {
    bank.beforeLoad =
        request -> {
          if (request.ceiling() > maxCeiling) {
            throw new ApiException(code, "ceiling " + request.ceiling());
          }
        };
  }

  private static void keepAmount(TestPhone phone, long amount) throws IOException {
    phone.wallet.setKeptAmount(amount);
    phone.online.synchronize();
  }

  private void assertFunds(TestPhone phone, long expectedSpendable, long expectedDebit) {
    assertThat(phone.wallet.getSummary().computeSpendableAmount()).isEqualTo(expectedSpendable);
    assertThat(bank.getBalanceChange(phone.wallet.getId())).isEqualTo(-expectedDebit);
  }
}
