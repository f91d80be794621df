package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.feed.FeedCursor;

/**
 * Registers a feed consumer or advances its cursor. The shard retains every record from the cursor
 * on. A cursor never moves back, and a new one starts no earlier than the oldest retained record.
 */
public record SetFeedCursor(String consumer, long position) implements Command<FeedCursor> {
  public SetFeedCursor {
    Limits.requireText("consumer", consumer);
  }
}
