package org.offpay.consensus.replica;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.offpay.consensus.Membership;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.network.MessageType;
import org.offpay.consensus.recovery.StateQuery;

/**
 * Finds out that a replica outside the desired membership has left the group, and may delete its
 * files. Its own log cannot tell, because the leader stops replicating to it. Confined to the
 * periodic checks.
 */
final class RemovalDetector {
  private final GroupChannel channel;
  private final DeletionCondition condition = new DeletionCondition();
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
                      responses.entrySet().stream()
                          .filter(
                              entry -> entry.getValue().report().provesRemoval(nodeId, localTail))
                          .map(Map.Entry::getKey)
                          .toList())
              .thenCompose(
                  currentIds ->
                      currentIds.isEmpty()
                          ? CompletableFuture.completedFuture(false)
                          : confirmFiles(desired.nodeIds(), currentIds));
    }
    return query.getNow(false);
  }

  private CompletableFuture<Boolean> confirmFiles(
      List<Integer> memberIds, List<Integer> currentIds) {
    Map<Integer, Long> missingBytesByNodeId = new ConcurrentHashMap<>();
    CompletableFuture<?>[] calls =
        memberIds.stream()
            .map(
                nodeId ->
                    channel
                        .sendRequest(
                            nodeId,
                            MessageType.COUNT_MISSING_BYTES,
                            output -> {},
                            StateQuery.TIMEOUT_MILLIS)
                        .thenAccept(body -> missingBytesByNodeId.put(nodeId, body.getLong())))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls)
        .handle(
            (unused, error) ->
                condition.evaluateRound(
                    memberIds, currentIds, missingBytesByNodeId, System.nanoTime()));
  }
}
