package org.offpay.ledger.api.query;

import java.util.List;
import org.offpay.ledger.api.feed.FeedCursor;

/** Lists the registered feed consumers with their cursors on one shard. */
public record ListFeedConsumers() implements Query<ListFeedConsumers.Result> {
  /** The cursors in order of consumer name. */
  public record Result(List<FeedCursor> cursors) {}
}
