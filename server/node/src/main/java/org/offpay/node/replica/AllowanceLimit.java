package org.offpay.node.replica;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.offpay.ledger.TableMemory;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.Reply;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Service;
import org.offpay.transport.ServiceHandler;

/**
 * Stops a leader from proposing new allowances while a member of its shard has no memory for them.
 * The decision precedes the log, so replicas of different sizes apply the same entries, and it is
 * never stored. Thread-safe.
 *
 * <p>A member that is down must still replay the log later. So its last report stays in force, less
 * what this node has grown since. A member that has never reported sets no limit: a leader must not
 * depend on a minority.
 */
public final class AllowanceLimit {
  public static final long POLL_INTERVAL_MILLIS = 1_000;

  private final TableMemory memory;
  private final LongAdder refusalCount = new LongAdder();

  /** For each other node, this node's used bytes at which that one is full. */
  private final Map<Integer, Long> limitsByNode = new ConcurrentHashMap<>();

  AllowanceLimit(TableMemory memory) {
    this.memory = memory;
  }

  /** Returns the handler of {@link Service#FREE_MEMORY}. */
  public ServiceHandler createService() {
    return (caller, request) ->
        CompletableFuture.completedFuture(
            ByteBuffer.allocate(Long.BYTES).putLong(memory.getFreeBytes()).array());
  }

  /** Asks the nodes that share a shard with this one for their free memory. Does not block. */
  public void pollMembers(int localNodeId, ShardClient client) {
    client.getTopology().getShardsOn(localNodeId).stream()
        .flatMap(shard -> shard.replicas().stream())
        .filter(nodeId -> nodeId != localNodeId)
        .distinct()
        .forEach(
            nodeId ->
                client
                    .callNode(nodeId, Service.FREE_MEMORY, new byte[0], POLL_INTERVAL_MILLIS)
                    .thenAccept(reply -> recordReport(nodeId, ByteBuffer.wrap(reply).getLong())));
  }

  public void registerMetrics(MeterRegistry registry) {
    FunctionCounter.builder("offpay.node.allowance.refusals", refusalCount, LongAdder::sum)
        .description("Allowances refused because a member of their shard has no memory for them")
        .register(registry);
  }

  void recordReport(int nodeId, long freeBytes) {
    limitsByNode.put(nodeId, memory.getUsedBytes() + freeBytes);
  }

  /** Names a node that is full: this one, or one of {@code memberIds}. */
  Optional<String> findFullNode(List<Integer> memberIds) {
    if (memory.getFreeBytes() <= 0) {
      return Optional.of("its leader");
    }
    for (Integer nodeId : memberIds) {
      if (memory.getUsedBytes() >= limitsByNode.getOrDefault(nodeId, Long.MAX_VALUE)) {
        return Optional.of("node " + nodeId);
      }
    }
    return Optional.empty();
  }

  Reply refuseAllowance(int shard, String fullNode) {
    refusalCount.increment();
    return new Reply.Refusal(
        RefusalCode.CAPACITY_EXCEEDED,
        "shard %d issues no new allowances, because %s has no memory for more; retry later"
            .formatted(shard, fullNode));
  }
}
