package org.offpay.wallet;

import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.function.Predicate;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.protocol.AllowanceId;
import org.offpay.wallet.store.StoreTransaction;

/**
 * Returns unspent escrow as payments to the wallet's own address, within one transaction of {@link
 * RestoreGuard}.
 */
record Unloader(Device device, StoreTransaction rows) {

  /** Signs one payment for each allowance that {@code filter} selects and that can be unloaded. */
  List<PaymentRecord> unloadAllowances(Predicate<AllowanceId> filter) {
    return listUnloadable().stream()
        .filter(record -> filter.test(record.getTerms().id()))
        .map(record -> new Payer(device, rows).payOwnAddress(record, record.getRemainingAmount()))
        .collect(toList());
  }

  /**
   * Returns the load of {@code request}. A payment comes from one allowance, so the load also takes
   * over the remainders of the earlier ones where the bank's limits permit it. Those are unloaded
   * on the answer, so that a refusal or a lost answer leaves them spendable.
   */
  BankWrite.IssueAllowance planLoad(LoadRequest load, Balance funds) {
    AllowanceRequest request = load.terms();
    AllowanceLimits limits = getLimits();
    long nowMillis = estimateTimeMillis();
    List<AllowanceRecord> replaced =
        listUnloadable().stream()
            .filter(record -> nowMillis <= record.getTerms().expiresAtMillis())
            .collect(toList());
    long ceiling =
        request.ceiling() + replaced.stream().mapToLong(AllowanceRecord::getRemainingAmount).sum();
    boolean canMerge =
        Boolean.TRUE.equals(funds.mayUnload())
            && hasDefaultTerms(request)
            && request.ceiling() <= computeAvailableAmount(funds)
            && ceiling <= limits.maxCeiling();
    if (!canMerge) {
      return planPlainLoad(load);
    }
    return new BankWrite.IssueAllowance(
        load,
        createTerms(request, ceiling, limits),
        replaced.stream().map(record -> record.getTerms().id()).collect(toList()),
        ceiling - request.ceiling());
  }

  /** Returns the load that replaces a merge which the bank has refused to fund. */
  BankWrite.IssueAllowance planLoadAfterUnloading(LoadRequest load, Balance funds) {
    BankWrite.IssueAllowance merge = planLoad(load, funds);
    if (merge.terms().ceiling() <= computeAvailableAmount(funds)) {
      // The refusal had another cause, which unloading would not remove.
      return planPlainLoad(load);
    }
    unloadAllowances(merge.replacedIds()::contains);
    return new BankWrite.IssueAllowance(load, merge.terms(), List.of(), 0);
  }

  /**
   * Unloads the allowances that {@code load} replaces. What they have paid since it was planned is
   * unloaded from the new allowance, so that the balance falls by the requested amount alone.
   */
  void completeMerge(BankWrite.IssueAllowance load, AllowanceId issuedId) {
    AllowanceRecord issued = Schema.ALLOWANCES.get(rows, issuedId);
    if (!issued.spendable()) {
      // It has paid, so a copy of this store has had the answer, and has unloaded these.
      load.replacedIds().forEach(new EpochRollback(rows)::stopSpending);
      return;
    }
    long excessAmount = computeReplacedAmount(load);
    for (PaymentRecord unload : unloadAllowances(load.replacedIds()::contains)) {
      excessAmount -= unload.getPayment().amount();
    }
    if (excessAmount > 0
        && issued.canUnloadAt(estimateTimeMillis())
        && issued.getRemainingPaymentCount() > 1) {
      new Payer(device, rows).payOwnAddress(issued, excessAmount);
    }
  }

  /** Releases before 0.7.0 stored no sum, and may have unloaded before they sent the load. */
  private long computeReplacedAmount(BankWrite.IssueAllowance load) {
    if (load.replacedAmount() > 0 || load.replacedIds().isEmpty()) {
      return load.replacedAmount();
    }
    long unloadedAmount =
        Schema.PAYMENTS
            .scanAll(rows)
            .filter(
                record ->
                    record.direction() == Direction.UNLOADED
                        && load.replacedIds().contains(record.getPayment().allowanceId()))
            .mapToLong(record -> record.getPayment().amount())
            .sum();
    return load.terms().ceiling() - load.request().terms().ceiling() - unloadedAmount;
  }

  BankWrite.IssueAllowance planPlainLoad(LoadRequest load) {
    return new BankWrite.IssueAllowance(
        load, createTerms(load.terms(), load.terms().ceiling(), getLimits()), List.of(), 0);
  }

  long computeAvailableAmount(Balance funds) {
    Long maxEscrow = getLimits().maxEscrow();
    return maxEscrow == null
        ? funds.balance()
        : Math.min(funds.balance(), maxEscrow - funds.escrow());
  }

  private AllowanceLimits getLimits() {
    return Schema.BANK_INFO.get(rows).allowanceLimits();
  }

  /** Adds the serial for unloading to an explicit serial count. */
  private AllowanceRequest createTerms(
      AllowanceRequest request, long ceiling, AllowanceLimits limits) {
    Integer serialCount = request.serialCount();
    if (serialCount != null
        && device.hasSigningCounter()
        && serialCount >= limits.serialCount().min()
        && serialCount < limits.serialCount().max()) {
      serialCount++;
    }
    return new AllowanceRequest(
        ceiling, serialCount, request.lifetimeMillis(), request.graceMillis(), request.payerKey());
  }

  List<AllowanceRecord> listUnloadable() {
    long nowMillis = estimateTimeMillis();
    return Schema.ALLOWANCES
        .scanAll(rows)
        .filter(record -> record.canUnloadAt(nowMillis))
        .collect(toList());
  }

  private long estimateTimeMillis() {
    return new BankClock(device.clock(), rows).estimateTimeMillis();
  }

  private static boolean hasDefaultTerms(AllowanceRequest request) {
    return request.lifetimeMillis() == null
        && request.graceMillis() == null
        && request.payerKey() == null;
  }
}
