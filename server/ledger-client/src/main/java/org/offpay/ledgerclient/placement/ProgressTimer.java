package org.offpay.ledgerclient.placement;

import java.time.Duration;
import java.util.Collection;
import org.offpay.ledgerclient.shard.ReplicaStatus;

/**
 * Measures for how long replicas that are catching up have made no progress. Only a new maximum
 * counts as progress, so a download or a replay that keeps restarting times out too.
 */
public final class ProgressTimer {
  /** Covers the steps that show no progress, such as the verification of a large snapshot. */
  public static final Duration STALL_TIMEOUT = Duration.ofMinutes(30);

  private long maxAppliedIndex;
  private long maxDiskBytes;
  private long minMissingBytes = Long.MAX_VALUE;
  private long stalledMillis;
  private long blockedMillis;

  /**
   * Samples the replicas of {@code shard} on {@code nodeIds}.
   *
   * @param isBlocked whether progress was impossible, as with a node that is down
   * @param elapsedMillis since the previous sample
   */
  public void addSample(
      ShardStatus shard,
      Collection<Integer> nodeIds,
      ClusterLoad load,
      boolean isBlocked,
      long elapsedMillis) {
    long appliedIndex = 0;
    long diskBytes = 0;
    long missingBytes = 0;
    for (int nodeId : nodeIds) {
      ReplicaStatus replica = shard.replicas().get(nodeId);
      if (replica != null && replica.caughtUp()) {
        // Its index and size grow with the shard, whether or not it fetches the archive.
        missingBytes += replica.missingBytes();
      } else if (replica != null && !isBlocked) {
        appliedIndex += replica.appliedIndex();
        diskBytes += load.getDiskBytes(nodeId, replica.shard());
      }
    }
    boolean hasFetched = missingBytes > 0 && missingBytes < minMissingBytes;
    if (hasFetched || appliedIndex > maxAppliedIndex || diskBytes > maxDiskBytes) {
      minMissingBytes = hasFetched ? missingBytes : minMissingBytes;
      maxAppliedIndex = Math.max(maxAppliedIndex, appliedIndex);
      maxDiskBytes = Math.max(maxDiskBytes, diskBytes);
      stalledMillis = 0;
      blockedMillis = 0;
    } else {
      stalledMillis += elapsedMillis;
      blockedMillis += isBlocked ? elapsedMillis : 0;
    }
  }

  /** Returns whether the blocked samples since the last progress add up to {@code timeout}. */
  public boolean isBlockedFor(Duration timeout) {
    return blockedMillis >= timeout.toMillis();
  }

  /** A blocked period does not count, because its timeout may be longer. */
  public boolean isStalled() {
    return stalledMillis - blockedMillis >= STALL_TIMEOUT.toMillis();
  }
}
