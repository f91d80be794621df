package org.offpay.consensus.snapshot;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.network.MessageType;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one snapshot from the leader. Files that the latest local snapshot or an interrupted
 * download already holds are not transferred. Nothing is published before every file is verified.
 */
final class SnapshotDownload {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotDownload.class);
  private static final int MAX_OUTSTANDING_CHUNKS = 4;
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;

  /** One large fsync would delay the log writes of every group on the disk. */
  private static final long SYNC_INTERVAL_BYTES = 8 << 20;

  private final SnapshotStore store;
  private final GroupChannel channel;
  private final int leaderId;
  private final long snapshotIndex;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
  private long transferredBytes;

  SnapshotDownload(SnapshotStore store, GroupChannel channel, int leaderId, long snapshotIndex) {
    this.store = store;
    this.channel = channel;
    this.leaderId = leaderId;
    this.snapshotIndex = snapshotIndex;
  }

  /**
   * Blocks until the snapshot is the store's latest.
   *
   * @throws IOException if the local disk fails
   * @throws CompletionException if the transfer fails or is cancelled
   */
  void downloadSnapshot() throws IOException {
    Manifest manifest =
        Encoding.decode(
            awaitResponse(sendRequest(MessageType.READ_MANIFEST, "", 0)), Manifest::readFrom);
    Path filesDirectory = store.prepareDownload();
    deleteUnusableFiles(filesDirectory, manifest);
    for (SnapshotFile file : manifest.files().values()) {
      obtainFile(file, filesDirectory);
    }
    store.publishSnapshot(filesDirectory, manifest);
    logger.info(
        "Downloaded snapshot {} from node {}: transferred {} of {} bytes",
        snapshotIndex,
        leaderId,
        transferredBytes,
        manifest.files().values().stream().mapToLong(SnapshotFile::sizeBytes).sum());
  }

  void cancel() {
    cancellation.completeExceptionally(new IOException("the download was cancelled"));
  }

  private static void deleteUnusableFiles(Path filesDirectory, Manifest manifest)
      throws IOException {
    for (Path path : SnapshotStore.findPaths(filesDirectory, Files::isRegularFile)) {
      SnapshotFile file = manifest.files().get(filesDirectory.relativize(path).toString());
      if (file == null || !file.isIntactIn(filesDirectory)) {
        Files.delete(path);
      }
    }
  }

  private void obtainFile(SnapshotFile file, Path filesDirectory) throws IOException {
    Path target = filesDirectory.resolve(file.name());
    Files.createDirectories(requireNonNull(target.getParent()));
    StoredSnapshot local = store.getLatest();
    if (Files.exists(target)) {
      DurableFiles.sync(target);
    } else if (local != null && file.equals(local.manifest().files().get(file.name()))) {
      Files.createLink(target, local.getFilesDirectory().resolve(file.name()));
    } else {
      transferFile(file, target);
      if (!file.isIntactIn(filesDirectory)) {
        awaitResponse(sendRequest(MessageType.VERIFY_FILE, file.name(), 0));
        throw new CompletionException(
            new CorruptStorageException(target, "the downloaded bytes differ from the manifest"));
      }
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
    return channel.sendRequest(leaderId, type, request::writeTo, REQUEST_TIMEOUT_MILLIS);
  }

  private ByteBuffer awaitResponse(CompletableFuture<ByteBuffer> response) {
    CompletableFuture.anyOf(cancellation, response).join();
    return response.join();
  }
}
