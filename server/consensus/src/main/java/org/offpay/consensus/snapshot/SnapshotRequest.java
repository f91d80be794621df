package org.offpay.consensus.snapshot;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The body of a snapshot message. A message type ignores the fields that it does not need. */
record SnapshotRequest(long snapshotIndex, String fileName, long offset) {
  /** Small enough not to delay the heartbeats that share the connection. */
  static final int CHUNK_BYTES = 256 << 10;

  static SnapshotRequest readFrom(DataInput input) throws IOException {
    return new SnapshotRequest(input.readLong(), input.readUTF(), input.readLong());
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeLong(snapshotIndex);
    output.writeUTF(fileName);
    output.writeLong(offset);
  }
}
