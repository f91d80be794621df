package org.offpay.admin.backup.follow;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.admin.backup.BackupDirectory.Progress;
import org.offpay.admin.backup.BaseBackup;
import org.offpay.admin.backup.follow.ShardFollower.CaughtUp;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.cluster.config.Topology;
import org.offpay.io.DirectoryLock;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.transport.Futures;

/**
 * Keeps a {@link BackupDirectory} current. It outlasts any outage of the cluster, and downloads a
 * new base if the nodes have compacted entries that it lacks. A failure of its own log ends it.
 */
public final class BackupFollower implements AutoCloseable {
  private static final long PROGRESS_INTERVAL_MILLIS = 250;
  private static final long COPY_INTERVAL_MILLIS = 1_000;
  private static final double MAX_CURRENT_LAG_SECONDS = 30;
  private static final long BASE_RETRY_DELAY_MILLIS = 5_000;
  private static final long MAX_BASE_RETRY_DELAY_MILLIS = 600_000;

  /** Returns the milliseconds to wait before it is repeated. */
  private interface Step {
    long runStep() throws IOException;
  }

  private final ClusterAdmin admin;
  private final BackupDirectory directory;
  private final BaseSchedule schedule;
  private final Consumer<String> reporter;
  private final DirectoryLock lock;
  private final SavedPacketCopies packetCopies;
  private final Set<Integer> followedNodeIds = new HashSet<>();
  private final List<ShardFollower> shards = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final CountDownLatch stopRequest = new CountDownLatch(1);
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private volatile Progress progress;
  private volatile long caughtUpAtNanos = System.nanoTime();
  private volatile boolean hasCaughtUp;
  private volatile @Nullable BaseBackup latestBase;
  private boolean isDeletionDue;
  private long baseRetryDelayMillis = BASE_RETRY_DELAY_MILLIS;

  /** Locks {@code directory}, which is new or was written by a follower of the same cluster. */
  public BackupFollower(
      ClusterAdmin admin,
      BackupDirectory directory,
      BaseSchedule schedule,
      Consumer<String> reporter)
      throws IOException {
    this.admin = admin;
    this.directory = directory;
    this.schedule = schedule;
    this.reporter = reporter;
    progress = loadProgress(directory, admin.getDirectory().readConfig().clusterId());
    latestBase = directory.findLatestBase().orElse(null);
    lock =
        DirectoryLock.acquire(
            directory.path(), "another follower is writing to " + directory.path());
    directory.prepareForFollower();
    packetCopies = new SavedPacketCopies(directory.getPacketCopyDirectory(), System::nanoTime);
  }

  public void start() {
    repeatStep(this::recordProgress);
    repeatStep(this::addBaseIfDue);
    repeatStep(this::followPacketCopies);
  }

  /**
   * Returns the age of the oldest receipt that a restore could lose. The wall clock can only
   * increase it, and only until this process has caught up once.
   */
  public double getLagSeconds() {
    long savedUntilMillis = progress.savedUntilMillis();
    if (savedUntilMillis == 0 || findLatestBase() == null) {
      return Double.POSITIVE_INFINITY;
    }
    long wallLagMillis = hasCaughtUp ? 0 : System.currentTimeMillis() - savedUntilMillis;
    return Math.max(wallLagMillis / 1e3, (System.nanoTime() - caughtUpAtNanos) / 1e9);
  }

  /** Blocks for as long as the follower works, and throws what has stopped it. */
  public void waitForFailure() throws InterruptedException, ExecutionException {
    failure.get();
  }

  private static Progress loadProgress(BackupDirectory directory, String clusterId)
      throws IOException {
    Progress progress = directory.findProgress().orElse(null);
    if (progress == null) {
      ClusterProvisioner.requireEmpty(directory.path());
      progress = new Progress(clusterId, 0, List.of());
      directory.writeProgress(progress);
    }
    if (!progress.clusterId().equals(clusterId)) {
      throw new IllegalArgumentException(
          "%s is the backup of cluster %s, not of %s: use a new directory"
              .formatted(directory.path(), progress.clusterId(), clusterId));
    }
    return progress;
  }

  private long recordProgress() throws IOException {
    // Taken first: a shard that had settled a payment by then is in the topology read next.
    List<CaughtUp> caughtUp =
        shards.stream().flatMap(shard -> shard.findCaughtUp().stream()).toList();
    int shardCount;
    try {
      shardCount = admin.fetchTopology().shards().size();
    } catch (CompletionException e) {
      reporter.accept("Cannot read the topology: " + Futures.unwrapError(e).getMessage());
      shardCount = admin.getLedger().getTopology().shards().size();
      caughtUp = List.of();
    }
    followShards(shardCount);
    BaseBackup base = findLatestBase();
    long savedUntilMillis = progress.savedUntilMillis();
    boolean isCurrent = base != null && caughtUp.size() == shardCount && isContinued(base);
    if (isCurrent) {
      savedUntilMillis = caughtUp.stream().mapToLong(CaughtUp::shardTimeMillis).min().orElseThrow();
    } else if (base != null) {
      savedUntilMillis = Math.max(savedUntilMillis, base.manifest().startedAtMillis());
    }
    List<Long> lastIndexes = shards.stream().map(shard -> shard.getRange().lastIndex()).toList();
    Progress next = new Progress(progress.clusterId(), savedUntilMillis, lastIndexes);
    directory.writeProgress(next);
    progress = next;
    if (isCurrent) {
      caughtUpAtNanos = caughtUp.stream().mapToLong(CaughtUp::monotonicNanos).min().orElseThrow();
      hasCaughtUp = true;
    }
    return PROGRESS_INTERVAL_MILLIS;
  }

