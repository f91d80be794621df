package org.offpay.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.LedgerEvent;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.protocol.WalletId;

class PageMergeTest {
  private static final WalletId WALLET = WalletId.of(0, 1);

  @Property(seed = "1", tries = 500)
  void mergeEvents_followingCursors_returnsEachEventOnce(
      @ForAll long seed, @ForAll boolean orderAcrossPages) {
    Random random = new Random(seed);
    List<List<FeedRecord>> shards =
        IntStream.rangeClosed(0, random.nextInt(4))
            .mapToObj(shard -> generateRecords(random))
            .toList();
    Cursor until =
        new Cursor(
            shards.stream().map(records -> (long) random.nextInt(records.size() + 1)).toList());
    PageRange range =
        new PageRange(null, random.nextBoolean() ? until : null, 1 + random.nextInt(8));
    int shardLimit = 1 + random.nextInt(range.limit());

    List<LedgerEvent> events = new ArrayList<>();
    EventPage page;
    do {
      page =
          new PageMerge(range, readPages(shards, range, shardLimit)).mergeEvents(orderAcrossPages);
      assertThat(page.events()).hasSizeBetween(page.hasMore() ? 1 : 0, range.limit());
      events.addAll(page.events());
      range =
          new PageRange(Cursor.parse(page.nextCursor().toString()), range.until(), range.limit());
    } while (page.hasMore());

    for (int shard = 0; shard < shards.size(); shard++) {
      long endPosition = Math.min(shards.get(shard).size(), range.getEndPosition(shard));
      assertThat(events)
          .filteredOn(LedgerEvent::shard, shard)
          .extracting(LedgerEvent::position)
          .isEqualTo(LongStream.range(0, endPosition).boxed().toList());
      assertThat(page.nextCursor().getPosition(shard)).isEqualTo(endPosition);
    }
    if (orderAcrossPages) {
      assertThat(events).extracting(LedgerEvent::timeMillis).isSorted();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"6", "5-1"})
  void construct_cursorBeyondEnd_isRefused(String cursor) {
    PageRange range = new PageRange(Cursor.parse(cursor), null, 1);
    assertThatThrownBy(() -> new PageMerge(range, List.of(new FeedPage(List.of(), 5, 0, 5))))
        .hasMessageContaining("beyond the end of the feed");
  }

  private static List<FeedRecord> generateRecords(Random random) {
    List<FeedRecord> records = new ArrayList<>();
    long timeMillis = 0;
    for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
      timeMillis += random.nextInt(3);
      records.add(
          new FeedRecord(
              records.size(),
              FeedCodec.encode(new FeedEvent.Deposited(timeMillis, WALLET, 1, "deposit"))));
    }
    return records;
  }

  private static List<FeedPage> readPages(
      List<List<FeedRecord>> shards, PageRange range, int limit) {
    List<FeedPage> pages = new ArrayList<>();
    for (List<FeedRecord> records : shards) {
      int start = (int) range.getStartPosition(pages.size());
      int end = Math.min(start + limit, records.size());
      pages.add(new FeedPage(records.subList(start, end), end, 0, records.size()));
    }
    return pages;
  }
}
