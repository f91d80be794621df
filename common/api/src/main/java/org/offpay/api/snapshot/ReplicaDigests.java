package org.offpay.api.snapshot;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Each replica's hash of a snapshot. The replicas of one shard must agree. */
public record ReplicaDigests(List<ReplicaDigest> replicas) {
  /** One replica's digest, or the error that kept it from answering. */
  public record ReplicaDigest(
      int shard, int node, @Nullable String digest, @Nullable String error) {}
}
