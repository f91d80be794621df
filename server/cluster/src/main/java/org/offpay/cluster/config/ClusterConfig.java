package org.offpay.cluster.config;

import java.nio.file.Path;

/**
 * The operator's {@code cluster.json}. It holds no secrets: the operator's TLS credentials are in
 * the directory {@link FileNames#OPERATOR_DIRECTORY} beside it.
 *
 * @param clusterId random; a cluster restored from a backup has a new one
 * @param rootPublicKey the bank's root public key that phones pin, in hexadecimal
 * @param replicaCount the replicas that each shard has if there are enough nodes
 * @param topology the last topology that the operator's tools saw; shard 0 holds the current one
 */
public record ClusterConfig(
    String clusterId, String rootPublicKey, int replicaCount, Topology topology) {
  public ClusterConfig {
    checkReplicaCount(replicaCount);
  }

  public static void checkReplicaCount(int replicaCount) {
    if (replicaCount != 3 && replicaCount != 5) {
      throw new IllegalArgumentException("replica count must be 3 or 5, got " + replicaCount);
    }
  }

  public static ClusterConfig read(Path file) {
    return ConfigCodec.read(file, ClusterConfig.class);
  }
}
