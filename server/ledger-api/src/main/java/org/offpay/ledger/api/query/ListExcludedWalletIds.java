package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/** Lists, in ascending order, the ids that {@code ExcludeWalletId} has excluded on this shard. */
public record ListExcludedWalletIds(WalletId fromWallet, int limit)
    implements Query<ListExcludedWalletIds.Result> {
  public ListExcludedWalletIds {
    Limits.requirePresent("from_wallet", fromWallet);
    Limits.requireRange("limit", limit, 1, Limits.MAX_PAGE_SIZE);
  }

  /** The last page has fewer than {@code limit} ids. */
  public record Result(List<WalletId> wallets) {}
}
