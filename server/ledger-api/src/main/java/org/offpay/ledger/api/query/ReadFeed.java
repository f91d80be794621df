package org.offpay.ledger.api.query;

import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.feed.FeedPage;

/** Reads consecutive records, or refuses with {@code FEED_TRUNCATED} rather than skip any. */
public record ReadFeed(long fromPosition, int limit) implements ScanQuery<FeedPage> {
  public ReadFeed {
    Limits.requirePageSize(limit);
  }
}
