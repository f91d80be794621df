package org.offpay.node;

import java.util.List;
import java.util.Optional;
import org.offpay.ledgerclient.shard.ReplicaStatus;

/** Decides whether a node is ready, so that an operator may stop or replace the next one. */
final class Readiness {
  private Readiness() {}

  /**
   * Returns why the node is not ready.
   *
   * @param placedShards the shards that its topology places on it
   * @param isTopologyKnown false until a node has confirmed that topology to this process. Before
   *     that, it may be from an old disk image, which lacks replicas.
   */
  static Optional<String> findProblem(
      List<ReplicaStatus> statuses, List<Integer> placedShards, boolean isTopologyKnown) {
    for (int shard : placedShards) {
      if (statuses.stream().noneMatch(status -> status.shard() == shard)) {
        return Optional.of("the replica of shard %d has not started".formatted(shard));
      }
    }
    return statuses.stream()
        .filter(status -> !status.caughtUp() || status.missingBytes() > 0)
        .map(
            status ->
                "the replica of shard %d is %s and %s. %s"
                    .formatted(
                        status.shard(),
                        status.role(),
                        status.caughtUp() ? "is incomplete" : "has not caught up",
                        status.detail())
                    .strip())
        .findFirst()
        .or(
            () ->
                isTopologyKnown
                    ? Optional.empty()
                    : Optional.of("no node has told it yet which replicas it has"));
  }
}
