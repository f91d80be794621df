package org.offpay.consensus.snapshot;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.EOFException;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * The response to {@code READ_MANIFEST}. Release 0.7.0 neither sends nor reads the names.
 *
 * @param missingNames the shared files that the sender has not fetched yet, or has damaged
 */
record SnapshotOffer(Manifest manifest, Set<String> missingNames) {
  static SnapshotOffer readFrom(DataInput input) throws IOException {
    Manifest manifest = Manifest.readFrom(input);
    Set<String> missingNames = new HashSet<>();
    try {
      while (true) {
        missingNames.add(input.readUTF());
      }
    } catch (EOFException endOfResponse) {
      return new SnapshotOffer(manifest, missingNames);
    }
  }

  void writeTo(DataOutput output) throws IOException {
    manifest.writeTo(output);
    for (String name : missingNames) {
      output.writeUTF(name);
    }
  }

  boolean hasFile(SnapshotFile file) {
    return file.equals(manifest.files().get(file.name())) && !missingNames.contains(file.name());
  }
}
