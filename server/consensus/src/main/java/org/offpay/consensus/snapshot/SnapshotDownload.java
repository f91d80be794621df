package org.offpay.consensus.snapshot;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.IORunnable;
import org.offpay.consensus.snapshot.VerifiedFiles.Level;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileChecksum;
import org.offpay.io.FileIo;
import org.offpay.transport.BulkDownload;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one snapshot from another member. Files that the latest local snapshot or an interrupted
 * download already holds are not transferred. Nothing is published before every file is verified,
 * except shared files, which may be left empty for the {@link SharedFileFetcher}.
 */
final class SnapshotDownload {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotDownload.class);

  /** One large fsync would delay the log writes of every group on the disk. */
  static final long SYNC_INTERVAL_BYTES = 8 << 20;

  private final SnapshotStore store;
  private final RemoteSnapshot source;
  private long transferredBytes;

  SnapshotDownload(SnapshotStore store, RemoteSnapshot source) {
    this.store = store;
    this.source = source;
  }

  /**
   * Blocks until {@code filesDirectory} holds exactly the snapshot's verified and synced files.
   *
   * @param isDeferred tells whether to leave a shared file empty if this replica lacks it
   * @param verifiedFiles the checks of earlier attempts in {@code filesDirectory}; updated
   * @param isLocalFileUsable tells whether a file of the latest local snapshot may be linked
   * @throws IOException if the local disk fails
   * @throws CompletionException if the transfer fails or is cancelled
   */
  void downloadFiles(
      Manifest manifest,
      Predicate<SnapshotFile> isDeferred,
      Path filesDirectory,
      VerifiedFiles verifiedFiles,
      BiPredicate<StoredSnapshot, SnapshotFile> isLocalFileUsable)
      throws IOException {
    deleteUnusableFiles(filesDirectory, manifest, verifiedFiles);
    FileStore volume = Files.getFileStore(filesDirectory);
    try (SpaceReservation reservation = new SpaceReservation(volume)) {
      reserveSpace(reservation, volume, filesDirectory, manifest);
      List<SnapshotFile> missingFiles = new ArrayList<>();
      for (SnapshotFile file : manifest.files().values()) {
        Path target = filesDirectory.resolve(file.name());
        Files.createDirectories(requireNonNull(target.getParent()));
        if (Files.exists(target)) {
          continue;
        }
        if (linkLocalFile(file, target, isLocalFileUsable)) {
          verifiedFiles.setLevel(file, Level.CONTENT);
        } else if (store.isShared(file) && isDeferred.test(file)) {
          Files.createFile(target);
          verifiedFiles.setLevel(file, Level.CONTENT);
        } else {
          missingFiles.add(file);
        }
      }
      transferFiles(missingFiles, filesDirectory, verifiedFiles, reservation);
    } catch (IOException e) {
      // Other writers may have filled the volume, and the replica needs space to restart.
      FileUtils.deleteQuietly(requireNonNull(filesDirectory.getParent()).toFile());
      throw e;
    }
    // The checks of the remaining files may need the complete snapshot.
    for (SnapshotFile file : manifest.files().values()) {
      if (verifiedFiles.getLevel(file) != Level.CONTENT) {
        verifyContent(file, filesDirectory, verifiedFiles);
      }
    }
    logger.info(
        "Downloaded snapshot {} from node {}: transferred {} of {} bytes",
        source.index(),
        source.nodeId(),
        transferredBytes,
        manifest.files().values().stream().mapToLong(SnapshotFile::sizeBytes).sum());
  }

  private void deleteUnusableFiles(
      Path filesDirectory, Manifest manifest, VerifiedFiles verifiedFiles) throws IOException {
    verifiedFiles.retainFiles(manifest, filesDirectory);
    for (Path path : SnapshotStore.findPaths(filesDirectory, Files::isRegularFile)) {
      SnapshotFile file = manifest.files().get(filesDirectory.relativize(path).toString());
      if (file != null
          && store.isShared(file)
          && (isInLocalSnapshot(file) || Files.size(path) == 0)) {
        // Linking it again reads nothing, and this attempt may not defer what the last one did.
        Files.delete(path);
        verifiedFiles.setLevel(file, Level.NONE);
        continue;
      }
      if (file != null && verifiedFiles.getLevel(file) != Level.NONE) {
        continue;
      }
      if (file != null && file.isIntactIn(filesDirectory)) {
        DurableFiles.sync(path);
        verifiedFiles.setLevel(file, Level.CHECKSUM);
      } else {
        Files.delete(path);
      }
    }
  }

  private void reserveSpace(
      SpaceReservation reservation, FileStore volume, Path filesDirectory, Manifest manifest)
      throws IOException {
    long missingBytes =
        manifest.files().values().stream()
            .filter(file -> !isInLocalSnapshot(file))
            .filter(file -> Files.notExists(filesDirectory.resolve(file.name())))
            .mapToLong(SnapshotFile::sizeBytes)
            .sum();
    long freeBytes = volume.getUsableSpace();
    if (reservation.tryReserve(missingBytes, freeBytes)) {
      store.setDownloadState("");
      return;
    }
    long reservedBytes = reservation.getVolumeReservedBytes();
    if (reservedBytes == 0) {
      // Otherwise the interrupted downloads of several replicas could block each other permanently.
      FileUtils.deleteDirectory(requireNonNull(filesDirectory.getParent()).toFile());
    }
    String problem =
        "the download of snapshot %d needs %d more bytes, but its volume has %d free, of which other downloads need %d"
            .formatted(source.index(), missingBytes, freeBytes, reservedBytes);
    if (store.getDownloadState().isEmpty()) {
      logger.warn("Cannot write to {}: {}", filesDirectory, problem);
    }
    store.setDownloadState(problem);
    throw new CompletionException(new IOException(problem));
  }

  private boolean isInLocalSnapshot(SnapshotFile file) {
    StoredSnapshot local = store.getLatest();
    return local != null && file.equals(local.manifest().files().get(file.name()));
  }

  private boolean linkLocalFile(
      SnapshotFile file, Path target, BiPredicate<StoredSnapshot, SnapshotFile> isUsable)
      throws IOException {
    StoredSnapshot local = store.retainLatest();
    if (local == null) {
      return false;
    }
    try {
      if (!file.equals(local.manifest().files().get(file.name())) || !isUsable.test(local, file)) {
        return false;
      }
      Files.createLink(target, local.getFilesDirectory().resolve(file.name()));
      return true;
    } finally {
      store.releaseSnapshot(local);
    }
  }

  /** A release before 0.5.0 may have given damaged bytes a valid checksum. */
  private void verifyContent(SnapshotFile file, Path filesDirectory, VerifiedFiles verifiedFiles)
      throws IOException {
    verifyReceivedFile(
        file,
        filesDirectory,
        () -> store.getFormat().verifySnapshotFile(filesDirectory, file.name()));
    verifiedFiles.setLevel(file, Level.CONTENT);
  }

  private void verifyReceivedFile(SnapshotFile file, Path filesDirectory, IORunnable check)
      throws IOException {
    try {
      check.run();
    } catch (CorruptStorageException e) {
      Files.delete(filesDirectory.resolve(file.name()));
      source.reportDamage(file);
      throw new CompletionException(e);
    }
  }

  private void transferFiles(
      List<SnapshotFile> files,
      Path filesDirectory,
      VerifiedFiles verifiedFiles,
      SpaceReservation reservation)
      throws IOException {
    long totalBytes = files.stream().mapToLong(SnapshotFile::sizeBytes).sum();
    try (BulkDownload download = source.startDownload(files)) {
      for (SnapshotFile file : files) {
        long checksum = receiveFile(download, filesDirectory.resolve(file.name()), totalBytes);
        reservation.recordWrite(file.sizeBytes());
        // A file with checksums inside it is read back only once, for those.
        if (checksum == file.checksum() && store.getFormat().isVerifiedOnRead(file.name())) {
          verifyContent(file, filesDirectory, verifiedFiles);
        } else {
          verifyReceivedFile(file, filesDirectory, () -> file.verifyIn(filesDirectory));
          verifiedFiles.setLevel(file, Level.CHECKSUM);
        }
      }
    } finally {
      store.setDownloadState("");
    }
  }

  /** Returns the checksum of the received bytes. */
  private long receiveFile(BulkDownload download, Path target, long totalBytes) throws IOException {
    FileChecksum checksum = new FileChecksum();
    long startBytes = transferredBytes;
    try (FileChannel output = FileIo.openOrCreate(target)) {
      download.readNextFile(
          chunk -> {
            checksum.addBytes(chunk);
            long writtenBytes = FileIo.writeFully(output, transferredBytes - startBytes, chunk);
            transferredBytes = startBytes + writtenBytes;
            if (writtenBytes % SYNC_INTERVAL_BYTES == 0) {
              output.force(false);
            }
            store.setDownloadState(
                "it is catching up, and has downloaded %d of %d bytes of snapshot %d"
                    .formatted(transferredBytes, totalBytes, source.index()));
          });
      output.force(true);
    }
    return checksum.getValue();
  }
}
