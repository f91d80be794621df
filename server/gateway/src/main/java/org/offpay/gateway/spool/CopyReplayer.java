package org.offpay.gateway.spool;

import io.micrometer.core.instrument.Gauge;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Topology;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.PacketCopyCall.CopyFile;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Scheduler;
import org.offpay.transport.Service;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the copies that any gateway has stored on the nodes, as the spool replays its own files.
 * Confined to the client's scheduler.
 */
public final class CopyReplayer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(CopyReplayer.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long TIMEOUT_MILLIS = 5_000;

  /** A check reports a node that has not answered for this long. */
  private static final long SILENT_NODE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A failed gateway's backlog needs as large a share of the workers as this gateway's own. */
  private static final int MAX_BACKLOG_REPLAYS = PartitionSpool.MAX_REPLAYING_FILES;

  private static final int NO_NODE = -1;

  private final ShardClient client;
  private final Scheduler scheduler;
  private final Spool spool;
  private final Supplier<CompletableFuture<?>> topologyRefresher;

  /** The running calls of {@link #replayFiles} for each node that has any. */
  private final Map<Integer, Integer> replayCountsByNodeId = new HashMap<>();

  /** The partitions that each node has listed in all of its answers. */
  private final Map<Integer, Set<Integer>> initialPartitionsByNodeId = new HashMap<>();

  /** The same for files of {@link Partition#UNOPENED}, which a busy gateway adds continuously. */
  private final Map<Integer, Set<Long>> initialBacklogFileIdsByNodeId = new HashMap<>();

  private final Map<Integer, Long> answerNanosByNodeId = new HashMap<>();

  /**
   * Whether the nodes may hold copies of packets for which no gateway's spool holds expiry. That is
   * so at every start, because a gateway cannot tell its disk from an earlier image. The check has
   * no timeout, because a silent node may hold the only copies.
   */
  private boolean isCheckingCopies = true;

  /** The topology at the start may lack nodes that hold copies. Null until the first poll. */
  private @Nullable CompletableFuture<?> topologyRefresh;

  private long knownDamageCount;
  private Topology knownTopology;

  private long pollCount;
  private volatile int awaitedNodeId = NO_NODE;
  private volatile Function<List<CopiedPacket>, CompletableFuture<Boolean>> replayer =
      copies -> CompletableFuture.completedFuture(false);
  private volatile boolean isClosed;

  /**
   * {@code topologyRefresher} completes once shard 0 has confirmed the topology of {@code client}.
   */
  public CopyReplayer(
      int gatewayId,
      ShardClient client,
      Spool spool,
      Supplier<CompletableFuture<?>> topologyRefresher) {
    this.topologyRefresher = topologyRefresher;
    this.client = client;
    this.spool = spool;
    scheduler = client.getScheduler();
    Topology topology = client.getTopology();
    knownTopology = topology;
    Gauge.builder("offpay.gateway.awaits.node", () -> awaitedNodeId == NO_NODE ? 0 : 1)
        .description("1 while the packet copies of a silent node hold expiry")
        .register(spool.registry);
    Gauge.builder("offpay.gateway.awaited.node.id", () -> Math.max(0, awaitedNodeId))
        .description("That node")
        .register(spool.registry);
    pollCount =
        (long) gatewayId * topology.nodes().size() / Math.max(1, topology.gateways().size());
  }

  /**
   * Call it after {@link Spool#startReplay}. {@code replayer} returns whether no copy is needed any
   * longer.
   */
  public void startPolling(Function<List<CopiedPacket>, CompletableFuture<Boolean>> replayer) {
    this.replayer = replayer;
    scheduler.execute(this::pollNodes);
  }

  /** See {@link RemoteCopies#holdsExpiry}. */
  public boolean holdsExpiry(int shard) {
    detectRemovedGateways();
    long damageCount = spool.damagedFileCount.get();
    if (damageCount != knownDamageCount) {
      knownDamageCount = damageCount;
      startCheck();
    }
    List<Integer> partitions = List.of(shard, Partition.UNCONFIRMED.id(), Partition.UNOPENED.id());
    return isCheckingCopies
        && (awaitsNode()
            || initialPartitionsByNodeId.values().stream()
                .flatMap(Set::stream)
                .anyMatch(partitions::contains));
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** A removed gateway no longer holds expiry for its copies, so every other one checks them. */
  private void detectRemovedGateways() {
    Topology topology = client.getTopology();
    Topology previous = knownTopology;
    // The next comparison is then by identity.
    knownTopology = topology;
    if (topology.equals(previous)) {
      return;
    }
    if (countRemovedGateways(topology) != countRemovedGateways(previous)
        || !listGatewayIds(topology).containsAll(listGatewayIds(previous))) {
      startCheck();
    }
  }

  private void startCheck() {
    isCheckingCopies = true;
    initialPartitionsByNodeId.clear();
    initialBacklogFileIdsByNodeId.clear();
  }

  private void checkSilentNodes(List<Integer> nodeIds) {
    long nowNanos = scheduler.getNowNanos();
    int silentNodeId = NO_NODE;
    for (int nodeId : nodeIds) {
      Set<Integer> partitions = initialPartitionsByNodeId.get(nodeId);
      long lastHeardNanos = answerNanosByNodeId.computeIfAbsent(nodeId, unused -> nowNanos);
      if (!Set.of().equals(partitions) && nowNanos - lastHeardNanos >= SILENT_NODE_TIMEOUT_NANOS) {
        silentNodeId = nodeId;
      }
    }
    if (silentNodeId != NO_NODE && silentNodeId != awaitedNodeId) {
      logger.warn(
          "Expiry waits for packet copies on node-{}; start or remove that node", silentNodeId);
    }
    awaitedNodeId = silentNodeId;
  }

  private boolean awaitsNode() {
    return topologyRefresh == null
        || !topologyRefresh.isDone()
        || topologyRefresh.isCompletedExceptionally()
        || !client.getTopology().nodes().stream()
            .allMatch(node -> initialPartitionsByNodeId.containsKey(node.id()));
  }

  private void pollNodes() {
    if (isClosed) {
      return;
    }
    if (topologyRefresh == null || topologyRefresh.isCompletedExceptionally()) {
      topologyRefresh = topologyRefresher.get();
    }
    List<Integer> nodeIds = client.getTopology().nodes().stream().map(Topology.Node::id).toList();
    pollNode(nodeIds.get((int) (pollCount++ % nodeIds.size())));
    if (isCheckingCopies) {
      initialPartitionsByNodeId.keySet().retainAll(nodeIds);
      checkSilentNodes(nodeIds);
      nodeIds.stream()
          .filter(nodeId -> !Set.of().equals(initialPartitionsByNodeId.get(nodeId)))
          .forEach(this::pollNode);
      if (!awaitsNode() && initialPartitionsByNodeId.values().stream().allMatch(Set::isEmpty)) {
        isCheckingCopies = false;
      }
    }
    scheduler.scheduleTask(this::pollNodes, POLL_INTERVAL_NANOS);
  }

  private void pollNode(int nodeId) {
    if (!replayCountsByNodeId.containsKey(nodeId)) {
      replayFiles(nodeId, null);
    }
  }

  /** Replays one file after another, until the node has none or one remains undecided. */
  private void replayFiles(int nodeId, @Nullable Long decidedFileId) {
    ByteBudget.Lease lease = isClosed ? null : spool.budget.tryReserve(WorkClass.REPLAY, 0);
    if (lease == null) {
      return;
    }
    replayCountsByNodeId.merge(nodeId, 1, Integer::sum);
    List<Integer> unavailable =
        IntStream.range(Partition.UNCONFIRMED.id(), client.getTopology().shards().size())
            .filter(id -> !spool.availability.test(new Partition(id)))
            .boxed()
            .toList();
    var call = new PacketCopyCall(null, decidedFileId, new PacketCopyCall.Fetch(unavailable));
    client
        .callNode(nodeId, Service.PACKET_COPIES, Cbor.encode(call), TIMEOUT_MILLIS)
        .thenComposeAsync(
            response ->
                handleResult(nodeId, Cbor.decode(response, PacketCopyCall.Result.class), lease),
            scheduler)
        .whenCompleteAsync(
            (fileId, error) -> {
              lease.release();
              replayCountsByNodeId.computeIfPresent(
                  nodeId, (id, count) -> count == 1 ? null : count - 1);
              if (fileId != null) {
                replayFiles(nodeId, fileId);
              }
            },
            scheduler);
  }

  /** Completes with the id of the result's file once all of its packets are decided, or null. */
  private CompletableFuture<@Nullable Long> handleResult(
      int nodeId, PacketCopyCall.Result result, ByteBudget.Lease lease) {
    answerNanosByNodeId.put(nodeId, scheduler.getNowNanos());
    recordListing(nodeId, result);
    CopyFile file = result.file();
    if (file == null) {
      return CompletableFuture.completedFuture(null);
    }
    lease.forceResize(file.records().length);
    SpoolCodec.Content content = SpoolCodec.decodeRecords(file.records());
    if (content.isDamaged()) {
      logger.warn(
          "Copy file {} of node-{} is damaged; replaying its {} readable packets",
          file.id(),
          nodeId,
          content.packets().size());
    }
    List<CopiedPacket> packets = content.packets().stream().map(CopiedPacket::decode).toList();
    CompletableFuture<Boolean> replay =
        file.partition() == Partition.UNOPENED.id()
            ? adoptBacklog(nodeId, packets, file.records().length)
            : replayer.apply(packets);
    return replay.<@Nullable Long>thenApply(isFinished -> isFinished ? file.id() : null);
  }

  /** Replays them like a recovered spool file, which moves those of an unavailable shard away. */
  private CompletableFuture<Boolean> adoptBacklog(
      int nodeId, List<CopiedPacket> packets, int byteCount) {
    if (replayCountsByNodeId.getOrDefault(nodeId, 0) < MAX_BACKLOG_REPLAYS) {
      replayFiles(nodeId, null);
    }
    spool.adoptedBytes.addAndGet(byteCount);
    long receivedAtNanos = scheduler.getNowNanos() - Spool.UNKNOWN_AGE_NANOS;
    return spool
        .replaySegment(Partition.UNOPENED, new SpoolFile.Segment(packets, receivedAtNanos))
        .whenComplete((remaining, error) -> spool.adoptedBytes.addAndGet(-byteCount))
        .thenApply(List::isEmpty);
  }

  private void recordListing(int nodeId, PacketCopyCall.Result result) {
    Set<Integer> partitions =
        initialPartitionsByNodeId.computeIfAbsent(
            nodeId, unused -> new HashSet<>(result.partitions()));
    partitions.retainAll(result.partitions());
    Set<Long> backlogFileIds =
        initialBacklogFileIdsByNodeId.computeIfAbsent(
            nodeId, unused -> new HashSet<>(result.backlogFileIds()));
    backlogFileIds.retainAll(new HashSet<>(result.backlogFileIds()));
    if (backlogFileIds.isEmpty()) {
      partitions.remove(Partition.UNOPENED.id());
    }
  }

  private static List<Integer> listGatewayIds(Topology topology) {
    return topology.gateways().stream().map(Topology.Gateway::id).toList();
  }

  /** Includes those whose whole membership this gateway has missed. */
  private static int countRemovedGateways(Topology topology) {
    return topology.findNextGatewayId() - topology.gateways().size();
  }
}
