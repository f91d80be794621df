package org.offpay.consensus.snapshot;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.network.MessageType;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a damaged snapshot with that of any other member. A snapshot holds only committed state,
 * so the replica keeps its log and its vote, and thus every promise that it has made. The damaged
 * files stay until their replacement is verified and durable. For one thread at a time.
 */
public final class SnapshotReplacer {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotReplacer.class);
  private static final long FIND_TIMEOUT_MILLIS = 30_000;

  private final VerifiedFiles verifiedFiles = new VerifiedFiles();
  private final SnapshotStore store;
  private final SnapshotIntegrity integrity;
  private final GroupChannel channel;
  private final CompletableFuture<?> stopRequest;
  private volatile @Nullable SnapshotDownload download;

  public SnapshotReplacer(
      SnapshotStore store,
      SnapshotIntegrity integrity,
      GroupChannel channel,
      CompletableFuture<?> stopRequest) {
    this.store = store;
    this.integrity = integrity;
    this.channel = channel;
    this.stopRequest = stopRequest;
    stopRequest.thenRun(() -> Optional.ofNullable(download).ifPresent(SnapshotDownload::cancel));
  }

  /**
   * Downloads a snapshot beside the running replica's, so that {@link #replaceSnapshot} has little
   * left to transfer. Returns whether a member supplied one.
   */
  public boolean prefetchSnapshot(List<Integer> memberIds) throws IOException {
    // The local log may start right after the local snapshot.
    long minIndex = store.getLastEntryId().index();
    for (int sourceId : orderSources(memberIds)) {
      try {
        long index = findSnapshot(sourceId, minIndex);
        if (index >= minIndex) {
          downloadSnapshot(sourceId, index);
          return true;
        }
      } catch (CompletionException e) {
        logger.info("Node {} cannot supply a snapshot: {}", sourceId, e.getMessage());
      }
    }
    return false;
  }

  /**
   * Makes another member's snapshot the one that the store opens next, and returns whether a member
   * supplied one. The replica must not be running.
   */
  public boolean replaceSnapshot(List<Integer> memberIds) throws IOException {
    boolean isRecent =
        readPrefetched()
            .filter(snapshot -> snapshot.getIndex() >= store.getLastEntryId().index())
            .isPresent();
    if (!isRecent && !prefetchSnapshot(memberIds)) {
      return false;
    }
    store.commitReplacement();
    return true;
  }

  public boolean hasPrefetchedSnapshot() throws IOException {
    return readPrefetched().isPresent();
  }

  public void deletePrefetchedFiles() throws IOException {
    FileUtils.deleteDirectory(store.getRepairDirectory().toFile());
  }

  /** Members share few files, so a download continues from the member with which it started. */
  private List<Integer> orderSources(List<Integer> memberIds) {
    return memberIds.stream()
        .filter(nodeId -> nodeId != channel.getNodeId())
        .sorted(Comparator.comparing(nodeId -> !Files.exists(getSourceMarker(nodeId))))
        .toList();
  }

  private Path getSourceMarker(int nodeId) {
    return store.getRepairDirectory().resolve("from-node-" + nodeId);
  }

  /** Returns the index of the member's latest snapshot. It saves a new one if that is too old. */
  private long findSnapshot(int sourceId, long minIndex) {
    SnapshotRequest request = new SnapshotRequest(minIndex, "", 0);
    CompletableFuture<ByteBuffer> response =
        channel.sendRequest(
            sourceId, MessageType.FIND_SNAPSHOT, request::writeTo, FIND_TIMEOUT_MILLIS);
    CompletableFuture.anyOf(stopRequest, response).join();
    return stopRequest.isDone() ? -1 : response.join().getLong();
  }

  private void downloadSnapshot(int sourceId, long index) throws IOException {
    Path directory = store.getRepairDirectory();
    Path filesDirectory = directory.resolve(StoredSnapshot.FILES_NAME);
    readPrefetched().stream()
        .flatMap(snapshot -> snapshot.manifest().files().values().stream())
        .forEach(file -> verifiedFiles.setLevel(file, VerifiedFiles.Level.CONTENT));
    DurableFiles.createDirectories(filesDirectory);
    // The manifest and the marker describe the previous download.
    for (Path child : FileIo.listDirectory(directory)) {
      if (!child.equals(filesDirectory)) {
        Files.delete(child);
      }
    }
    DurableFiles.write(getSourceMarker(sourceId), new byte[0]);
    SnapshotDownload started = new SnapshotDownload(store, channel, sourceId, index);
    download = started;
    if (stopRequest.isDone()) {
      started.cancel();
    }
    SnapshotStore.completeSnapshot(
        filesDirectory, started.downloadFiles(filesDirectory, verifiedFiles, this::isIntact));
  }

  private boolean isIntact(StoredSnapshot snapshot, SnapshotFile file) {
    integrity.verifyFile(snapshot, file.name());
    return !integrity.isDamaged(file);
  }

  private Optional<StoredSnapshot> readPrefetched() throws IOException {
    try {
      return Optional.of(StoredSnapshot.open(store.getRepairDirectory()));
    } catch (CorruptStorageException e) {
      return Optional.empty();
    }
  }
}
