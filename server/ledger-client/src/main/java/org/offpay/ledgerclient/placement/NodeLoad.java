package org.offpay.ledgerclient.placement;

import java.util.List;
import java.util.Optional;

/**
 * What a node has, and what its replicas use.
 *
 * @param freeDiskBytes on the volume of its data directory
 * @param allowanceLimitBytes its memory for live allowances
 * @param maxReplicaCount the most replicas that its heap can run
 * @param busyCoreCount the cores that its process has used in the last seconds
 */
public record NodeLoad(
    int nodeId,
    long freeDiskBytes,
    long totalDiskBytes,
    long allowanceLimitBytes,
    int maxReplicaCount,
    int coreCount,
    double busyCoreCount,
    List<ReplicaLoad> replicas) {

  /**
   * One replica.
   *
   * @param diskBytes all its files, also those of an unfinished download
   * @param paymentsPerSecond averaged over about an hour
   */
  public record ReplicaLoad(
      int shard, long diskBytes, long liveAllowanceCount, double paymentsPerSecond) {}

  public Optional<ReplicaLoad> findReplica(int shard) {
    return replicas.stream().filter(replica -> replica.shard() == shard).findFirst();
  }
}
