package org.offpay.admin.backup.restore;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.admin.backup.BackupDirectory.Progress;
import org.offpay.admin.backup.BaseBackup;
import org.offpay.admin.backup.ShardTasks;
import org.offpay.admin.backup.log.SavedLogReader;
import org.offpay.api.history.Cursor;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.io.CorruptStorageException;
import org.offpay.ledger.CausalReplay;
import org.offpay.ledger.RestoredLedger;
import org.offpay.ledger.api.query.SnapshotSummary;
import org.offpay.ledger.api.query.SnapshotTotals;
import org.offpay.storage.engine.DatabaseEnvironment;

/**
 * Working copies of all shards of a backup, in a temporary directory that {@link #close} deletes.
 */
final class ReplayedCluster implements Closeable {
  /** Exceeds the interval between an idle shard's entries, plus the difference between clocks. */
  private static final long TIME_TOLERANCE_MILLIS = 5_000;

  private final BaseBackup base;
  private final ReplayDirectory workDirectory;
  private final DatabaseEnvironment environment;
  private final List<ReplayedShard> shards = new ArrayList<>();

  ReplayedCluster(BaseBackup base, Path parentDirectory) throws IOException {
    this.base = base;
    workDirectory = new ReplayDirectory(parentDirectory);
    environment = new DatabaseEnvironment();
  }

  /**
   * Replays the logs up to {@code untilMillis}. Fails unless the result balances, and reaches that
   * time or the one that the follower reported as saved.
   */
  BackupContent replayLogs(BackupDirectory backup, long untilMillis) throws IOException {
    // Read before the logs, to which a follower may be appending.
    Optional<Progress> recorded = backup.findIntactProgress();
    // Without it, the end of the log is unknown, so the log must reach untilMillis.
    boolean isEndUnknown = base.position() != null && recorded.isEmpty();
    Progress progress =
        recorded.orElse(new Progress("", isEndUnknown ? Long.MAX_VALUE : 0, List.of()));
    addShards(
        Math.max(
            base.manifest().shards().size(),
            Math.max(progress.lastIndexes().size(), backup.countLogs())));
    BaseBackup.LogPosition position = base.position();
    for (int shard = 0; position != null && shard < shards.size(); shard++) {
      shards
          .get(shard)
          .openLog(
              new SavedLogReader(
                  backup.getLogDirectory(shard),
                  position.getNextIndex(shard),
                  progress.getLastIndex(shard)));
    }
    long entryCount = applyEntries(untilMillis);
    requireIntactLogs(untilMillis);
    addShards(
        shards.stream()
            .mapToInt(shard -> shard.getLedger().getState().shardCount())
            .max()
            .orElseThrow());
    requireFoundingShardCount();
    requireMatchingTransfers();
    BackupContent content = summarizeContent(entryCount);
    long expectedMillis = Math.min(untilMillis, progress.savedUntilMillis());
    if (untilMillis > base.getTimeMillis()
        && content.restoredToMillis() < expectedMillis - TIME_TOLERANCE_MILLIS) {
      throw createShortReplayError(
          isEndUnknown
              ? "the file 'progress', which marks the end of the log, is damaged or missing"
              : "the log does not reach " + Instant.ofEpochMilli(expectedMillis));
    }
    return content;
  }

  /** Opens shards until there are {@code shardCount}. */
  void addShards(int shardCount) throws IOException {
    for (int shard = shards.size(); shard < shardCount; shard++) {
      shards.add(new ReplayedShard(environment, base, shard, getShardDirectory(shard)));
    }
  }

  RestoredLedger getLedger(int shard) {
    return new RestoredLedger(shards.get(shard).getLedger());
  }

  /** Returns the number of shards that took new wallets, which excludes those being added. */
  int getActiveShardCount() {
    return getLedger(0)
        .findDocument(Topology.DOCUMENT_NAME)
        .map(DocumentType.TOPOLOGY.decoder())
        .map(Topology::getActiveShardCount)
        .orElse(base.manifest().shards().size());
  }

  /** Decodes the key rings of all bases and of the replayed ledger. */
  List<KeyRing> decodeRings(BackupDirectory backup) throws IOException {
    List<KeyRing> rings = new ArrayList<>();
    for (BaseBackup saved : backup.listBases()) {
      rings.add(saved.decodeRing());
    }
    getLedger(0)
        .findDocument(KeyRingDocument.NAME)
        .map(KeyRingDocument.TYPE.decoder())
        .ifPresent(document -> rings.add(document.decodeRing()));
    return rings;
  }

