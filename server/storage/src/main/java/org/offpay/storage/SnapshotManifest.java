package org.offpay.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.offpay.storage.archive.ArchiveState;

/**
 * The file that gives a snapshot's format version and the archive's positions.
 *
 * @param sweptPosition the start of the archive as of the last index sweep
 */
record SnapshotManifest(ArchiveState archive, long sweptPosition) {
  static final SnapshotManifest EMPTY = new SnapshotManifest(ArchiveState.ofWholeRecords(0), 0);

  static final String FILE_NAME = "store.manifest";
  private static final int FORMAT_VERSION = 2;

  private static final int MIN_FORMAT_VERSION = 1;

  private static final int VERSION_1_LENGTH = Integer.BYTES + 2 * Long.BYTES;
  private static final int LENGTH = VERSION_1_LENGTH + 3 * Long.BYTES;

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
    int expectedLength = version == 1 ? VERSION_1_LENGTH : LENGTH;
    if (content.limit() != expectedLength) {
      throw new IOException(
          file + " must be " + expectedLength + " bytes long, but is " + content.limit());
    }
    long endPosition = content.getLong();
    long sweptPosition = content.getLong();
    return new SnapshotManifest(
        version == 1
            ? ArchiveState.ofWholeRecords(endPosition)
            : new ArchiveState(
                endPosition, content.getLong(), content.getLong(), content.getLong()),
        sweptPosition);
  }

  void writeTo(Path snapshotDirectory) throws IOException {
    ByteBuffer content =
        ByteBuffer.allocate(LENGTH)
            .putInt(FORMAT_VERSION)
            .putLong(archive.endPosition())
            .putLong(sweptPosition)
            .putLong(archive.wholeRecordCount())
            .putLong(archive.extensionCount())
            .putLong(archive.maxExtensionDistance());
    Files.write(snapshotDirectory.resolve(FILE_NAME), content.array());
  }
}
