package org.offpay.ledger.api.query;

import org.offpay.ledger.api.feed.FeedPositions;

/** Reads what it takes to check a cursor, and to count the records after it. */
public record ReadFeedExtent() implements Query<ReadFeedExtent.Result> {
  /** {@code recordCount} includes the records that are past retention. */
  public record Result(FeedPositions positions, long recordCount) {}
}
