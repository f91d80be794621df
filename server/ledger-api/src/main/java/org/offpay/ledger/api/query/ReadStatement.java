package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.protocol.WalletId;

/**
 * Reads one shard's retained records that involve {@code wallet}, in order of position. A whole
 * statement merges the pages of all shards. Only the payer sees an overspend, which moved no money.
 */
public record ReadStatement(WalletId wallet, long fromPosition, int limit)
    implements ScanQuery<FeedPage> {
  public ReadStatement {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePageSize(limit);
  }
}
