package org.offpay.relay;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.offpay.relay.store.RelayRecord;
import org.offpay.relay.store.RelayStore;

/** Batches a relay's changes into writes to its store, and compacts the store. */
final class RelayStoreWriter {
  private static final int MIN_COMPACTION_RECORD_COUNT = 1024;
  private static final int DENY_LIST_ENTRIES_PER_RECORD = 64;

  private final RelayStore store;
  private List<RelayRecord> unsavedRecords = new ArrayList<>();
  private int storedRecordCount;
  private boolean hasFailedWrite;

  RelayStoreWriter(RelayStore store) {
    this.store = store;
  }

  List<RelayRecord> readRecords() throws IOException {
    List<RelayRecord> records = store.readRecords();
    storedRecordCount = countRecords(records);
    return records;
  }

  void addRecord(RelayRecord record) {
    unsavedRecords.add(record);
  }

  /** Appends the added records or, if over half of the log is obsolete, writes the live ones. */
  void saveRecords(int liveRecordCount, Supplier<List<RelayRecord>> liveRecords) {
    if (unsavedRecords.isEmpty() && !hasFailedWrite) {
      return;
    }
    List<RelayRecord> records = unsavedRecords;
    unsavedRecords = new ArrayList<>();
    storedRecordCount += countRecords(records);
    try {
      // A failed append may have left a torn record, which would hide all later ones.
      if (hasFailedWrite || storedRecordCount > 2 * liveRecordCount + MIN_COMPACTION_RECORD_COUNT) {
        store.replaceRecords(liveRecords.get());
        storedRecordCount = liveRecordCount;
      } else {
        store.appendRecords(records);
      }
      hasFailedWrite = false;
    } catch (IOException e) {
      hasFailedWrite = true;
      throw new UncheckedIOException("cannot write the relay store: " + e.getMessage(), e);
    }
  }

  /** A deny list counts as the number of packets that have its length. */
  private static int countRecords(List<RelayRecord> records) {
    int count = records.size();
    for (RelayRecord record : records) {
      if (record instanceof RelayRecord.StoredDenyList stored) {
        count += stored.list().getEntryCount() / DENY_LIST_ENTRIES_PER_RECORD;
      }
    }
    return count;
  }
}
