package org.offpay.admin.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.KeyOperations;
import org.offpay.admin.backup.BackupManifest.BackupFile;
import org.offpay.admin.backup.BackupManifest.ShardBackup;
import org.offpay.admin.backup.follow.SavedPacketCopies;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.ledger.api.query.SnapshotSummary;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.LedgerSnapshot;
import org.offpay.ledgerclient.admin.BackupChecksums;
import org.offpay.ledgerclient.admin.BackupListing;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.storage.SnapshotVerifier;
import org.offpay.transport.BulkDownload;
import org.offpay.transport.BulkDownload.RemoteFile;
import org.offpay.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads every shard's state at one snapshot cut, while settlement continues. Files that an
 * earlier base holds are linked instead.
 */
public final class BackupWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupWriter.class);
  private static final int MAX_CUT_ATTEMPTS = 10;
  private static final int MAX_DOWNLOAD_FAILURES = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final ClusterAdmin admin;
  private final LedgerClient ledger;
  private final Path outputDirectory;
  private final ReusableFiles reusableFiles;

  /** By shard id, the node from which the shard is downloaded. */
  private final List<NodeAdminClient> sources = new ArrayList<>();

  private final Map<Replica, CorruptStorageException> damageByReplica = new ConcurrentHashMap<>();

  /** The epoch that the sources have been asked to save, or 0. */
  private long preparedEpoch;

  private record Replica(int shardId, int nodeId) {}

  /** A shard's listed files, and those among them that need no download, by name. */
  private record ShardFiles(List<BackupListing.Entry> entries, Map<String, BackupFile> reused) {
    List<RemoteFile> listDownloads() {
      return entries.stream()
          .filter(entry -> !reused.containsKey(entry.name()))
          .map(entry -> new RemoteFile(entry.name(), entry.sizeBytes()))
          .toList();
    }
  }

  private BackupWriter(ClusterAdmin admin, Path outputDirectory, ReusableFiles reusableFiles) {
    this.reusableFiles = reusableFiles;
    this.admin = admin;
    this.ledger = admin.getLedger();
    this.outputDirectory = outputDirectory;
  }

  /** Writes a backup to an absent or empty directory. */
  public static BackupManifest writeBackup(ClusterAdmin admin, Path outputDirectory)
      throws IOException {
    return writeBackup(admin, outputDirectory, null);
  }

  /**
   * As {@link #writeBackup(ClusterAdmin, Path)}, but downloads only what {@code previous} lacks.
   */
  public static BackupManifest writeBackup(
      ClusterAdmin admin, Path outputDirectory, @Nullable BaseBackup previous) throws IOException {
    return writeFiles(admin, outputDirectory, previous, false);
  }

  /** Writes a backup that saved logs can continue. */
  static BackupManifest writeBase(
      ClusterAdmin admin, Path outputDirectory, @Nullable BaseBackup previous) throws IOException {
    return writeFiles(admin, outputDirectory, previous, true);
  }

  private static BackupManifest writeFiles(
      ClusterAdmin admin, Path outputDirectory, @Nullable BaseBackup previous, boolean hasLog)
      throws IOException {
    ClusterProvisioner.requireEmpty(outputDirectory);
    DurableFiles.createDirectories(outputDirectory);
    BackupWriter writer = new BackupWriter(admin, outputDirectory, new ReusableFiles(previous));
    int failureCount = 0;
    while (true) {
      try {
        return writer.downloadCluster(hasLog);
      } catch (CorruptStorageException e) {
        writer.deleteFiles();
      } catch (CompletionException e) {
        // A source has failed, and the next attempt selects the shard's new leader.
        writer.deleteFiles();
        if (writer.preparedEpoch == 0 || ++failureCount == MAX_DOWNLOAD_FAILURES) {
          throw e;
        }
      } catch (IOException e) {
        writer.deleteFiles();
        throw e;
      } finally {
        writer.releaseSources();
        writer.sources.clear();
      }
    }
  }

  /** Precedes the cut, so that each earlier {@code pending} payment is in one of the two. */
  private void savePacketCopies() throws IOException {
    SavedPacketCopies copies =
        new SavedPacketCopies(
            new BackupDirectory(outputDirectory).getPacketCopyDirectory(), System::nanoTime);
    for (NodeStatus status : admin.readNodeStatuses()) {
      NodeAdminClient node = new NodeAdminClient(ledger.getShardClient(), status.nodeId());
      try {
        copies.saveFiles(node.listPacketCopies().join(), node::readPacketCopy);
      } catch (CompletionException e) {
        LOGGER.warn(
            "The backup lacks the pending payments on node-{}: {}",
            status.nodeId(),
            Futures.unwrapError(e).toString());
      }
    }
  }

  private BackupManifest downloadCluster(boolean hasLog) throws IOException {

    Topology topology = admin.fetchTopology();
    addSources(topology, topology.getActiveShardCount());
    // A joining shard is empty until the others have learned of it, and may never have started.
    addSources(
        topology,
        callAllShards(shardId -> ledger.callShard(shardId, new ReadShard())).stream()
            .mapToInt(ShardState::shardCount)
            .max()
            .orElseThrow());
    if (!hasLog) {
      savePacketCopies();
    }
    long startedAtMillis = admin.readTimeMillis();
    LedgerSnapshot snapshot = cutWithRetries();
    if (snapshot.shards().size() != sources.size()) {
      throw new IllegalStateException("shards were added during the backup: repeat it");
    }
    List<ShardFiles> files = callAllShards(shard -> listFiles(shard, snapshot.epoch()));
    requireFreeSpace(files);
    if (hasLog) {
      writeLogPosition(snapshot);
    }
    // Concurrently, because a node deletes a backup that is not being read.
    List<ShardBackup> shards =
        ShardTasks.runAll(
            sources.size(),
            sources.size(),
            shard ->
                new ShardBackup(
                    snapshot.shards().get(shard).feedPosition(),
                    downloadShard(shard, snapshot.epoch(), files.get(shard))));
    // Read after the cut, so that it has the key of every receipt in the backup.
    KeyRingDocument keyRing = new KeyOperations(admin).fetchDocument();
    BackupManifest manifest =
        new BackupManifest(
            snapshot.epoch(),
            startedAtMillis,
            topology.foundingShardCount(),
            snapshot.totals(),
            keyRing,
            shards);
    manifest.writeTo(outputDirectory);
    return manifest;
  }

  private void addSources(Topology topology, int shardCount) throws IOException {
    while (sources.size() < Math.min(shardCount, topology.shards().size())) {
      int nodeId = selectSource(topology.getShard(sources.size()));
      sources.add(new NodeAdminClient(ledger.getShardClient(), nodeId));
    }
  }

  /** Returns the leader, or a replica that has caught up if the leader's files are damaged. */
  private int selectSource(Topology.Shard shard) throws IOException {
    int leaderId = admin.waitForLeader(shard.id(), TIMEOUT);
    CorruptStorageException damage = damageByReplica.get(new Replica(shard.id(), leaderId));
    if (damage == null) {
      return leaderId;
    }
    return admin.readNodeStatuses(shard.replicas()).stream()
        .filter(
            node ->
                node.replicas().stream()
                    .anyMatch(replica -> replica.shard() == shard.id() && replica.caughtUp()))
        .map(NodeStatus::nodeId)
        .filter(nodeId -> !damageByReplica.containsKey(new Replica(shard.id(), nodeId)))
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "no reachable replica of shard " + shard.id() + " is intact", damage));
  }

  private void deleteFiles() throws IOException {
    for (Path child : FileIo.listContent(outputDirectory)) {
      FileUtils.forceDelete(child.toFile());
    }
  }

  /** A download that fills the volume would also fail the writes of a follower's log. */
  private void requireFreeSpace(List<ShardFiles> files) throws IOException {
    long sizeBytes =
        files.stream()
            .flatMap(shard -> shard.listDownloads().stream())
            .mapToLong(RemoteFile::sizeBytes)
            .sum();
    long requiredBytes = sizeBytes + sizeBytes / 10;
    long freeBytes = outputDirectory.toFile().getUsableSpace();
    // Some network file systems report no sizes.
    if (freeBytes < requiredBytes && outputDirectory.toFile().getTotalSpace() > 0) {
      throw new IOException(
          "the volume of %s has %d free bytes, but the backup and a reserve of 10%% need %d"
              .formatted(outputDirectory, freeBytes, requiredBytes));
    }
  }

  private void writeLogPosition(LedgerSnapshot snapshot) throws IOException {
    ChecksummedRecords.writeRecord(
        outputDirectory.resolve(BaseBackup.POSITION_FILE),
        new BaseBackup.LogPosition(
            snapshot.shards().stream().mapToLong(SnapshotSummary::timeMillis).max().orElseThrow(),
            callAllShards(shard -> sources.get(shard).getBackupLogIndex(shard, snapshot.epoch()))));
  }

  /** A concurrent snapshot can take the chosen epoch before every source is prepared for it. */
  private LedgerSnapshot cutWithRetries() {
    for (int attempt = 1; ; attempt++) {
      try {
        return cutShards();
      } catch (CompletionException e) {
        if (attempt == MAX_CUT_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private LedgerSnapshot cutShards() {
    long epoch =
        1
            + callAllShards(shardId -> ledger.callShard(shardId, new ReadShard())).stream()
                .mapToLong(ShardState::snapshotEpoch)
                .max()
                .orElseThrow();
    releaseSources();
    preparedEpoch = epoch;
    callAllShards(shardId -> sources.get(shardId).prepareBackup(shardId, epoch));
    callAllShards(shardId -> ledger.callShard(shardId, new CutSnapshot(epoch)));
    callAllShards(shardId -> sources.get(shardId).listBackupFiles(shardId, epoch));
    return ledger.getSnapshots().readSnapshot(epoch).join();
  }

  private CompletableFuture<ShardFiles> listFiles(int shard, long epoch) {
    NodeAdminClient source = sources.get(shard);
    return source
        .listBackupFiles(shard, epoch)
        .thenCombine(
            source
                .listBackupChecksums(shard, epoch)
                .exceptionally(earlierRelease -> new BackupChecksums(Map.of())),
            (listing, known) -> {
              Map<String, BackupFile> reused = new HashMap<>();
              for (BackupListing.Entry entry : listing.files()) {
                Optional.ofNullable(known.checksums().get(entry.name()))
                    .map(checksum -> BackupFile.create(entry.name(), entry.sizeBytes(), checksum))
                    .filter(file -> reusableFiles.contains(shard, file))
                    .ifPresent(file -> reused.put(file.name(), file));
              }
              return new ShardFiles(listing.files(), reused);
            });
  }

  private List<BackupFile> downloadShard(int shardId, long epoch, ShardFiles listed)
      throws IOException {
    Path directory = BackupManifest.getShardDirectory(outputDirectory, shardId);
    List<BackupFile> files = new ArrayList<>(listed.reused().values());
    NodeAdminClient source = sources.get(shardId);
    List<RemoteFile> remoteFiles = listed.listDownloads();
    try (BulkDownload download =
        new BulkDownload(
            remoteFiles,
            NodeAdminClient.MAX_CHUNK_BYTES,
            (name, offset) ->
                source.readBackupFile(shardId, epoch, name, offset).thenApply(ByteBuffer::wrap),
            /* cancellation= */ new CompletableFuture<>())) {
      for (RemoteFile file : remoteFiles) {
        receiveFile(download, file.sizeBytes(), BackupManifest.resolveFile(directory, file.name()));
        files.add(BackupFile.readFile(directory, file.name()));
      }
    }
    Set<Path> linkDirectories = new HashSet<>();
    for (BackupFile file : listed.reused().values()) {
      Path target = BackupManifest.resolveFile(directory, file.name());
      reusableFiles.reuseFile(shardId, file, target);
      linkDirectories.add(target.getParent());
    }
    for (Path linkDirectory : linkDirectories) {
      DurableFiles.sync(linkDirectory);
    }
    files.sort(Comparator.comparing(BackupFile::name));
    try {
      SnapshotVerifier.verifySnapshot(directory, listed.reused().keySet());
    } catch (CorruptStorageException e) {
      int nodeId = sources.get(shardId).getNodeId();
      LOGGER.error(
          "The copy of shard {} from node {} is discarded: {}", shardId, nodeId, e.getMessage());
      damageByReplica.put(new Replica(shardId, nodeId), e);
      throw e;
    }
    return files;
  }

  private static void receiveFile(BulkDownload download, long sizeBytes, Path file)
      throws IOException {
    Path directory = requireNonNull(file.getParent());
    DurableFiles.createDirectories(directory);
    try (OutputStream output = Files.newOutputStream(file)) {
      long receivedBytes = download.readNextFile(Channels.newChannel(output)::write);
      if (receivedBytes != sizeBytes) {
        throw new IOException(file + " has " + receivedBytes + " of " + sizeBytes + " bytes");
      }
    }
    DurableFiles.sync(file);
    DurableFiles.sync(directory);
  }

  /** A source that is down deletes its copy when it restarts. */
  private void releaseSources() {
    long epoch = preparedEpoch;
    preparedEpoch = 0;
    if (epoch != 0) {
      callAllShards(
          shardId ->
              sources.get(shardId).releaseBackup(shardId, epoch).exceptionally(nodeDown -> null));
    }
  }

  private <T> List<T> callAllShards(IntFunction<CompletableFuture<T>> call) {
    return Futures.collectResults(IntStream.range(0, sources.size()).mapToObj(call).toList())
        .join();
  }
}
