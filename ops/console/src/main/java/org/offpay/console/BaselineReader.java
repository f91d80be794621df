package org.offpay.console;

import java.util.List;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadPaymentCounts;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.protocol.Outcome;

/** Computes how many sales a shard had settled at {@code startMillis}, from its feed. */
record BaselineReader(ShardCaller shard, long startMillis) {
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final int FEED_PAGE_SIZE = 2_000;
  private static final int MAX_FEED_PAGE_COUNT = 100;

  /** A blocking call of one shard. */
  interface ShardCaller {
    <R> R call(ShardRequest<R> request);
  }

  /**
   * The count and the feed's end must be of one state, so it reads the count between two equal
   * states. On a shard that is never idle, the result is too high by one round trip's sales.
   */
  ReadPaymentCounts.Result readBaseline() {
    ShardState after = shard.call(new ReadShard());
    ShardState before;
    ReadPaymentCounts.Result counts;
    int attemptCount = 0;
    do {
      before = after;
      counts = shard.call(new ReadPaymentCounts());
      after = shard.call(new ReadShard());
    } while (before.paymentCount() != after.paymentCount() && ++attemptCount < MAX_ATTEMPT_COUNT);
    return new ReadPaymentCounts.Result(
        Math.max(0, counts.settledCount() - countSalesSinceStart(before)),
        counts.serialConflictCount(),
        counts.overspendCount());
  }

  /** Reads the feed backwards from its end in {@code state}. */
  private long countSalesSinceStart(ShardState state) {
    long saleCount = 0;
    long end = state.feedEndPosition();
    for (int page = 0; page < MAX_FEED_PAGE_COUNT && end > state.feedStartPosition(); page++) {
      long start = Math.max(state.feedStartPosition(), end - FEED_PAGE_SIZE);
      List<FeedEvent> events =
          shard.call(new ReadFeed(start, (int) (end - start))).records().stream()
              .map(FeedRecord::decode)
              .filter(event -> event.timeMillis() >= startMillis)
              .toList();
      saleCount += events.stream().filter(BaselineReader::isSettledSale).count();
      if (events.size() < end - start) {
        break;
      }
      end = start;
    }
    return saleCount;
  }

  private static boolean isSettledSale(FeedEvent event) {
    return event instanceof FeedEvent.PaymentDecided payment
        && payment.decision().outcome() == Outcome.SETTLED
        && !payment.payee().equals(payment.wallet());
  }
}
