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
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileIo;

/** A complete snapshot: {@code directory} holds the manifest and the state machine's files. */
public record StoredSnapshot(Path directory, Manifest manifest) {
  static final String MANIFEST_NAME = "manifest";
  static final String FILES_NAME = "files";

  static StoredSnapshot open(Path directory) throws IOException {
    return new StoredSnapshot(
        directory, Encoding.readChecksummed(directory.resolve(MANIFEST_NAME), Manifest::readFrom));
  }

  long getIndex() {
    return manifest.lastEntryId().index();
  }

  Path getFilesDirectory() {
    return directory.resolve(FILES_NAME);
  }

  /**
   * Checks the size of every file and the content of the newest ones, until at least {@code
   * budgetBytes} have been read. Returns the names of the files whose content was not checked.
   */
  List<String> verifyNewestFiles(long budgetBytes) throws IOException {
    List<SnapshotFile> files = new ArrayList<>(manifest.files().values());
    files.sort(Comparator.comparingLong(file -> -locateFile(file).lastModified()));
    List<String> uncheckedNames = new ArrayList<>();
    long readBytes = 0;
    for (SnapshotFile file : files) {
      if (readBytes < budgetBytes
          || file.sizeBytes() == 0
          || locateFile(file).length() != file.sizeBytes()) {
        verifyFile(file.name());
        readBytes += file.sizeBytes();
      } else {
        uncheckedNames.add(file.name());
      }
    }
    return uncheckedNames;
  }

  void verifyFile(String name) throws IOException {
    if (!getFile(name).isIntactIn(getFilesDirectory())) {
      throw new CorruptStorageException(
          getFilesDirectory().resolve(name), "it is missing or differs from the manifest");
    }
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
    return file != null && Files.isSameFile(path, getFilesDirectory().resolve(name)) ? file : null;
  }

  private File locateFile(SnapshotFile file) {
    return getFilesDirectory().resolve(file.name()).toFile();
  }

  private SnapshotFile getFile(String name) {
    SnapshotFile file = manifest.files().get(name);
    if (file == null) {
      throw new IllegalArgumentException("snapshot " + getIndex() + " has no file " + name);
    }
    return file;
  }
}
