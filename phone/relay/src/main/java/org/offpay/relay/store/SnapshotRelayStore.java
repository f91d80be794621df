package org.offpay.relay.store;

import java.util.List;

/** A store that starts with {@code records} and persists nothing. */
record SnapshotRelayStore(List<RelayRecord> records) implements RelayStore {
  @Override
  public List<RelayRecord> readRecords() {
    return records;
  }

  @Override
  public void appendRecords(List<RelayRecord> newRecords) {}

  @Override
  public void replaceRecords(List<RelayRecord> newRecords) {}
}
