package org.offpay.consensus.snapshot;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.offpay.consensus.RepairCounters;
import org.offpay.consensus.SharedFileSource;
import org.offpay.consensus.format.FailureHandler;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileChecksum;
import org.offpay.io.FileIo;
import org.offpay.transport.BulkDownload;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the shared files that the latest snapshot lacks or has damaged, from any member or local
 * backup that has the same bytes, while the replica votes and applies its log.
 *
 * <p>A file is written in place, so every snapshot and the state machine get it through their hard
 * links. A missing file reaches its full size only once the rest is verified and durable, so its
 * size tells the next start whether the replica holds it. Thread-safe.
 */
public final class SharedFileFetcher implements SharedFileSource {
  private static final Logger logger = LoggerFactory.getLogger(SharedFileFetcher.class);

  /** Bounds how long the source must keep one snapshot. */
  private static final int MAX_BATCH_FILES = 64;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this many rounds in which only members with other files answer, theirs must do. */
  private static final int MAX_MISMATCHED_ROUNDS = 20;

  private final SnapshotStore store;
  private final SnapshotIntegrity integrity;
  private final GroupChannel channel;
  private final CompletableFuture<?> cancellation;
  private final RepairCounters counters;
  private final Set<String> suspectNames = ConcurrentHashMap.newKeySet();
  private final Set<Integer> leavingNodeIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private volatile String urgentName = "";
  private volatile long nextRoundNanos = System.nanoTime();

  /** Guarded by this. */
  private int mismatchedRoundCount;

  /** The modification times of the local copies that have failed. Guarded by this. */
  private final Map<Path, Long> rejectedCopies = new HashMap<>();

  /** {@code cancellation} fails when the replica stops. */
  public SharedFileFetcher(
      SnapshotStore store,
      SnapshotIntegrity integrity,
      GroupChannel channel,
      CompletableFuture<?> cancellation,
      RepairCounters counters) {
    this.store = store;
    this.integrity = integrity;
    this.channel = channel;
    this.cancellation = cancellation;
    this.counters = counters;
  }

  @Override
  public boolean requestFile(String name, Path link, boolean isUrgent) {
    StoredSnapshot snapshot = cancellation.isDone() ? null : store.retainLatest();
    if (snapshot == null) {
      return false;
    }
    try {
      SnapshotFile file = snapshot.findLinkedFile(name, link);
      if (file == null || !store.isShared(file)) {
        return false;
      }
      if (!integrity.isMissing(file) && !integrity.isDamaged(file)) {
        suspectNames.add(name);
      } else if (isUrgent) {
        urgentName = name;
      }
      return true;
    } catch (IOException e) {
      return false;
    } finally {
      store.releaseSnapshot(snapshot);
    }
  }

  /** Adds a source: a node that has left the group, and keeps its files until this one has all. */
  public void addLeavingNode(int nodeId) {
    leavingNodeIds.add(nodeId);
  }

  /** Starts {@link #fetchFiles} on {@code workers} if there is work. Does no disk access. */
  public void startIfDue(
      Supplier<List<Integer>> sourceIds, Executor workers, FailureHandler failureHandler) {
    if (System.nanoTime() - nextRoundNanos >= 0
        && !isScheduled.get()
        && !(suspectNames.isEmpty() && integrity.listFilesToFetch().isEmpty())
        && isScheduled.compareAndSet(false, true)) {
      workers.execute(
          () -> {
            failureHandler.runOrFail(() -> fetchFiles(sourceIds.get()));
            isScheduled.set(false);
          });
    }
  }

  /** Verifies the requested files, and fetches what each of {@code sourceIds} can supply. */
  public synchronized void fetchFiles(List<Integer> sourceIds) throws IOException {
    for (String name : List.copyOf(suspectNames)) {
      integrity.verifyFiles(List.of(name));
      suspectNames.remove(name);
    }
    Set<Integer> nodeIds = new LinkedHashSet<>(leavingNodeIds);
    nodeIds.addAll(sourceIds);
    nodeIds.remove(channel.getNodeId());
    long initialBytes = integrity.countBytesToFetch();
    Optional<Path> localDirectory = store.getFormat().findSharedFileDirectory();
    if (localDirectory.isPresent()) {
      copyFromDirectory(localDirectory.get());
    }
    boolean hasCompleteSource = false;
    for (int nodeId : nodeIds) {
      try {
        hasCompleteSource |= fetchFromNode(nodeId);
      } catch (CompletionException e) {
        leavingNodeIds.remove(nodeId);
        logger.debug("Node {} cannot supply shared files: {}", nodeId, e.getMessage());
      }
    }
    long remainingBytes = integrity.countBytesToFetch();
    boolean isStalled = remainingBytes > 0 && remainingBytes >= initialBytes;
    nextRoundNanos = System.nanoTime() + (isStalled ? RETRY_DELAY_NANOS : 0);
    mismatchedRoundCount = isStalled && hasCompleteSource ? mismatchedRoundCount + 1 : 0;
    if (mismatchedRoundCount >= MAX_MISMATCHED_ROUNDS) {
      integrity.listFilesToFetch().forEach(integrity::recordUnobtainable);
    }
  }

