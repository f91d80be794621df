package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;

/**
 * Reads the funds of some wallets in a cut, at a cost that does not depend on the others. The
 * balances lack the credits in transit, which {@link ReadSnapshotCredits} returns.
 */
@SuppressWarnings("ArrayRecordComponent")
public record ReadSnapshotFunds(long epoch, long[] wallets)
    implements SnapshotQuery<ReadSnapshotFunds.Result> {
  public ReadSnapshotFunds {
    Limits.requirePresent("wallets", wallets);
    Limits.requirePageSize(wallets.length);
  }

  /** The funds, in the order of the query's wallets. */
  public record Result(long[] balances, long[] escrows) {}
}