  /** Returns a directory with the shard's files. */
  Path saveSnapshot(int shard) throws IOException {
    Path directory = getShardDirectory(shard).resolve("snapshot");
    shards.get(shard).saveSnapshot(directory);
    return directory;
  }

  private long applyEntries(long untilMillis) throws IOException {
    CausalReplay replay = new CausalReplay(shards.stream().map(ReplayedShard::getLedger).toList());
    long entryCount = 0;
    long roundEntryCount;
    do {
      roundEntryCount =
          runOnAllShards(shard -> shards.get(shard).applyEntries(replay, untilMillis)).stream()
              .mapToLong(Long::longValue)
              .sum();
      entryCount += roundEntryCount;
    } while (roundEntryCount > 0);
    OptionalInt deadlockedShard = replay.findDeadlockedShard();
    if (deadlockedShard.isPresent()) {
      throw createShortReplayError(
          "the next entry of shard "
              + deadlockedShard.getAsInt()
              + " has no cause in the other logs");
    }
    return entryCount;
  }

  private void requireIntactLogs(long untilMillis) throws IOException {
    for (int shard = 0; shard < shards.size(); shard++) {
      Optional<CorruptStorageException> damage = shards.get(shard).findDamage();
      if (damage.isPresent()
          && untilMillis > base.getTimeMillis()
          && untilMillis >= getRestoredToMillis(shard)) {
        IOException error = createShortReplayError("the log of shard " + shard + " is damaged");
        error.initCause(damage.get());
        throw error;
      }
    }
  }

  private void requireMatchingTransfers() throws IOException {
    Optional<String> mismatch =
        new CausalReplay(shards.stream().map(ReplayedShard::getLedger).toList())
            .findTransferMismatch();
    if (mismatch.isPresent()) {
      throw new IOException(
          "%s: a shard in %s has lost commits, so restore an earlier or a continuous backup"
              .formatted(mismatch.get(), base.directory()));
    }
  }

  private IOException createShortReplayError(String cause) {
    return new IOException(
        "%s: %s is usable only with --until %s"
            .formatted(
                cause,
                base.directory(),
                Instant.ofEpochMilli(Math.max(base.getTimeMillis(), getRestoredToMillis() - 1))));
  }

  private long getRestoredToMillis() {
    return IntStream.range(0, shards.size())
        .mapToLong(this::getRestoredToMillis)
        .min()
        .orElseThrow();
  }

  /** A shard that was added after the base decides nothing until shard 0 has learned of it. */
  private long getRestoredToMillis(int shard) {
    long timeMillis = shards.get(shard).getRestoredToMillis();
    if (shard >= base.manifest().shards().size()) {
      return Math.max(timeMillis, shards.get(0).getAnnouncementMillis(shard));
    }
    return timeMillis == 0 ? base.getTimeMillis() : timeMillis;
  }

  /** With a wrong count, references would resolve on other shards, and be registered twice. */
  private void requireFoundingShardCount() throws IOException {
    int count = base.manifest().foundingShardCount();
    if (!base.hasManifestChecksum()
        && (count < 1
            || count > base.manifest().shards().size()
            || !IntStream.range(0, shards.size())
                .allMatch(shard -> getLedger(shard).matchesFoundingShardCount(count)))) {
      throw new IOException(
          "the manifest of %s is damaged: its founding_shard_count %d contradicts the ledger"
              .formatted(base.directory(), count));
    }
  }

  private BackupContent summarizeContent(long entryCount) throws IOException {
    List<SnapshotSummary> summaries = runOnAllShards(shard -> getLedger(shard).computeSummary());
    SnapshotTotals totals = SnapshotTotals.combine(summaries);
    if (!totals.isBalanced() || (entryCount == 0 && !totals.equals(base.manifest().totals()))) {
      throw new IOException("the ledger in " + base.directory() + " does not add up: " + totals);
    }

    Cursor feedCursor = new Cursor(summaries.stream().map(SnapshotSummary::feedPosition).toList());
    return new BackupContent(getRestoredToMillis(), shards.size(), entryCount, feedCursor, totals);
  }

  private <T> List<T> runOnAllShards(ShardTasks.ShardTask<T> task) throws IOException {
    return ShardTasks.runAll(shards.size(), Runtime.getRuntime().availableProcessors(), task);
  }

  private Path getShardDirectory(int shard) {
    return workDirectory.getShardDirectory(shard);
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(shards.toArray(Closeable[]::new));
    environment.close();
    workDirectory.close();
  }
}
