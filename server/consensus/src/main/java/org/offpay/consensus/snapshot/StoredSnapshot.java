package org.offpay.consensus.snapshot;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Encoding;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;

/** A complete snapshot: {@code directory} holds the manifest and the state machine's files. */
public record StoredSnapshot(Path directory, Manifest manifest) {
  static final String MANIFEST_NAME = "manifest";
  static final String FILES_NAME = "files";

  static StoredSnapshot open(Path directory) throws IOException {
    return new StoredSnapshot(
        directory, Encoding.readChecksummed(directory.resolve(MANIFEST_NAME), Manifest::readFrom));
  }

  /** Writes the manifest unless the disk holds it already, and returns whether it did. */
  boolean writeManifest() throws IOException {
    return DurableFiles.repairFile(
        directory.resolve(MANIFEST_NAME), Encoding.encodeChecksummed(manifest::writeTo));
  }

  long getIndex() {
    return manifest.lastEntryId().index();
  }

  Path getFilesDirectory() {
    return directory.resolve(FILES_NAME);
  }

  /**
   * Returns the files that every start verifies: the newest ones, until they hold at least {@code
   * budgetBytes}, and those whose size is wrong.
   */
  List<String> selectFilesToVerify(long budgetBytes) {
    List<SnapshotFile> files = new ArrayList<>(manifest.files().values());
    files.sort(Comparator.comparingLong(file -> -locateFile(file).lastModified()));
    List<String> names = new ArrayList<>();
    long selectedBytes = 0;
    for (SnapshotFile file : files) {
      if (selectedBytes < budgetBytes
          || file.sizeBytes() == 0
          || locateFile(file).length() != file.sizeBytes()) {
        names.add(file.name());
        selectedBytes += file.sizeBytes();
      }
    }
    return names;
  }

  ByteBuffer readChunk(String name, long offset, int maxBytes) throws IOException {
    int byteCount = (int) Math.min(maxBytes, getFile(name).sizeBytes() - offset);
    try (FileChannel channel = FileChannel.open(getFilesDirectory().resolve(name))) {
      return FileIo.readFully(channel, offset, byteCount);
    }
  }

  /** Returns the manifest's entry for {@code name} if {@code path} is a hard link to that file. */
  @Nullable SnapshotFile findLinkedFile(String name, Path path) throws IOException {
    SnapshotFile file = manifest.files().get(name);
    Path ownPath = getFilesDirectory().resolve(name);
    return file != null && Files.exists(ownPath) && Files.isSameFile(path, ownPath) ? file : null;
  }

  private File locateFile(SnapshotFile file) {
    return getFilesDirectory().resolve(file.name()).toFile();
  }

  SnapshotFile getFile(String name) {
    SnapshotFile file = manifest.files().get(name);
    if (file == null) {
      throw new IllegalArgumentException("snapshot " + getIndex() + " has no file " + name);
    }
    return file;
  }
}
