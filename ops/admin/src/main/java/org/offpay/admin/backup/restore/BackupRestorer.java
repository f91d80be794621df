package org.offpay.admin.backup.restore;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.PendingFoundings;
import org.offpay.admin.ServerId;
import org.offpay.admin.ShardHistory;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.admin.backup.BaseBackup;
import org.offpay.admin.backup.PacketCopyFile;
import org.offpay.admin.backup.restore.RestoreHistory.Restore;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.api.policy.StoredPolicy;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.OfflineRing;
import org.offpay.io.DurableFiles;
import org.offpay.ledger.RestorePoint;
import org.offpay.ledger.RestoredLedger;
import org.offpay.ledgerclient.admin.PacketCopyExport;
import org.offpay.ledgerclient.admin.PacketCopyListing;
import org.offpay.protocol.BankId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates a new cluster from a backup. It keeps the bank's keys, so receipts stay the same, and has
 * a new TLS authority, so no server of the old cluster can join it.
 *
 * @param offlineDirectory that of the old cluster
 */
public record BackupRestorer(
    BackupDirectory backup,
    Path offlineDirectory,
    RestoreOptions options,
    ReplicaInstaller installer) {
  /**
   * A running shard commits an entry every second, and a follower saves it within a fraction of
   * one.
   */
  private static final Duration GROWTH_INTERVAL = Duration.ofSeconds(3);

  private static final Logger LOGGER = LoggerFactory.getLogger(BackupRestorer.class);

  /** Installs a shard's files as a stopped node's replica. */
  public interface ReplicaInstaller {
    void restoreReplica(Path nodeDirectory, Path dataDirectory, int shardId, Path filesDirectory)
        throws IOException;
  }

  /**
   * Verifies and replays the backup, then writes a cluster directory with each node's data. The
   * shard count in {@code layout} is ignored.
   */
  @SuppressWarnings("try")
  public BackupContent restoreCluster(ClusterDirectory directory, ClusterLayout layout)
      throws IOException {
    StagedCluster.requireUnused(directory.getPath());
    layout.checkAddresses();
    try (Closeable unused = backup.lockForReading()) {
      return restoreLockedBackup(directory, layout);
    }
  }

  private BackupContent restoreLockedBackup(ClusterDirectory directory, ClusterLayout layout)
      throws IOException {
    BaseBackup base = BackupVerifier.selectBase(backup, options.untilMillis());
    BankId bankId = base.decodeRing().getBankId();
    OfflineRing offlineRing = new OfflineRing(offlineDirectory, bankId);
    if (!options.isRehearsal() && !Files.isWritable(offlineDirectory)) {
      throw new IOException(
          offlineDirectory + " must be writable: a restore records its new keys there");
    }
    if (!options.isRehearsal()) {
      requireStoppedCluster();
    }
    base.verifyFiles(ReplayedShard::isDeferred);
    try (StagedCluster staged = new StagedCluster(directory.getPath());
        ReplayedCluster cluster = new ReplayedCluster(base, staged.getWorkDirectory())) {
      BackupContent content = cluster.replayLogs(backup, options.untilMillis());
      // The serial floor must not fall back with a slow local clock.
      long nowMillis = Math.max(System.currentTimeMillis(), content.restoredToMillis());
      List<KeyRing> rings = cluster.decodeRings(backup);
      List<RestoreRecords> records =
          List.of(RestoreRecords.ofBackup(backup), RestoreRecords.ofUser(bankId));
      RestoreHistory earlier =
          records.stream()
              .map(RestoreRecords::readHistory)
              .reduce(RestoreHistory.readFrom(offlineDirectory), RestoreHistory::addRestores);
      long savedFloor = cluster.getLedger(0).getSerialFloor();
      RestorePoint point =
          RestorePoint.create(nowMillis, options.gracePeriod())
              .raiseAbove(Math.max(earlier.findMaxSerialFloor(), savedFloor));
      int shardCount = prepareShards(cluster, content, point, nowMillis);
      renumberPolicy(cluster, shardCount, base.decodeRing(), point);
      List<String> consumers = cluster.getLedger(0).listFeedConsumers();
      List<Long> consumerIndexes = new ArrayList<>();
      List<Long> gapIndexes = new ArrayList<>();
      for (int shard = 0; shard < shardCount; shard++) {
        RestoredLedger ledger = cluster.getLedger(shard);
        consumerIndexes.add(
            ledger.rewindFeedConsumers(
                earlier.findMinIndex(
                    restore -> restore.selectConsumerIndexes(consumers), shard, savedFloor)));
        gapIndexes.add(
            ledger.renumberFeed(
                earlier.findMinIndex(Restore::gapIndexes, shard, savedFloor), point));
      }
      RestoreHistory restores =
          earlier.addRestore(
              new Restore(point.serialFloor(), consumers, consumerIndexes, gapIndexes));
      ClusterProvisioner.createCluster(
          staged.getDirectory(),
          layout.withShardCount(shardCount),
          (newOfflineDirectory, servers) ->
              offlineRing.restoreBank(
                  rings,
                  records.stream()
                      .flatMap(copy -> copy.findRing().stream())
                      .max(
                          Comparator.comparingInt(ring -> ring.getActiveKey(KeyKind.SIGNING).id())),
                  content.restoredToMillis(),
                  nowMillis,
                  newOfflineDirectory,
                  servers,
                  options.isRehearsal()),
          base.manifest().foundingShardCount());
      new ShardHistory(offlineDirectory).copyTo(staged.getDirectory().getOfflineDirectory());
      restores.writeTo(staged.getDirectory().getOfflineDirectory());
      if (!options.isRehearsal()) {
        restores.writeTo(offlineDirectory);
        records.forEach(copy -> copy.copyFrom(offlineDirectory));
      }
      installReplicas(cluster, staged.getDirectory());
      installArchiveSource(base, staged.getDirectory());
      installPacketCopies(staged.getDirectory());
      new PendingFoundings(staged.getDirectory()).addRestoredShards();
      staged.publishFiles();
      return content;
    }
  }

  /**
   * Two running clusters would sign as the same bank. Only a follower can show that the old one
   * runs.
   */
  private void requireStoppedCluster() throws IOException {
    Optional<List<Long>> indexes =
        backup.findIntactProgress().map(BackupDirectory.Progress::lastIndexes);
    if (backup.countLogs() == 0) {
      return;
    }
    try {
      Thread.sleep(GROWTH_INTERVAL.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while watching " + backup.path());
    }
    if (!backup.findIntactProgress().map(BackupDirectory.Progress::lastIndexes).equals(indexes)) {
      throw new IllegalStateException(
          backup.path()
              + " is still growing, so the old cluster is running: stop it for good, or pass --rehearsal for a cluster that no phone can reach");
    }
  }

  /** Allows for everything that the old cluster did later, and returns the shard count. */
  private int prepareShards(
      ReplayedCluster cluster, BackupContent content, RestorePoint point, long nowMillis)
      throws IOException {
    ShardHistory history = new ShardHistory(offlineDirectory);
    int activeCount =
        Math.max(
            cluster.getActiveShardCount(),
            Math.max(history.readShardCount(), options.minShardCount()));
    boolean hasAmbiguousIds =
        !history.isComplete(cluster.getLedger(0).getSerialFloor())
            || cluster.getLedger(0).hasAmbiguousWalletIds(activeCount, nowMillis);
    if (hasAmbiguousIds) {
      LOGGER.warn(
          "A 'topology add-shards' did not finish, or ran in a recovery period, so the ids of some lost wallets are unknown: during this recovery period, registrations need former_wallet");
    }
    int shardCount = Math.max(content.shardCount(), activeCount);
    cluster.addShards(shardCount);
    history.forEachWalletId(
        wallet ->
            cluster.getLedger(RestoredLedger.getDirectoryShard(wallet)).reserveWalletId(wallet));
    history.forEachExcludedId(
        wallet ->
            cluster.getLedger(RestoredLedger.getDirectoryShard(wallet)).excludeWalletId(wallet));
    int homeShardCount =
        Math.max(cluster.getLedger(0).getHomeShardCount(activeCount), options.minShardCount());
    List<String> consumers = cluster.getLedger(0).listFeedConsumers();
    for (int shard = 0; shard < shardCount; shard++) {
      RestoredLedger ledger = cluster.getLedger(shard);
      ledger.setHomeShardCount(homeShardCount);
      ledger.setAmbiguousWalletIds(hasAmbiguousIds);
      ledger.addFeedConsumers(consumers);
      ledger.setRestorePoint(shardCount, point);
    }
    // These name the old cluster's processes. Without them, the new cluster uses its version 0.
    cluster.getLedger(0).deleteDocument(Topology.DOCUMENT_NAME);
    cluster.getLedger(0).deleteDocument(KeyRingDocument.NAME);
    return shardCount;
  }

  /**
   * Continues above every lost version, so that gateways can tell a new update from a repeated one.
   */
  private static void renumberPolicy(
      ReplayedCluster cluster, int shardCount, KeyRing ring, RestorePoint point) {
    DocumentType<StoredPolicy> type =
        DocumentType.ofJson(DocumentType.OPAQUE_POLICY.name(), StoredPolicy.class);
    RestoredLedger ledger = cluster.getLedger(0);
    long savedVersion = ledger.getDocumentVersion(type.name());
    long newVersion = Math.max(point.getRestoredAtMillis(), savedVersion + 1);
    boolean hasHeldMoney =
        IntStream.range(0, shardCount).anyMatch(shard -> cluster.getLedger(shard).hasDeposits());
    StoredPolicy restored =
        ledger
            .findDocument(type.name())
            .map(type.decoder())
            .orElseGet(() -> StoredPolicy.createInitial(ring.requiresTicketSupport()))
            .applyRestore(savedVersion, newVersion, hasHeldMoney);
    ledger.replaceDocument(type.name(), newVersion, type.encoder().apply(restored));
  }

  private void installReplicas(ReplayedCluster cluster, ClusterDirectory directory)
      throws IOException {
    for (Topology.Shard shard : directory.readTopology().shards()) {
      Path files = cluster.saveSnapshot(shard.id());
      for (int nodeId : shard.replicas()) {
        Path nodeDirectory = directory.getServerDirectory(ServerId.ofNode(nodeId));
        installer.restoreReplica(
            nodeDirectory, nodeDirectory.resolve(FileNames.DATA_DIRECTORY), shard.id(), files);
      }
    }
  }

  /** The nodes copy the deferred segments from there while they settle. */
  private static void installArchiveSource(BaseBackup base, ClusterDirectory directory)
      throws IOException {
    if (base.manifest().shards().stream()
        .flatMap(shard -> shard.files().stream())
        .noneMatch(ReplayedShard::isDeferred)) {
      return;
    }
    for (Topology.Node node : directory.readTopology().nodes()) {
      DurableFiles.write(
          directory
              .getServerDirectory(ServerId.ofNode(node.id()))
              .resolve(FileNames.DATA_DIRECTORY)
              .resolve(FileNames.ARCHIVE_SOURCE),
          (base.directory().toAbsolutePath().normalize() + "\n").getBytes(StandardCharsets.UTF_8));
    }
  }

  /** The new gateways replay these {@code pending} payments like any other node's copies. */
  private void installPacketCopies(ClusterDirectory directory) throws IOException {
    List<Topology.Node> nodes = directory.readTopology().nodes();
    PacketCopyExport saved = new PacketCopyExport(backup.getPacketCopyDirectory());
    int fileCount = 0;
    for (PacketCopyListing.Entry entry : saved.listFiles().files()) {
      ServerId node = ServerId.ofNode(nodes.get(fileCount++ % nodes.size()).id());
      Path copyDirectory =
          directory
              .getServerDirectory(node)
              .resolve(FileNames.DATA_DIRECTORY)
              .resolve(FileNames.PACKET_COPY_DIRECTORY);
      DurableFiles.createDirectories(copyDirectory);
      PacketCopyFile file = PacketCopyFile.readFrom(saved.directory().resolve(entry.name()));
      if (!file.isIntact() || !file.hasIntactRecords()) {
        LOGGER.warn(
            "{} is damaged: some pending payments settle only from an old spool or a phone",
            saved.directory().resolve(entry.name()));
      }
      DurableFiles.write(copyDirectory.resolve(entry.name()), file.content());
    }
  }
}
