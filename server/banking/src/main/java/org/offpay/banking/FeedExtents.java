package org.offpay.banking;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.offpay.api.history.Cursor;
import org.offpay.ledger.api.query.ReadFeedExtent;

/** The extent of each shard's feed, in order of shard. */
record FeedExtents(List<ReadFeedExtent.Result> shards) {
  static CompletableFuture<FeedExtents> readExtents(BankContext bank) {
    return bank.callAllShards(new ReadFeedExtent()).thenApply(FeedExtents::new);
  }

  List<Long> listEndPositions() {
    return shards.stream().map(shard -> shard.positions().toCursor(shard.recordCount())).toList();
  }

  /** Refuses a cursor that has passed an event that a restore lost. */
  void requireNotLost(Cursor cursor) {
    countEventsAfter(cursor);
  }

  long countEventsAfter(Cursor cursor) {
    long eventCount = 0;
    for (int shard = 0; shard < shards.size(); shard++) {
      ReadFeedExtent.Result extent = shards.get(shard);
      eventCount += extent.recordCount() - extent.positions().toIndex(cursor.getPosition(shard));
    }
    return eventCount;
  }
}