  /** An operator deletes a damaged base. */
  private @Nullable BaseBackup findLatestBase() {
    BaseBackup base = latestBase;
    return base != null && base.isPresent() ? base : null;
  }

  private void followShards(int shardCount) throws IOException {
    List<ShardFollower> added = new ArrayList<>();
    for (int shard = shards.size(); shard < shardCount; shard++) {
      added.add(
          new ShardFollower(admin.getLedger(), shard, directory.getLogDirectory(shard), reporter));
    }
    shards.addAll(added);
    added.forEach(shard -> repeatStep(shard::copyChunk));
  }

  private long followPacketCopies() throws IOException {
    for (int nodeId : listNodeIds()) {
      if (followedNodeIds.add(nodeId)) {
        repeatStep(() -> savePacketCopies(nodeId));
      }
    }
    packetCopies.deleteDecidedFiles(getLagSeconds() < MAX_CURRENT_LAG_SECONDS);
    return COPY_INTERVAL_MILLIS;
  }

  private long savePacketCopies(int nodeId) {
    NodeAdminClient node = new NodeAdminClient(admin.getLedger().getShardClient(), nodeId);
    try {
      if (listNodeIds().contains(nodeId)) {
        packetCopies.saveFiles(node.listPacketCopies().join(), node::readPacketCopy);
      }
    } catch (CompletionException e) {
      // The node is down, or runs a release that keeps no copies.
      return COPY_INTERVAL_MILLIS;
    } catch (IOException e) {
      reporter.accept("Cannot save the packet copies of node-" + nodeId + ": " + e);
      return BASE_RETRY_DELAY_MILLIS;
    }
    return COPY_INTERVAL_MILLIS;
  }

  private List<Integer> listNodeIds() {
    return admin.getLedger().getTopology().nodes().stream().map(Topology.Node::id).toList();
  }

  /** Returns whether every shard's log is gapless from {@code base} on. */
  private boolean isContinued(BaseBackup base) {
    BaseBackup.LogPosition position = requireNonNull(base.position());
    return IntStream.range(0, shards.size())
        .allMatch(
            shard -> shards.get(shard).getRange().firstIndex() <= position.getNextIndex(shard));
  }

  /** A base is cut only while every log is being saved, so that the logs continue it. */
  private long addBaseIfDue() {
    deleteOldBasesIfDue();
    BaseBackup base = findLatestBase();
    if (shards.isEmpty() || shards.stream().anyMatch(shard -> shard.findCaughtUp().isEmpty())) {
      return PROGRESS_INTERVAL_MILLIS;
    }
    if (base != null && !isContinued(base)) {
      reporter.accept(
          "The nodes have compacted entries that were not saved; downloading a new base.");
    } else if (base != null
        // The saved time is 0 until the first base has been recorded.
        && (progress.savedUntilMillis() == 0
            || Math.abs(progress.savedUntilMillis() - base.manifest().startedAtMillis())
                < schedule.interval().toMillis())) {
      return PROGRESS_INTERVAL_MILLIS;
    }
    try {
      BaseBackup added = directory.addBase(admin);
      latestBase = added;
      baseRetryDelayMillis = BASE_RETRY_DELAY_MILLIS;
      isDeletionDue = true;
      deleteOldBasesIfDue();
      reporter.accept("Saved " + added.directory());
      return PROGRESS_INTERVAL_MILLIS;
    } catch (IOException | RuntimeException e) {
      reporter.accept("Cannot save a base, and will try again: " + Futures.unwrapError(e));
      if (base == null || !isContinued(base)) {
        return BASE_RETRY_DELAY_MILLIS;
      }
      // Each attempt cuts a snapshot, and the log still saves every receipt.
      long delayMillis = baseRetryDelayMillis;
      baseRetryDelayMillis = Math.min(2 * delayMillis, MAX_BASE_RETRY_DELAY_MILLIS);
      return delayMillis;
    }
  }

  private void deleteOldBasesIfDue() {
    try {
      isDeletionDue = isDeletionDue && !directory.tryDeleteOldBases(schedule.keptCount());
    } catch (IOException | RuntimeException e) {
      isDeletionDue = false;
      reporter.accept("Cannot delete the old bases: " + e);
    }
  }

  private void repeatStep(Step step) {
    threads.execute(
        () -> {
          try {
            long delayMillis = 0;
            while (!stopRequest.await(delayMillis, TimeUnit.MILLISECONDS)) {
              delayMillis = step.runStep();
            }
          } catch (IOException | InterruptedException | RuntimeException | Error e) {
            failure.completeExceptionally(e);
          }
        });
  }

  /** Waits for the current steps, which may include the download of a base. */
  @Override
  public void close() throws IOException {
    stopRequest.countDown();
    threads.shutdown();
    try (lock) {
      threads.awaitTermination(Long.MAX_VALUE, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
