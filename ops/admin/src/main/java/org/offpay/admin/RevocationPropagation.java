package org.offpay.admin;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.offpay.cluster.config.Topology;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.document.DocumentWatcher;

/**
 * Confirms that a majority of every shard has a committed revocation. A gateway that can use any
 * shard then reaches a node that supplies it, even if no node that it reaches can read shard 0.
 */
final class RevocationPropagation {
  private static final Duration MAJORITY_TIMEOUT = Duration.ofSeconds(5);

  /** A node that cannot read shard 0 adopts another node's topology after 30 s. */
  private static final Duration ADOPTION_TIMEOUT = Duration.ofSeconds(35);

  private RevocationPropagation() {}

  /**
   * Waits for the nodes to adopt the current version of {@code document}.
   *
   * @throws IllegalStateException if those that have not confirmed it can run a shard
   */
  static void waitForNodes(LedgerClient ledger, DocumentWatcher<?> document) {
    long version = document.getCurrent().version();
    waitForNodes(
        ledger.getTopology(),
        () -> ledger.getDocuments().announceVersion(document, version).join(),
        MAJORITY_TIMEOUT);
  }

  static void waitForNodes(
      Topology topology, Supplier<Map<Integer, Boolean>> readAdoptions, Duration majorityTimeout) {
    Polling.pollValue(
        majorityTimeout, readAdoptions, adoptions -> findProblem(topology, adoptions).isEmpty());
    findProblem(
            topology,
            Polling.pollValue(
                ADOPTION_TIMEOUT, readAdoptions, adoptions -> !adoptions.containsValue(false)))
        .ifPresent(
            problem -> {
              throw new IllegalStateException(problem);
            });
  }

  private static Optional<String> findProblem(Topology topology, Map<Integer, Boolean> adoptions) {
    for (Topology.Shard shard : topology.shards().subList(0, topology.getActiveShardCount())) {
      List<ServerId> unconfirmed =
          shard.replicas().stream()
              .filter(nodeId -> !adoptions.getOrDefault(nodeId, false))
              .map(ServerId::ofNode)
              .toList();
      if (unconfirmed.size() > shard.replicas().size() / 2) {
        return Optional.of(
            "the revocation is stored, but may not be in force on shard %d, because %s did not confirm it: repeat this command once they run and reach shard 0"
                .formatted(shard.id(), unconfirmed));
      }
    }
    return Optional.empty();
  }
}
