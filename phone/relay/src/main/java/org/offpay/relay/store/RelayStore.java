package org.offpay.relay.store;

import java.io.IOException;
import java.util.List;

/** A durable log of one relay's records. The relay serializes its calls. */
public interface RelayStore {
  /** Persists nothing: the relay's state ends with the process. */
  RelayStore VOLATILE = new SnapshotRelayStore(List.of());

  /** Returns all records in order. It is called once, before any write. */
  List<RelayRecord> readRecords() throws IOException;

  /** Appends durably. A crash may leave any prefix of {@code records}. */
  void appendRecords(List<RelayRecord> records) throws IOException;

  /** Replaces all records, atomically and durably. */
  void replaceRecords(List<RelayRecord> records) throws IOException;
}
