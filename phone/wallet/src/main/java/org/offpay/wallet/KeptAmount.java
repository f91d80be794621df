package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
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
    long totalAmount = computeTotalAmount(spendableAmount, replacedAmount + availableAmount);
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
              getAmount() - sumFixedAmounts() - spendableAmount,
              Math.min(availableAmount, getLimits().maxCeiling()));
      return planSeparateLoad(missingAmount);
    }
    return totalAmount <= 0 ? Optional.empty() : Optional.of(planMerge(totalAmount));
  }

  /**
   * Returns the load that follows a refused merge, and signs the unloads that fund it. The signal
   * may end before its answer, so they leave half of the total spendable.
   *
   * @param lacksBalance whether the refusal was for the balance, and so for none of the limits
   */
  Optional<BankWrite.IssueAllowance> replanRefusedMerge(Balance funds, boolean lacksBalance) {
    long nowMillis = estimateTimeMillis();
    Unloader unloader = new Unloader(device, rows);
    List<AllowanceRecord> held = unloader.listUnloadable();
    List<AllowanceRecord> usable = filterRecords(held, record -> record.isUsableAt(nowMillis));
    List<AllowanceRecord> unusable = filterRecords(held, record -> !record.isUsableAt(nowMillis));
    long availableAmount = Math.max(0, unloader.computeAvailableAmount(funds));
    long spendableAmount = sumAmounts(usable);
    long totalAmount = computeTotalAmount(spendableAmount, sumAmounts(held) + availableAmount);
    if (Boolean.TRUE.equals(funds.mayUnload())) {
      availableAmount += unloadAmount(unusable, sumAmounts(unusable));
      Long maxEscrow = getLimits().maxEscrow();
      // Unloading would not lift another limit, such as the count of live allowances.
      if (lacksBalance || (maxEscrow != null && totalAmount > maxEscrow - funds.escrow())) {
        long unloadedAmount = fundRenewal(usable, totalAmount, availableAmount);
        availableAmount += unloadedAmount;
        spendableAmount -= unloadedAmount;
      }
    }
    boolean hasUnloaded = sumAmounts(unloader.listUnloadable()) < sumAmounts(held);
    return hasUnloaded && totalAmount > 0 && totalAmount <= availableAmount
        ? Optional.of(planMerge(totalAmount))
        : planSeparateLoad(Math.min(totalAmount - spendableAmount, availableAmount));
  }

  /** Unloads what a merge lacks, or else one step of a renewal in two. Returns that amount. */
  private long fundRenewal(List<AllowanceRecord> usable, long totalAmount, long availableAmount) {
    List<AllowanceRecord> due =
        usable.size() > MAX_ALLOWANCE_COUNT ? usable : filterRecords(usable, this::isEnding);
    long maxAmount = sumAmounts(usable) - totalAmount / 2;
    return unloadAmount(due, Math.min(totalAmount - availableAmount, maxAmount));
  }

  /** Unloads up to {@code maxAmount}, the smallest remainders first. Returns the amount. */
  private long unloadAmount(List<AllowanceRecord> records, long maxAmount) {
    List<AllowanceRecord> sorted = new ArrayList<>(records);
    sorted.sort(Comparator.comparingLong(AllowanceRecord::getRemainingAmount));
    long unloadedAmount = 0;
    for (AllowanceRecord record : sorted) {
      long amount = Math.min(record.getRemainingAmount(), maxAmount - unloadedAmount);
      // A partial unload takes a serial, and must leave one for a sale.
      if (amount == record.getRemainingAmount()
          || (amount > 0 && record.getRemainingPaymentCount() > 1)) {
        new Payer(device, rows).payOwnAddress(record, amount);
        unloadedAmount += amount;
      }
    }
    return unloadedAmount;
  }

  private BankWrite.IssueAllowance planMerge(long totalAmount) {
    List<AllowanceRecord> replaced = new Unloader(device, rows).listUnloadable();
    AllowanceRequest terms = AllowanceRequest.of(totalAmount);
    return new BankWrite.IssueAllowance(
        LoadRequest.ofRenewal(terms),
        terms,
        replaced.stream().map(record -> record.getTerms().id()).collect(toList()),
        Math.min(sumAmounts(replaced), totalAmount));
  }

  private Optional<BankWrite.IssueAllowance> planSeparateLoad(long amount) {
    return amount <= 0
        ? Optional.empty()
        : Optional.of(
            new Unloader(device, rows)
                .planPlainLoad(LoadRequest.ofTopUp(AllowanceRequest.of(amount))));
  }

  /** What the user has loaded beyond the kept amount is renewed with it. */
  private long computeTotalAmount(long spendableAmount, long fundedAmount) {
    return Math.min(
        Math.max(getAmount() - sumFixedAmounts(), spendableAmount),
        Math.min(fundedAmount, getLimits().maxCeiling()));
  }

  /** Returns the money that no load can replace, and that is not ending. */
  private long sumFixedAmounts() {
    long nowMillis = estimateTimeMillis();
    return sumAmounts(
        filterRecords(listUsable(), record -> !record.canUnloadAt(nowMillis) && !isEnding(record)));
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
