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
        .map(record -> new Payer(device, rows).payOwnAddress(record))
        .collect(toList());
  }

  /**
   * Returns the load of {@code request}. A payment comes from one allowance, so the load also takes
   * over the remainders of the earlier ones where the bank's limits permit it.
   */
  BankWrite.IssueAllowance planLoad(
      AllowanceRequest request, AllowanceLimits limits, Balance funds) {
    long nowMillis = estimateTimeMillis();
    List<AllowanceRecord> replaced =
        listUnloadable().stream()
            .filter(record -> nowMillis <= record.getTerms().expiresAtMillis())
            .collect(toList());
    long ceiling =
        request.ceiling() + replaced.stream().mapToLong(AllowanceRecord::getRemainingAmount).sum();
    long maxEscrow = limits.maxEscrow() == null ? Long.MAX_VALUE : limits.maxEscrow();
    long availableAmount = Math.min(funds.balance(), maxEscrow - funds.escrow());
    boolean canMerge =
        Boolean.TRUE.equals(funds.mayUnload())
            && hasDefaultTerms(request)
            && request.ceiling() <= availableAmount
            && ceiling <= limits.maxCeiling();
    if (!canMerge) {
      return new BankWrite.IssueAllowance(
          request, createTerms(request, request.ceiling(), limits), List.of());
    }
    List<AllowanceId> replacedIds =
        replaced.stream().map(record -> record.getTerms().id()).collect(toList());
    // Otherwise they are unloaded on the answer, so that a lost answer leaves them spendable.
    if (ceiling > availableAmount) {
      unloadAllowances(replacedIds::contains);
    }
    return new BankWrite.IssueAllowance(
        request, createTerms(request, ceiling, limits), replacedIds);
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

  private List<AllowanceRecord> listUnloadable() {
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
