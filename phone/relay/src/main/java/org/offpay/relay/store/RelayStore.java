package org.offpay.relay.store;

import java.io.IOException;
import java.util.List;

/** A durable log of one relay's records. The relay serializes its calls. */
public interface RelayStore {
  /** Persists nothing: the relay's state ends with the process. */
  RelayStore VOLATILE =
      new RelayStore() {
        @Override
        public List<RelayRecord> readRecords() {
          return List.of();
        }

        @Override
        public void appendRecords(List<RelayRecord> records) {}

        @Override
        public void replaceRecords(List<RelayRecord> records) {}
      };

  /** Returns all records in order. It is called once, before any write. */
  List<RelayRecord> readRecords() throws IOException;

  /** Appends durably. A crash may leave any prefix of {@code records}. */
  void appendRecords(List<RelayRecord> records) throws IOException;

  /** Replaces all records, atomically and durably. */
  void replaceRecords(List<RelayRecord> records) throws IOException;
}
