package org.offpay.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.feed.FeedPositions;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.query.ListAccountEvents;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadStatement;
import org.offpay.ledger.api.query.ScanStatement;
import org.offpay.ledger.store.Archive;
import org.offpay.protocol.WalletId;

/**
 * Reads the archive between two indexes that were taken under the ledger's lock. Records are
 * immutable, so the reads themselves need no lock.
 */
record ArchiveQueries(
    Archive archive,
    NoteReader notes,
    FeedPositions positions,
    TimeRuns timeRuns,
    long startIndex,
    long endIndex) {

  /** Reads the encoded {@code EventNote} of a record, under the ledger's lock. */
  interface NoteReader {
    Optional<byte[]> findNote(WalletId wallet, long index);
  }

  /** Returns the archive's {@code record} at {@code index} with its position and its note. */
  FeedRecord describeRecord(long index, byte[] record) {
    Optional<byte[]> note =
        FeedCodec.mayHaveNote(record)
            ? notes.findNote(FeedCodec.decode(record).wallet(), index)
            : Optional.empty();
    return new FeedRecord(
        positions.toPosition(index),
        note.isPresent() ? FeedCodec.attachNote(record, note.get()) : record);
  }

  /** Returns the record of the decision for the payment's serial, if there is one. */
  static byte @Nullable [] findDecision(Archive archive, PaymentView payment) {
    long position = archive.findSerial(payment.getPayer(), payment.getSerial());
    return position == Archive.NO_POSITION ? null : archive.read(position);
  }

  FeedPage readFeed(ReadFeed query) {
    long fromPosition = query.fromPosition();
    Limits.requireRange("the feed position", fromPosition, 0, positions.toPosition(endIndex));
    long fromIndex = positions.toIndex(fromPosition);
    long toIndex = Math.min(endIndex, fromIndex + query.limit());
    List<FeedRecord> records = readRecords(LongStream.range(fromIndex, toIndex));
    if (records.size() < toIndex - fromIndex) {
      throw new RefusalException(
          RefusalCode.FEED_TRUNCATED,
          "feed position "
              + fromPosition
              + " is past retention; the feed starts at "
              + positions.toCursor(startIndex)
              + " or later");
    }
    return createPage(records, toIndex);
  }

  /** See {@link Ledger#readLatestRecords}. */
  ArchivePage readLatestRecords(long fromIndex, long maxDistance, int limit) {
    long firstIndex =
        Math.max(Math.min(fromIndex, endIndex), Math.max(startIndex, endIndex - maxDistance));
    long toIndex = Math.min(endIndex, firstIndex + limit);
    return new ArchivePage(
        readRecords(LongStream.range(firstIndex, toIndex)).stream().map(FeedRecord::bytes).toList(),
        toIndex,
        endIndex - toIndex);
  }

  FeedPage createPage(List<FeedRecord> records, long nextIndex) {
    return new FeedPage(
        records,
        positions.toCursor(nextIndex),
        positions.toCursor(startIndex),
        positions.toCursor(endIndex));
  }

  /** Serves the gateways of releases before 0.5.0. */
  @SuppressWarnings("NullAway") // javac 17 does not expose array annotations from class files.
  FeedPage readStatement(ReadStatement query, long firstPostedSerial) {
    ScanStatement unfiltered =
        new ScanStatement(
            query.wallet(),
            query.fromPosition(),
            Long.MAX_VALUE,
            0,
            Long.MAX_VALUE,
            null,
            null,
            false,
            query.limit());
    return new StatementScan(this, unfiltered, firstPostedSerial).readPage().page();
  }

  FeedPage listAccountEvents(ListAccountEvents query) {
    long fromIndex = Math.max(startIndex, positions.toIndex(query.fromPosition()));
    long[] indexes =
        archive.listPostings(
            DevicePostings.computeAccountKey(query.wallet()), fromIndex, query.limit());
    List<FeedRecord> records =
        readRecords(Arrays.stream(indexes)).stream()
            .filter(
                record ->
                    record.decode() instanceof FeedEvent.AccountEvent event
                        && event.wallet().equals(query.wallet()))
            .toList();
    return createPage(
        records,
        indexes.length < query.limit()
            ? endIndex
            : Math.min(endIndex, indexes[indexes.length - 1] + 1));
  }

  ListPayments.Result listPayments(ListPayments query) {
    long[] indexes =
        archive.listSerials(
            query.payer().value(), query.firstSerial(), query.firstSerial() + query.serialCount());
    return new ListPayments.Result(readRecords(Arrays.stream(indexes)));
  }

  private List<FeedRecord> readRecords(LongStream indexes) {
    List<FeedRecord> records = new ArrayList<>();
    indexes
        .filter(index -> index >= startIndex && index < endIndex)
        .forEach(
            index -> {
              byte[] record = archive.read(index);
              if (record != null) {
                records.add(describeRecord(index, record));
              }
            });
    return records;
  }
}
