package org.offpay.consensus.replica;

import java.util.concurrent.CompletableFuture;
import org.offpay.consensus.Membership;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.recovery.StateQuery;

/**
 * Finds out that a replica outside the desired membership has left the group. Its own log cannot
 * tell, because the leader stops replicating to it. Confined to the periodic checks.
 */
final class RemovalDetector {
  private final GroupChannel channel;
  private CompletableFuture<Boolean> query = CompletableFuture.completedFuture(false);

  RemovalDetector(GroupChannel channel) {
    this.channel = channel;
  }

  /** Returns the result of the previous query and starts the next one. Does not block. */
  boolean pollRemoval(Membership desired, EntryId localTail) {
    int nodeId = channel.getNodeId();
    if (desired.nodeIds().contains(nodeId)) {
      query = CompletableFuture.completedFuture(false);
    } else if (!query.getNow(true)) {
      query =
          StateQuery.createProbe()
              .collectResponses(channel, desired.nodeIds(), StateQuery.TIMEOUT_MILLIS)
              .thenApply(
                  responses ->
                      responses.values().stream()
                          .map(StateQuery.Response::report)
                          .anyMatch(report -> report.provesRemoval(nodeId, localTail)));
    }
    return query.getNow(false);
  }
}
