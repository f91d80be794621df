package org.offpay.consensus.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.commons.io.FileUtils;
import org.offpay.consensus.network.GroupChannel;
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

  private final VerifiedFiles verifiedFiles = new VerifiedFiles();
  private final SnapshotStore store;
  private final SnapshotIntegrity integrity;
  private final GroupChannel channel;
  private final CompletableFuture<?> cancellation;

  /** {@code cancellation} fails when the replica stops. */
  public SnapshotReplacer(
      SnapshotStore store,
      SnapshotIntegrity integrity,
      GroupChannel channel,
      CompletableFuture<?> cancellation) {
    this.store = store;
    this.integrity = integrity;
    this.channel = channel;
    this.cancellation = cancellation;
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
        RemoteSnapshot source =
            RemoteSnapshot.findLatest(channel, sourceId, minIndex, cancellation);
        if (source.index() >= minIndex) {
          SnapshotOffer offer = source.readOffer();
          if (offer.missingNames().isEmpty()) {
            downloadSnapshot(source, offer.manifest());
            return true;
          }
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

  /**
   * Members share no database file, so a download continues from the member with which it started.
   */
  private List<Integer> orderSources(List<Integer> memberIds) {
    return memberIds.stream()
        .filter(nodeId -> nodeId != channel.getNodeId())
        .sorted(Comparator.comparing(nodeId -> !Files.exists(getSourceMarker(nodeId))))
        .toList();
  }

  private Path getSourceMarker(int nodeId) {
    return store.getRepairDirectory().resolve("from-node-" + nodeId);
  }

  private void downloadSnapshot(RemoteSnapshot source, Manifest manifest) throws IOException {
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
    DurableFiles.write(getSourceMarker(source.nodeId()), new byte[0]);
    new SnapshotDownload(store, source)
        .downloadFiles(manifest, file -> false, filesDirectory, verifiedFiles, this::isUsable);
    SnapshotStore.completeSnapshot(filesDirectory, manifest);
  }

  /** A shared file is not read, because its damage is repaired without a restart. */
  private boolean isUsable(StoredSnapshot snapshot, SnapshotFile file) {
    if (store.isShared(file)) {
      return !integrity.isDamaged(file)
          && Files.exists(snapshot.getFilesDirectory().resolve(file.name()));
    }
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
