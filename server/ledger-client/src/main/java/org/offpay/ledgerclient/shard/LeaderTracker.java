package org.offpay.ledgerclient.shard;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.offpay.cluster.config.Topology;

/** Chooses the node to which a shard's calls go. Confined to the client's event loop. */
final class LeaderTracker {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A candidate names itself. One that has not won after this many retries may be cut off. */
  private static final int MAX_SELF_HINT_COUNT = 10;

  private List<Integer> replicas;
  private int targetId;
  private int nextReplicaIndex;
  private int failureCount;
  private int selfHintCount;
  private long backoffEndNanos;

  /** Incremented with each new attempt, so that many calls that fail together count once. */
  private long generation;

  LeaderTracker(Topology.Shard shard, long nowNanos) {
    backoffEndNanos = nowNanos;
    replicas = shard.replicas();
    targetId = shard.preferredLeader();
  }

  int getTargetId() {
    return targetId;
  }

  long getGeneration() {
    return generation;
  }

  List<Integer> getReplicas() {
    return replicas;
  }

  void setReplicas(List<Integer> newReplicas) {
    replicas = newReplicas;
  }

  /**
   * Returns 0 until every replica could have been tried once: after that an election is running.
   */
  long getRetryDelayNanos() {
    return failureCount < replicas.size() && selfHintCount == 0 ? 0 : RETRY_DELAY_NANOS;
  }

  void startBackoff(long endNanos) {
    backoffEndNanos = endNanos;
  }

  /** Returns how long calls still wait after a failure. */
  long getBackoffNanos(long nowNanos) {
    return Math.max(0, backoffEndNanos - nowNanos);
  }

  void recordSuccess() {
    failureCount = 0;
    selfHintCount = 0;
  }

  /** Moves on from the target of {@code failedGeneration}, to the hinted leader if there is one. */
  void recordFailure(long failedGeneration, int hintedLeaderId) {
    if (failedGeneration != generation) {
      return;
    }
    failureCount = Math.min(failureCount + 1, replicas.size());
    if (hintedLeaderId == targetId && selfHintCount < MAX_SELF_HINT_COUNT) {
      selfHintCount++;
      generation++;
      return;
    }
    boolean isHintUsable =
        hintedLeaderId != NotLeaderException.UNKNOWN_LEADER && hintedLeaderId != targetId;
    setTarget(isHintUsable ? hintedLeaderId : selectNextReplica());
  }

  void setTarget(int nodeId) {
    targetId = nodeId;
    selfHintCount = 0;
    generation++;
  }

  /** The rotation ignores hints, so a stale hint cannot keep a replica from being tried. */
  private int selectNextReplica() {
    int candidate;
    do {
      nextReplicaIndex = (nextReplicaIndex + 1) % replicas.size();
      candidate = replicas.get(nextReplicaIndex);
    } while (candidate == targetId && replicas.size() > 1);
    return candidate;
  }
}
