package org.offpay.ledger;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.feed.RefundOrigin;
import org.offpay.ledger.api.query.ScanStatement;
import org.offpay.ledger.store.Archive;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.encoding.ByteText;

/** Reads one page of a wallet's records from the archive, without the ledger's lock. */
final class StatementScan {
  /** Bounds the records that one page of a filtered statement examines. */
  static final int MAX_FILTERED_COUNT = 16_384;

  private final ArchiveQueries retained;
  private final Archive archive;
  private final ScanStatement query;
  private final long wallet;
  private final long fromIndex;
  private final long toIndex;
  private final boolean filtersTime;
  private final long firstPostedSerial;

  /** From this index on, a device's own posting list replaces the wallet's. */
  private final long deviceFromIndex;

  StatementScan(ArchiveQueries retained, ScanStatement query, long firstPostedSerial) {
    this.firstPostedSerial = firstPostedSerial;
    this.retained = retained;
    this.query = query;
    archive = retained.archive();
    wallet = query.wallet().value();
    long start =
        Math.max(retained.positions().toIndex(query.fromPosition()), retained.startIndex());
    long end =
        Math.max(
            start, Math.min(retained.positions().toIndex(query.toPosition()), retained.endIndex()));
    TimeRuns.IndexRange range =
        retained.timeRuns().findRange(archive, query.fromMillis(), query.toMillis(), start, end);
    fromIndex = range.fromIndex();
    toIndex = range.toIndex();
    filtersTime = !range.isExact();
    deviceFromIndex =
        query.deviceId() == null
            ? toIndex
            : Math.max(fromIndex, Math.min(retained.timeRuns().getFirstIndex(), toIndex));
  }

  ScanStatement.Result readPage() {
    int maxCount =
        (query.deviceId() == null || deviceFromIndex == fromIndex)
                && query.paymentIdPrefix() == null
                && !filtersTime
            ? query.limit()
            : MAX_FILTERED_COUNT;
    long[] indexes = listIndexes(maxCount + 1);
    List<FeedRecord> records = new ArrayList<>();
    int examinedCount = 0;
    for (;
        examinedCount < Math.min(indexes.length, maxCount) && records.size() < query.limit();
        examinedCount++) {
      byte[] record = archive.read(indexes[examinedCount]);
      if (record != null
          && matchesTime(record)
          && matchesDevice(record)
          && matchesPaymentId(record)) {
        records.add(retained.describeRecord(indexes[examinedCount], record));
      }
    }
    boolean hasMore = examinedCount < indexes.length;
    long nextIndex;
    if (query.newestFirst()) {
      nextIndex = hasMore ? indexes[examinedCount] + 1 : fromIndex;
    } else {
      nextIndex = hasMore ? indexes[examinedCount] : toIndex;
    }
    return new ScanStatement.Result(
        retained.createPage(records, nextIndex),
        retained.positions().toCursor(fromIndex),
        retained.positions().toCursor(toIndex));
  }

  /** Returns the wallet's first {@code count} indexes in the query's direction. */
  private long[] listIndexes(int count) {
    LongSortedSet first =
        query.newestFirst()
            ? new LongRBTreeSet(LongComparators.OPPOSITE_COMPARATOR)
            : new LongRBTreeSet();
    LongConsumer collector =
        index -> {
          if (index >= fromIndex && index < toIndex && first.add(index) && first.size() > count) {
            first.remove(first.lastLong());
          }
        };
    byte[] deviceId = query.deviceId();
    if (deviceId != null) {
      listPostings(DevicePostings.computeKey(wallet, deviceId), deviceFromIndex, toIndex, count)
          .forEach(collector);
    }
    if (fromIndex < deviceFromIndex) {
      listPostings(wallet, fromIndex, deviceFromIndex, count).forEach(collector);
    }
    if (fromIndex < deviceFromIndex && firstPostedSerial > 0) {
      archive.visitSerials(
          wallet,
          0,
          firstPostedSerial,
          (serial, index) -> {
            if (index < deviceFromIndex) {
              collector.accept(index);
            }
          });
    }
    return first.toLongArray();
  }

  private LongStream listPostings(long key, long startIndex, long endIndex, int count) {
    return query.newestFirst()
        ? listLastPostings(key, startIndex, endIndex, count)
        : Arrays.stream(archive.listPostings(key, startIndex, count))
            .filter(index -> index < endIndex);
  }

  /**
   * Returns at least the last {@code count} postings, unordered. The posting list reads only
   * forwards, so this moves a window backwards, doubling it after a complete read and halving it
   * after an overflow.
   */
  private LongStream listLastPostings(long key, long startIndex, long endIndex, int count) {
    LongArrayList found = new LongArrayList();
    long end = endIndex;
    long width = count;
    while (end > startIndex && found.size() < count) {
      width = Math.min(width, end - startIndex);
      long windowEnd = end;
      long[] window =
          Arrays.stream(archive.listPostings(key, end - width, count + 1))
              .filter(index -> index < windowEnd)
              .toArray();
      if (window.length > count) {
        width /= 2;
      } else {
        found.addElements(found.size(), window);
        end -= width;
        width *= 2;
      }
    }
    return found.longStream();
  }

  private boolean matchesTime(byte[] record) {
    if (!filtersTime) {
      return true;
    }
    long timeMillis = FeedCodec.decode(record).timeMillis();
    return timeMillis >= query.fromMillis() && timeMillis < query.toMillis();
  }

  private boolean matchesPaymentId(byte[] record) {
    String prefix = query.paymentIdPrefix();
    return prefix == null || formatPaymentId(record).startsWith(prefix);
  }

  /** Returns an empty string for a record that concerns no payment. */
  private static String formatPaymentId(byte[] record) {
    if (record[0] == FeedCodec.PAYMENT_TAG) {
      return PaymentId.compute(record, FeedCodec.PAYMENT_OFFSET).toString();
    }
    FeedEvent event = FeedCodec.decode(record);
    if (event instanceof FeedEvent.Refunded refund) {
      return ByteText.encodeHex(refund.paymentId());
    }
    return event instanceof FeedEvent.Compensated payout
        ? ByteText.encodeHex(payout.paymentId())
        : "";
  }

  private boolean matchesDevice(byte[] record) {
    byte[] deviceId = query.deviceId();
    if (deviceId == null) {
      return true;
    }
    if (record[0] == FeedCodec.PAYMENT_TAG) {
      return hasId(record, FeedCodec.PAYMENT_OFFSET + PaymentLayout.REQUEST_ID_OFFSET, deviceId)
          && ByteBuffer.wrap(record).getLong(FeedCodec.PAYMENT_OFFSET + PaymentLayout.PAYEE_OFFSET)
              == wallet;
    }
    if (hasId(record, FeedCodec.CLAIM_REQUEST_ID_OFFSET, deviceId)
        && FeedCodec.decode(record) instanceof FeedEvent.Compensated payout) {
      return payout.recipient().equals(query.wallet());
    }
    RefundOrigin origin = FeedCodec.findRefundOrigin(record);
    return origin != null
        && (hasId(origin.deviceId(), 0, deviceId) || hasId(origin.requestId(), 0, deviceId))
        && FeedCodec.decode(record).wallet().equals(query.wallet());
  }

  private static boolean hasId(byte[] bytes, int offset, byte[] deviceId) {
    return Arrays.equals(bytes, offset, offset + deviceId.length, deviceId, 0, deviceId.length);
  }
}
