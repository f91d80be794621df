package org.offpay.consensus.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.Set;
import org.offpay.consensus.format.Encoding;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link FileParity} of each snapshot file, named after that file's size and checksum. Members
 * each have their own database files, so this is the only repair if every member's snapshot is
 * damaged. A parity file is not synced: the scrubber replaces a missing or damaged one.
 */
record ParityStore(Path directory) {
  private static final Logger logger = LoggerFactory.getLogger(ParityStore.class);

  Optional<FileParity> findParity(SnapshotFile file) {
    try {
      return Optional.of(Encoding.readChecksummed(resolveParity(file), FileParity::readFrom));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** A failure is only logged, because the snapshot is valid without its parity. */
  void saveParity(SnapshotFile file, FileParity parity) {
    try {
      Files.createDirectories(directory);
      Files.write(resolveParity(file), Encoding.encodeChecksummed(parity::writeTo));
    } catch (IOException e) {
      logger.warn("Cannot save the parity of snapshot file {}: {}", file.name(), e.toString());
    }
  }

  /** Deletes the parity of each file that {@code manifest} does not list. */
  void deleteObsoleteFiles(Manifest manifest) throws IOException {
    if (!Files.isDirectory(directory)) {
      return;
    }
    Set<Path> neededPaths =
        manifest.files().values().stream().map(this::resolveParity).collect(toSet());
    for (Path path : FileIo.listDirectory(directory)) {
      if (!neededPaths.contains(path)) {
        Files.deleteIfExists(path);
      }
    }
  }

  /**
   * Replaces the damaged {@code file} with a copy that has the manifest's checksum, or throws and
   * leaves it unchanged. A shared file is overwritten, because the next snapshot takes it over from
   * the state machine's hard link without reading it.
   */
  void repairFile(StoredSnapshot snapshot, SnapshotFile file, boolean isShared) throws IOException {
    FileParity parity =
        findParity(file).orElseThrow(() -> new IOException(resolveParity(file) + " is not valid"));
    Path target = snapshot.getFilesDirectory().resolve(file.name());
    SnapshotFile copy = new SnapshotFile("repaired", file.sizeBytes(), file.checksum());
    Path copyPath = snapshot.directory().resolve(copy.name());
    try {
      try (FileChannel output = FileIo.openOrCreate(copyPath)) {
        parity.writeRepairedFile(target, file.sizeBytes(), output.truncate(0));
        output.force(true);
      }
      copy.verifyIn(snapshot.directory());
      if (isShared) {
        SharedFileFetcher.overwriteFile(copyPath, target);
        return;
      }
      DurableFiles.createDirectories(requireNonNull(target.getParent()));
      Files.move(copyPath, target, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncParent(target);
    } finally {
      Files.deleteIfExists(copyPath);
    }
  }

  private Path resolveParity(SnapshotFile file) {
    return directory.resolve(file.sizeBytes() + "-" + Long.toHexString(file.checksum()));
  }
}
