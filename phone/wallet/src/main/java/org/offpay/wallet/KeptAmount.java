package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.BankInfo;
import org.offpay.protocol.Allowance;
import org.offpay.wallet.store.StoreTransaction;

/**
 * Plans the loads that keep a chosen amount on the phone, within one store transaction. The rules
 * are in docs/phones/wallet-rules.md.
 */
record KeptAmount(Device device, StoreTransaction rows) {
  /** Each load costs the bank an allowance, so a smaller shortfall than a tenth waits. */
  private static final int TOLERANCE_DIVISOR = 10;

  /** An allowance is renewed when less than a tenth of its payments is left. */
  private static final int SERIAL_RESERVE_DIVISOR = 10;

  /** A payment comes from one allowance, so more than these are merged. */
  private static final int MAX_ALLOWANCE_COUNT = 4;

  private static final long RETRY_DELAY_MILLIS = TimeUnit.MINUTES.toMillis(15);

  long getAmount() {
    return Schema.KEPT_AMOUNT.find(rows).orElse(0L);
  }

  void setAmount(long amount) {
    Schema.KEPT_AMOUNT.put(rows, amount);
    Schema.KEPT_RETRY_MILLIS.delete(rows);
  }

  /** Returns whether the phone is short of the amount, or soon will be. */
  boolean needsLoad() {
    long amount = getAmount();
    return amount > 0
        && (needsRenewal()
            || amount - sumAmounts(listUsable()) >= Math.max(1, amount / TOLERANCE_DIVISOR));
  }

  boolean isLoadDue() {
    return needsLoad()
        && !Schema.UNANSWERED_WRITE.find(rows).isPresent()
        && estimateTimeMillis() >= Schema.KEPT_RETRY_MILLIS.find(rows).orElse(0L);
  }

  /** Does not repeat at every synchronization a load that is refused, or that renews nothing. */
  void recordAttempt(boolean isRefused) {
    if (isRefused || listUsable().stream().allMatch(this::isEnding)) {
      Schema.KEPT_RETRY_MILLIS.put(rows, estimateTimeMillis() + RETRY_DELAY_MILLIS);
    }
  }

  /** Returns the due load, as far as {@code funds} cover it. */
  Optional<BankWrite.IssueAllowance> planLoad(Balance funds) {
    if (!isLoadDue()) {
      return Optional.empty();
    }
    long nowMillis = estimateTimeMillis();
    Unloader unloader = new Unloader(device, rows);
    long availableAmount = Math.max(0, unloader.computeAvailableAmount(funds));
    List<AllowanceRecord> replaced = unloader.listUnloadable();
    long replacedAmount = sumAmounts(replaced);
    long spendableAmount =
        sumAmounts(filterRecords(replaced, record -> record.isUsableAt(nowMillis)));
    long fixedAmount =
        sumAmounts(
            filterRecords(
                listUsable(), record -> !record.canUnloadAt(nowMillis) && !isEnding(record)));
    // What the user has loaded beyond the kept amount is renewed with it.
    long totalAmount =
        Math.min(
            Math.max(getAmount() - fixedAmount, spendableAmount),
            Math.min(replacedAmount + availableAmount, getLimits().maxCeiling()));
    boolean mustReplace =
        replacedAmount > 0
            && (replacedAmount > spendableAmount
                || replaced.size() > MAX_ALLOWANCE_COUNT
                || replaced.stream().anyMatch(this::isEnding));
    if (!mustReplace
        && (replaced.isEmpty()
            || totalAmount > availableAmount
            || totalAmount <= spendableAmount)) {
      // A merge would have to unload first, and the signal may end before the load.
      long missingAmount =
          Math.min(
              getAmount() - fixedAmount - spendableAmount,
              Math.min(availableAmount, getLimits().maxCeiling()));
      return missingAmount <= 0
          ? Optional.empty()
          : Optional.of(
              unloader.planPlainLoad(LoadRequest.ofTopUp(AllowanceRequest.of(missingAmount))));
    }
    if (totalAmount <= 0) {
      return Optional.empty();
    }
    AllowanceRequest terms = AllowanceRequest.of(totalAmount);
    return Optional.of(
        new BankWrite.IssueAllowance(
            LoadRequest.ofRenewal(terms),
            terms,
            replaced.stream().map(record -> record.getTerms().id()).collect(toList()),
            Math.min(replacedAmount, totalAmount)));
  }

  /** An ending allowance that cannot be unloaded matters only until other money replaces it. */
  private boolean needsRenewal() {
    long nowMillis = estimateTimeMillis();
    List<AllowanceRecord> ending = filterRecords(listUsable(), this::isEnding);
    return ending.stream().anyMatch(record -> record.canUnloadAt(nowMillis))
        || (!ending.isEmpty()
            && sumAmounts(listUsable()) - sumAmounts(ending)
                <= getAmount() - Math.max(1, getAmount() / TOLERANCE_DIVISOR));
  }

  /** Renewing at half the lifetime leaves the other half for an outage. */
  private boolean isEnding(AllowanceRecord record) {
    Allowance terms = record.getTerms();
    return terms.expiresAtMillis() - estimateTimeMillis()
            < getLimits().lifetimeMillis().defaultValue() / 2
        || record.getRemainingPaymentCount() < terms.serialCount() / SERIAL_RESERVE_DIVISOR;
  }

  private List<AllowanceRecord> listUsable() {
    long nowMillis = estimateTimeMillis();
    return Schema.ALLOWANCES
        .scanAll(rows)
        .filter(record -> record.isUsableAt(nowMillis))
        .collect(toList());
  }

  private AllowanceLimits getLimits() {
    return Schema.BANK_INFO
        .find(rows)
        .map(BankInfo::allowanceLimits)
        .orElse(AllowanceLimits.DEFAULT);
  }

  private long estimateTimeMillis() {
    return new BankClock(device.clock(), rows).estimateTimeMillis();
  }

  private static List<AllowanceRecord> filterRecords(
      List<AllowanceRecord> records, Predicate<AllowanceRecord> filter) {
    return records.stream().filter(filter).collect(toList());
  }

  private static long sumAmounts(List<AllowanceRecord> records) {
    return records.stream().mapToLong(AllowanceRecord::getRemainingAmount).sum();
  }
}
