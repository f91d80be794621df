package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Reads the rows of a cut's wallets from {@code fromWallet} on, in order of id. The rows lack the
 * credits in transit, which {@link ReadSnapshotCredits} returns.
 */
public record ReadSnapshotRows(long epoch, WalletId fromWallet, int limit)
    implements SnapshotQuery<ReadSnapshotRows.Result> {
  public ReadSnapshotRows {
    Limits.requirePresent("from_wallet", fromWallet);
    Limits.requirePageSize(limit);
  }

  /** The rows; fewer than the limit on the last page. */
  public record Result(List<Row> rows) {}

  /** One wallet. */
  public record Row(WalletId wallet, String externalReference, long balance, long escrow) {}
}
