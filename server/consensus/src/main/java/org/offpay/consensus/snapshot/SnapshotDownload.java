package org.offpay.consensus.snapshot;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiPredicate;
import org.apache.commons.io.function.IORunnable;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.network.MessageType;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one snapshot from another member. Files that the latest local snapshot or an interrupted
 * download already holds are not transferred. Nothing is published before every file is verified.
 */
final class SnapshotDownload {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotDownload.class);
  private static final int MAX_OUTSTANDING_CHUNKS = 4;
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;
  private static final double MAX_FREE_SPACE_SHARE = 0.9;

  /** One large fsync would delay the log writes of every group on the disk. */
  private static final long SYNC_INTERVAL_BYTES = 8 << 20;

  private final SnapshotStore store;
  private final GroupChannel channel;
  private final int sourceId;
  private final long snapshotIndex;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
  private long transferredBytes;

  SnapshotDownload(SnapshotStore store, GroupChannel channel, int sourceId, long snapshotIndex) {
    this.store = store;
    this.channel = channel;
    this.sourceId = sourceId;
    this.snapshotIndex = snapshotIndex;
  }

  /**
   * Blocks until {@code filesDirectory} holds exactly the snapshot's verified and synced files.
   *
   * @param verifiedFiles the files in {@code filesDirectory} that need no further check
   * @param isLocalFileUsable tells whether a file of the latest local snapshot may be linked
   * @throws IOException if the local disk fails
   * @throws CompletionException if the transfer fails or is cancelled
   */
  Manifest downloadFiles(
      Path filesDirectory,
      Set<SnapshotFile> verifiedFiles,
      BiPredicate<StoredSnapshot, SnapshotFile> isLocalFileUsable)
      throws IOException {
    Manifest manifest =
        Encoding.decode(
            awaitResponse(sendRequest(MessageType.READ_MANIFEST, "", 0)), Manifest::readFrom);
    deleteUnusableFiles(filesDirectory, manifest, verifiedFiles);
    requireFreeSpace(filesDirectory, manifest);
    List<SnapshotFile> receivedFiles = new ArrayList<>();
    for (SnapshotFile file : manifest.files().values()) {
      Path target = filesDirectory.resolve(file.name());
      Files.createDirectories(requireNonNull(target.getParent()));
      if (Files.exists(target)) {
        if (!verifiedFiles.contains(file)) {
          DurableFiles.sync(target);
          receivedFiles.add(file);
        }
      } else if (!linkLocalFile(file, target, isLocalFileUsable)) {
        transferFile(file, target);
        verifyReceivedFile(file, filesDirectory, () -> file.verifyIn(filesDirectory));
        receivedFiles.add(file);
      }
    }
    // A release before 0.5.0 may have given damaged bytes a valid checksum.
    for (SnapshotFile file : receivedFiles) {
      verifyReceivedFile(
          file,
          filesDirectory,
          () -> store.getFormat().verifySnapshotFile(filesDirectory, file.name()));
    }
    logger.info(
        "Downloaded snapshot {} from node {}: transferred {} of {} bytes",
        snapshotIndex,
        sourceId,
        transferredBytes,
        manifest.files().values().stream().mapToLong(SnapshotFile::sizeBytes).sum());
    return manifest;
  }

  void cancel() {
    cancellation.completeExceptionally(new IOException("the download was cancelled"));
  }

  private static void deleteUnusableFiles(
      Path filesDirectory, Manifest manifest, Set<SnapshotFile> verifiedFiles) throws IOException {
    for (Path path : SnapshotStore.findPaths(filesDirectory, Files::isRegularFile)) {
      SnapshotFile file = manifest.files().get(filesDirectory.relativize(path).toString());
      if (file == null || !(verifiedFiles.contains(file) || file.isIntactIn(filesDirectory))) {
        Files.delete(path);
      }
    }
  }

  /** A full disk would stop the node's other replicas too. */
  private void requireFreeSpace(Path filesDirectory, Manifest manifest) throws IOException {
    StoredSnapshot local = store.getLatest();
    long missingBytes =
        manifest.files().values().stream()
            .filter(
                file -> local == null || !file.equals(local.manifest().files().get(file.name())))
            .filter(file -> Files.notExists(filesDirectory.resolve(file.name())))
            .mapToLong(SnapshotFile::sizeBytes)
            .sum();
    long freeBytes = Files.getFileStore(filesDirectory).getUsableSpace();
    if (missingBytes > MAX_FREE_SPACE_SHARE * freeBytes) {
      throw new CompletionException(
          new IOException(
              "snapshot %d needs %d more bytes, too many of the %d that are free"
                  .formatted(snapshotIndex, missingBytes, freeBytes)));
    }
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

  private void verifyReceivedFile(SnapshotFile file, Path filesDirectory, IORunnable check)
      throws IOException {
    try {
      check.run();
    } catch (CorruptStorageException e) {
      Files.delete(filesDirectory.resolve(file.name()));
      awaitResponse(sendRequest(MessageType.VERIFY_FILE, file.name(), 0));
      throw new CompletionException(e);
    }
  }

  private void transferFile(SnapshotFile file, Path target) throws IOException {
    Queue<CompletableFuture<ByteBuffer>> chunks = new ArrayDeque<>();
    long requestedBytes = 0;
    long writtenBytes = 0;
    try (FileChannel output = FileIo.openOrCreate(target)) {
      while (requestedBytes < file.sizeBytes() || !chunks.isEmpty()) {
        if (requestedBytes < file.sizeBytes() && chunks.size() < MAX_OUTSTANDING_CHUNKS) {
          chunks.add(sendRequest(MessageType.READ_CHUNK, file.name(), requestedBytes));
          requestedBytes += SnapshotRequest.CHUNK_BYTES;
          continue;
        }
        writtenBytes = FileIo.writeFully(output, writtenBytes, awaitResponse(chunks.remove()));
        if (writtenBytes % SYNC_INTERVAL_BYTES == 0) {
          output.force(false);
        }
      }
      output.force(true);
    }
    transferredBytes += writtenBytes;
  }

  private CompletableFuture<ByteBuffer> sendRequest(MessageType type, String name, long offset) {
    SnapshotRequest request = new SnapshotRequest(snapshotIndex, name, offset);
    return channel.sendRequest(sourceId, type, request::writeTo, REQUEST_TIMEOUT_MILLIS);
  }

  private ByteBuffer awaitResponse(CompletableFuture<ByteBuffer> response) {
    CompletableFuture.anyOf(cancellation, response).join();
    return response.join();
  }
}
