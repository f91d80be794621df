package org.offpay.gateway.spool;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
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

  /** A failed gateway's backlog needs as large a share of the workers as this gateway's own. */
  private static final int MAX_BACKLOG_REPLAYS = PartitionSpool.MAX_REPLAYING_FILES;

  private record FileReplay(long fileId, int partition, boolean isDecided) {}

  private final ShardClient client;
  private final Scheduler scheduler;
  private final Spool spool;

  /** The running calls of {@link #replayFiles} for each node that has any. */
  private final Map<Integer, Integer> replayCountsByNodeId = new HashMap<>();

  private long pollCount;

  private volatile Function<List<byte[]>, CompletableFuture<Boolean>> replayer =
      copies -> CompletableFuture.completedFuture(false);
  private volatile boolean isClosed;

  public CopyReplayer(int gatewayId, ShardClient client, Spool spool) {
    this.client = client;
    this.spool = spool;
    scheduler = client.getScheduler();
    Topology topology = client.getTopology();

    pollCount =
        (long) gatewayId * topology.nodes().size() / Math.max(1, topology.gateways().size());
  }

  /**
   * Call it after {@link Spool#startReplay}. {@code replayer} returns whether no copy is needed any
   * longer.
   */
  public void startPolling(Function<List<byte[]>, CompletableFuture<Boolean>> replayer) {
    this.replayer = replayer;
    scheduler.execute(this::pollNodes);
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void pollNodes() {
    if (isClosed) {
      return;
    }

    List<Integer> nodeIds = client.getTopology().nodes().stream().map(Topology.Node::id).toList();
    pollNode(nodeIds.get((int) (pollCount++ % nodeIds.size())));

    scheduler.scheduleTask(this::pollNodes, POLL_INTERVAL_NANOS);
  }

  private void pollNode(int nodeId) {
    if (!replayCountsByNodeId.containsKey(nodeId)) {
      replayFiles(nodeId, null);
    }
  }

  /**
   * Replays one file after another, until the node offers none or a backlog file remains undecided.
   * A shard that refuses the junk in one file still decides the valid payments in the next.
   */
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
            (replay, error) -> {
              lease.release();
              replayCountsByNodeId.computeIfPresent(
                  nodeId, (id, count) -> count == 1 ? null : count - 1);
              if (replay != null && replay.isDecided()) {
                replayFiles(nodeId, replay.fileId());
              } else if (replay != null && replay.partition() >= 0) {
                replayFiles(nodeId, null);
              }
            },
            scheduler);
  }

  /** Completes after the replay of the result's file, or with null if it has none. */
  private CompletableFuture<@Nullable FileReplay> handleResult(
      int nodeId, PacketCopyCall.Result result, ByteBudget.Lease lease) {
    CopyFile file = result.file();
    if (file == null) {
      return CompletableFuture.completedFuture(null);
    }
    lease.forceResize(file.records().length);
    SpoolCodec.Content content = SpoolCodec.decodeCopies(file.records());
    if (content.isDamaged()) {
      logger.warn(
          "Copy file {} of node-{} is damaged; replaying its {} readable packets",
          file.id(),
          nodeId,
          content.packets().size());
    }
    List<byte[]> packets = content.packets();
    CompletableFuture<Boolean> replay =
        file.partition() == Partition.UNOPENED.id()
            ? adoptBacklog(nodeId, packets, file.records().length)
            : replayer.apply(packets);
    return replay.<@Nullable FileReplay>thenApply(
        isDecided -> new FileReplay(file.id(), file.partition(), isDecided));
  }

  /** Replays them like a recovered spool file, which moves those of an unavailable shard away. */
  private CompletableFuture<Boolean> adoptBacklog(int nodeId, List<byte[]> packets, int byteCount) {
    if (replayCountsByNodeId.getOrDefault(nodeId, 0) < MAX_BACKLOG_REPLAYS) {
      replayFiles(nodeId, null);
    }
    spool.adoptedBytes.addAndGet(byteCount);
    return spool
        .replayer
        .replayPackets(Partition.UNOPENED, packets)
        .whenComplete((remaining, error) -> spool.adoptedBytes.addAndGet(-byteCount))
        .thenApply(List::isEmpty);
  }
}
