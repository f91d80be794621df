package org.offpay.consensus.snapshot;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.CorruptStorageException;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.format.FileIo;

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

  /** Reads every file and compares it with the manifest. */
  void verifyFiles() throws IOException {
    for (String name : manifest.files().keySet()) {
      verifyFile(name);
    }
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

  private SnapshotFile getFile(String name) {
    SnapshotFile file = manifest.files().get(name);
    if (file == null) {
      throw new IllegalArgumentException("snapshot " + getIndex() + " has no file " + name);
    }
    return file;
  }
}
