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
 * Finds out that a replica outside the desired membership has left the group. Its own log cannot
 * tell, because the leader stops replicating to it. It counts as removed only once no member is
 * known to lack a shared file, for which it may be one of few sources. Confined to the periodic
 * checks.
 */
final class RemovalDetector {
  private final GroupChannel channel;
  private final Map<Integer, Long> missingBytesByNodeId = new ConcurrentHashMap<>();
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
                          .anyMatch(report -> report.provesRemoval(nodeId, localTail)))
              .thenCompose(
                  isRemoved ->
                      isRemoved
                          ? confirmFiles(desired.nodeIds())
                          : CompletableFuture.completedFuture(false));
    }
    return query.getNow(false);
  }

  /** A member that does not answer counts with its last answer. One of 0.7.0 never answers. */
  private CompletableFuture<Boolean> confirmFiles(List<Integer> nodeIds) {
    CompletableFuture<?>[] calls =
        nodeIds.stream()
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
                nodeIds.stream()
                    .allMatch(nodeId -> missingBytesByNodeId.getOrDefault(nodeId, 0L) == 0));
  }
}
