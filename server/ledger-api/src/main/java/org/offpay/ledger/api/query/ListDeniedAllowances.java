package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.DenyList;

/** Lists the allowances that payees should decline, at most {@code limit} for each cause. */
public record ListDeniedAllowances(int limit) implements ScanQuery<ListDeniedAllowances.Result> {
  public ListDeniedAllowances {
    Limits.requireRange("limit", limit, 1, DenyList.MAX_ENTRY_COUNT);
  }

  /**
   * The shard's time before the scan, and the allowances by cause.
   *
   * @param deniedByStatus their wallet is blocked or frozen
   * @param deniedByKeyReplacement their wallet is active, and its key was replaced after their
   *     issue
   */
  public record Result(
      long timeMillis,
      List<AllowanceId> deniedByStatus,
      List<AllowanceId> deniedByKeyReplacement) {}
}
