package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.protocol.WalletId;

/** Reads a wallet's retained account events from its home shard, oldest first. */
public record ListAccountEvents(WalletId wallet, long fromPosition, int limit)
    implements ScanQuery<FeedPage> {
  public ListAccountEvents {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePageSize(limit);
  }
}