  /** Fetches all that the node can supply, and returns whether it lacks none of its own files. */
  private boolean fetchFromNode(int nodeId) throws IOException {
    boolean isSourceComplete = false;
    while (!integrity.listFilesToFetch().isEmpty()) {
      // A member's snapshot may be too old to have a file.
      long minIndex = mismatchedRoundCount == 0 ? 1 : store.getLastEntryId().index();
      RemoteSnapshot source = RemoteSnapshot.findLatest(channel, nodeId, minIndex, cancellation);
      SnapshotOffer offer = source.readOffer();
      isSourceComplete = offer.missingNames().isEmpty();
      String firstName = urgentName;
      List<SnapshotFile> batch = selectBatch(offer::hasFile, firstName);
      if (batch.isEmpty()) {
        break;
      }
      try (BulkDownload download = source.startDownload(batch)) {
        for (SnapshotFile file : batch) {
          if (!receiveFile(download, file, () -> source.reportDamage(file))
              || !urgentName.equals(firstName)) {
            break;
          }
        }
      }
    }
    return isSourceComplete;
  }

  private void copyFromDirectory(Path directory) throws IOException {
    List<SnapshotFile> batch;
    do {
      String firstName = urgentName;
      batch = selectBatch(file -> isCandidate(directory.resolve(file.name()), file), firstName);
      for (SnapshotFile file : batch) {
        if (cancellation.isDone()) {
          return;
        }
        if (urgentName.equals(firstName)) {
          copyFile(directory.resolve(file.name()), file);
        }
      }
    } while (!batch.isEmpty());
  }

  private boolean isCandidate(Path copy, SnapshotFile file) {
    return copy.toFile().length() == file.sizeBytes()
        && !Objects.equals(rejectedCopies.get(copy), copy.toFile().lastModified());
  }

  private void copyFile(Path copy, SnapshotFile file) throws IOException {
    BulkDownload.ChunkSource reader =
        (name, offset) -> {
          try (FileChannel input = FileChannel.open(copy)) {
            int byteCount = (int) Math.min(SnapshotRequest.CHUNK_BYTES, file.sizeBytes() - offset);
            return CompletableFuture.completedFuture(FileIo.readFully(input, offset, byteCount));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        };
    try (BulkDownload download =
        new BulkDownload(
            List.of(new BulkDownload.RemoteFile(file.name(), file.sizeBytes())),
            SnapshotRequest.CHUNK_BYTES,
            reader,
            cancellation)) {
      receiveFile(download, file, () -> {});
    } catch (CompletionException e) {
      rejectedCopies.put(copy, copy.toFile().lastModified());
      if (!cancellation.isDone()) {
        logger.error("Cannot copy {}; replace or touch it to try again: {}", copy, e.getMessage());
      }
    }
  }

  /** Orders by descending name, which puts the newest files first. */
  private List<SnapshotFile> selectBatch(Predicate<SnapshotFile> isAvailable, String firstName) {
    return integrity.listFilesToFetch().stream()
        .sorted(
            Comparator.comparing((SnapshotFile file) -> file.name().equals(firstName))
                .thenComparing(SnapshotFile::name)
                .reversed())
        .filter(isAvailable)
        .limit(MAX_BATCH_FILES)
        .toList();
  }

  /** Returns false if the latest snapshot no longer lists {@code file}. */
  private boolean receiveFile(BulkDownload download, SnapshotFile file, Runnable damageListener)
      throws IOException {
    StoredSnapshot snapshot = requireNonNull(store.retainLatest());
    try {
      if (!file.equals(snapshot.manifest().files().get(file.name()))) {
        return false;
      }
      Path target = snapshot.getFilesDirectory().resolve(file.name());
      boolean isRepair = integrity.isDamaged(file);
      // A damaged file still serves its other parts, and its parity may be able to repair it.
      Path staging = isRepair ? snapshot.directory().resolve("fetched") : target;
      if (!writeFile(download, file, staging)) {
        damageListener.run();
        throw new CompletionException(new CorruptStorageException(target, "it arrived damaged"));
      }
      if (isRepair) {
        overwriteFile(staging, target);
        counters.recordRepair();
        logger.warn("Repaired snapshot file {} in place", file.name());
      }
      integrity.recordIntact(file);
      return true;
    } finally {
      store.releaseSnapshot(snapshot);
    }
  }

  /** Returns false, and leaves {@code target} empty, unless the received bytes are the file's. */
  private static boolean writeFile(BulkDownload download, SnapshotFile file, Path target)
      throws IOException {
    FileChecksum checksum = new FileChecksum();
    ByteBuffer lastByte = ByteBuffer.allocate(1);
    try (FileChannel output = FileIo.openOrCreate(target)) {
      output.truncate(0);
      download.readNextFile(
          chunk -> {
            checksum.addBytes(chunk);
            long offset = output.size();
            if (offset + chunk.remaining() >= file.sizeBytes()) {
              lastByte.put(0, chunk.get(chunk.limit() - 1));
              chunk.limit(chunk.limit() - 1);
            }
            if (FileIo.writeFully(output, offset, chunk) % SnapshotDownload.SYNC_INTERVAL_BYTES
                == 0) {
              output.force(false);
            }
          });
      if (checksum.getValue() != file.checksum() || output.size() != file.sizeBytes() - 1) {
        output.truncate(0);
        return false;
      }
      output.force(true);
      FileIo.writeFully(output, output.size(), lastByte);
      output.force(true);
      return true;
    }
  }

  /** Moves the content of {@code source} into {@code target} and all of its hard links. */
  static void overwriteFile(Path source, Path target) throws IOException {
    DurableFiles.createDirectories(requireNonNull(target.getParent()));
    try (FileChannel output = FileIo.openOrCreate(target)) {
      output.truncate(Files.copy(source, Channels.newOutputStream(output)));
      output.force(true);
    }
    DurableFiles.syncParent(target);
    Files.delete(source);
  }
}
