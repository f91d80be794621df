package org.offpay.storage.archive;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.store.Archive;
import org.offpay.ledger.store.RowReader;
import org.offpay.storage.engine.BackgroundWriter;
import org.offpay.storage.engine.ColumnFamily;
import org.offpay.storage.engine.Database;
import org.offpay.storage.engine.Generations;

/**
 * An {@link Archive} of records in a {@link RecordLog}, indexed in memory first and then in
 * RocksDB.
 */
public final class DiskArchive implements Archive {
  private final RecordLog records;
  private final IndexSweeper sweeper;
  private final BackgroundWriter writer;
  private final int maxGenerationEntries;
  private final RowReader storedSerials;
  private final RowReader storedPostings;
  private final Generations<SerialGeneration> recentSerials;
  private final Generations<PostingGeneration> recentPostings;

  /** Unknown until the first {@link #truncateBefore}, because only the ledger stores it. */
  private volatile long startPosition = NO_POSITION;

  public DiskArchive(
      RecordLog records,
      IndexSweeper sweeper,
      Database database,
      BackgroundWriter writer,
      int maxGenerationEntries) {
    this.records = records;
    this.sweeper = sweeper;
    this.writer = writer;
    this.maxGenerationEntries = maxGenerationEntries;
    storedSerials = database.createReader(ColumnFamily.SERIALS);
    storedPostings = database.createReader(ColumnFamily.POSTINGS);
    recentSerials =
        new Generations<>(
            writer,
            () -> new SerialGeneration(maxGenerationEntries),
            generation -> database.ingestRows(ColumnFamily.SERIALS, generation::writeSorted));
    recentPostings =
        new Generations<>(
            writer,
            () -> new PostingGeneration(maxGenerationEntries),
            generation -> database.ingestRows(ColumnFamily.POSTINGS, generation::writeSorted));
  }

  @Override
  public long append(byte[] record) {
    return records.appendRecord(record);
  }

  @Override
  public long allocateGroup() {
    return records.allocateExtension();
  }

  @Override
  public void startSharedGroups() {
    records.startSharedExtensions();
  }

  @Override
  public long appendPayment(byte[] record, long group) {
    return records.appendRecord(record, group);
  }

  @Override
  public void indexSerial(long payer, long serial, long position) {
    recentSerials.getActive().addEntry(payer, serial, position);
    if (recentSerials.getActive().getEntryCount() == maxGenerationEntries) {
      recentSerials.freezeActive();
    }
  }

  @Override
  public void indexWallet(long wallet, long position) {
    recentPostings.getActive().addEntry(wallet, position);
    if (recentPostings.getActive().getEntryCount() == maxGenerationEntries) {
      recentPostings.freezeActive();
    }
  }

  @Override
  public void truncateBefore(long position) {
    if (position > startPosition) {
      startPosition = position;
      records.deleteBefore(position);
    }
  }

  @Override
  public byte @Nullable [] read(long position) {
    return readRetained(position, /* isUrgent= */ false);
  }

  @Override
  public byte @Nullable [] awaitRecord(long position) {
    return readRetained(position, /* isUrgent= */ true);
  }

  private byte @Nullable [] readRetained(long position, boolean isUrgent) {
    byte[] record = records.readRecord(position, isUrgent);
    if (record == null && startPosition != NO_POSITION && position >= startPosition) {
      throw records.recordMissingSegment(position);
    }
    return record;
  }

  @Override
  public long findSerial(long payer, long serial) {
    long position = findRecentSerial(payer, serial);
    return position == NO_POSITION ? findStoredSerial(payer, serial) : position;
  }

  @Override
  public byte @Nullable [] findRecentDecision(long payer, long serial) {
    long position = findRecentSerial(payer, serial);
    return position == NO_POSITION ? null : records.readRecentRecord(position);
  }

  private long findRecentSerial(long payer, long serial) {
    for (SerialGeneration generation : recentSerials.listNewestFirst()) {
      long position = generation.findPosition(payer, serial);
      if (position != NO_POSITION) {
        return position;
      }
    }
    return NO_POSITION;
  }

  private long findStoredSerial(long payer, long serial) {
    long[] found = {NO_POSITION};
    RowReader.RowVisitor search =
        (key, value) -> {
          SerialRows.decodeRow(
              key,
              value,
              (other, position) -> {
                if (other == serial) {
                  found[0] = position;
                }
              });
          return found[0] == NO_POSITION;
        };
    // Most rows hold one serial, and only a point lookup uses the Bloom filters.
    byte[] key = IndexCodec.encodeKey(payer, serial);
    byte[] value = storedSerials.get(key);
    if (value != null) {
      search.visit(key, value);
    } else {
      storedSerials.scan(key, SerialRows.encodeEndKey(payer, serial), search);
    }
    return found[0];
  }

  @Override
  public void visitSerials(long payer, long fromSerial, long toSerial, SerialVisitor visitor) {
    for (SerialGeneration generation : recentSerials.listNewestFirst()) {
      generation.collectPositions(payer, fromSerial, toSerial, visitor);
    }
    storedSerials.scan(
        IndexCodec.encodeKey(payer, fromSerial),
        SerialRows.encodeEndKey(payer, toSerial),
        (key, value) -> {
          SerialRows.decodeRow(
              key,
              value,
              (serial, position) -> {
                if (serial >= fromSerial && serial < toSerial) {
                  visitor.visitEntry(serial, position);
                }
              });
          return true;
        });
  }

  @Override
  public long[] listPostings(long wallet, long fromPosition, int limit) {
    List<PostingGeneration> generations = recentPostings.listNewestFirst();
    LongArrayList page = new LongArrayList();
    // A generation that is written meanwhile is visited twice, so only increasing positions count.
    LongConsumer collector =
        position -> {
          if (page.size() < limit
              && position >= (page.isEmpty() ? fromPosition : page.topLong() + 1)) {
            page.add(position);
          }
        };
    // A phone's statement usually continues from a position that is still in memory.
    if (!generations.get(generations.size() - 1).startsBefore(fromPosition)) {
      storedPostings.scan(
          IndexCodec.encodeKey(wallet, fromPosition),
          IndexCodec.encodeKey(wallet, Long.MAX_VALUE),
          (key, value) -> {
            IndexCodec.decodePositions(value, collector);
            return page.size() < limit;
          });
    }
    for (int index = generations.size() - 1; index >= 0 && page.size() < limit; index--) {
      generations.get(index).visitPositions(wallet, fromPosition, limit, collector);
    }
    return page.toLongArray();
  }

  /** Queues all index entries, so that the writer's next task sees exactly those in RocksDB. */
  public void startFlush() {
    if (recentSerials.getActive().getEntryCount() > 0) {
      recentSerials.freezeActive();
    }
    if (recentPostings.getActive().getEntryCount() > 0) {
      recentPostings.freezeActive();
    }
    // A sweep sees only stored rows, so it starts after the flush.
    long sweepPosition = Math.max(0, startPosition);
    long endPosition = records.getState().endPosition();
    writer.submitWrite("start a sweep", () -> sweeper.sweepIfDue(sweepPosition, endPosition));
  }
}
