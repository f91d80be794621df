package org.offpay.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file that gives a snapshot's format version and the archive's positions.
 *
 * @param endPosition the position of the next archive record
 * @param sweptPosition the start of the archive as of the last index sweep
 */
record SnapshotManifest(long endPosition, long sweptPosition) {
  static final SnapshotManifest EMPTY = new SnapshotManifest(0, 0);

  private static final String FILE_NAME = "store.manifest";
  private static final int FORMAT_VERSION = 2;

  /** Version 1 is the subset of version 2 in which each row of the serial index has one entry. */
  private static final int MIN_FORMAT_VERSION = 1;

  private static final int LENGTH = Integer.BYTES + 2 * Long.BYTES;

  static SnapshotManifest readFrom(Path snapshotDirectory) throws IOException {
    Path file = snapshotDirectory.resolve(FILE_NAME);
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    int version = content.limit() >= Integer.BYTES ? content.getInt() : FORMAT_VERSION;
    if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new IOException(
          file
              + " has store format version "
              + version
              + ", but this release reads versions "
              + MIN_FORMAT_VERSION
              + " to "
              + FORMAT_VERSION);
    }
    if (content.limit() != LENGTH) {
      throw new IOException(file + " must be " + LENGTH + " bytes long, but is " + content.limit());
    }
    return new SnapshotManifest(content.getLong(), content.getLong());
  }

  void writeTo(Path snapshotDirectory) throws IOException {
    ByteBuffer content =
        ByteBuffer.allocate(LENGTH)
            .putInt(FORMAT_VERSION)
            .putLong(endPosition)
            .putLong(sweptPosition);
    Files.write(snapshotDirectory.resolve(FILE_NAME), content.array());
  }
}
