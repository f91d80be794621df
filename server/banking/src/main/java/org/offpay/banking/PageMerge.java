package org.offpay.banking;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.StatementOrder;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.feed.FeedRecord;

/** Merges one page of each shard by time, and computes the cursor after the merged events. */
final class PageMerge {
  private final PageRange range;
  private final boolean isNewestFirst;
  private final List<FeedPage> pages;
  private final List<Queue<LedgerEvent>> unmergedEvents = new ArrayList<>();

  /** {@code pages} are in order of shard, and start at the range's cursor. */
  PageMerge(PageRange range, List<FeedPage> pages) {
    this(range, pages, StatementOrder.OLDEST_FIRST);
  }

  /**
   * With {@code NEWEST_FIRST}, the pages and the cursor descend from the range's end to its start.
   */
  PageMerge(PageRange range, List<FeedPage> pages, StatementOrder order) {
    isNewestFirst = order == StatementOrder.NEWEST_FIRST;
    PageRange.checkCursor(range.cursor(), pages.stream().map(FeedPage::endPosition).toList());
    this.range = range;
    this.pages = pages;
    for (int shard = 0; shard < pages.size(); shard++) {
      Queue<LedgerEvent> events = new ArrayDeque<>();
      for (FeedRecord record : pages.get(shard).records()) {
        if (record.position() < range.getEndPosition(shard)) {
          events.add(EventConversion.convertRecord(shard, record));
        }
      }
      unmergedEvents.add(events);
    }
  }

  /**
   * Returns up to the range's limit of events.
   *
   * @param orderAcrossPages whether to stop where a shard's next page could hold an earlier event
   */
  EventPage mergeEvents(boolean orderAcrossPages) {
    Comparator<LedgerEvent> oldestFirst =
        Comparator.comparingLong(LedgerEvent::timeMillis).thenComparingInt(LedgerEvent::shard);
    Queue<LedgerEvent> heads =
        new PriorityQueue<>(isNewestFirst ? oldestFirst.reversed() : oldestFirst);
    boolean isOrderKnown = true;
    for (int shard = 0; shard < pages.size(); shard++) {
      isOrderKnown &= offerHead(shard, heads);
    }
    List<LedgerEvent> merged = new ArrayList<>();
    while (merged.size() < range.limit()
        && !heads.isEmpty()
        && (isOrderKnown || !orderAcrossPages)) {
      int shard = heads.remove().shard();
      merged.add(unmergedEvents.get(shard).remove());
      isOrderKnown = offerHead(shard, heads);
    }
    return new EventPage(
        merged,
        new Cursor(IntStream.range(0, pages.size()).mapToObj(this::getNextPosition).toList()),
        IntStream.range(0, pages.size()).anyMatch(this::hasMore),
        new Cursor(pages.stream().map(FeedPage::startPosition).toList()));
  }

  /** Offers the shard's next event. Returns false if that event is on a page that was not read. */
  private boolean offerHead(int shard, Queue<LedgerEvent> heads) {
    LedgerEvent head = unmergedEvents.get(shard).peek();
    return head == null ? !hasMore(shard) : heads.add(head);
  }

  private long getNextPosition(int shard) {
    LedgerEvent head = unmergedEvents.get(shard).peek();
    if (isNewestFirst) {
      return head != null ? head.position() + 1 : pages.get(shard).nextPosition();
    }
    return head != null
        ? head.position()
        : Math.max(
            range.getStartPosition(shard),
            Math.min(pages.get(shard).nextPosition(), range.getEndPosition(shard)));
  }

  private boolean hasMore(int shard) {
    if (isNewestFirst) {
      return getNextPosition(shard) > range.getStartPosition(shard);
    }
    return getNextPosition(shard)
        < Math.min(pages.get(shard).endPosition(), range.getEndPosition(shard));
  }
}
