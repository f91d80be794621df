package org.offpay.gateway.packets;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Topology;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.SpoolCodec;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.PacketCopyCall.CopyFile;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Scheduler;
import org.offpay.transport.Service;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the copies that any gateway has stored on the nodes, as if they were in this gateway's
 * journal. Confined to the intake's thread, and stops with it.
 */
final class CopyReplayer {
  private static final Logger logger = LoggerFactory.getLogger(CopyReplayer.class);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long TIMEOUT_MILLIS = 5_000;

  /** For each node. A failed gateway's leases are small files that nobody else replays. */
  private static final int MAX_LEASE_REPLAYS = 8;

  /** The part of the intake that replays a node's files. */
  interface Target {
    boolean canReplay(Partition partition);

    /** Completes with whether the node may delete {@code packets}. */
    CompletableFuture<Boolean> replayCopies(Partition partition, List<byte[]> packets);
  }

  private record FileReplay(long fileId, int partition, boolean isReleased) {}

  private final ShardClient client;
  private final Scheduler owner;
  private final Target target;

  /** The running calls of {@link #replayFiles} for each node that has any. */
  private final Map<Integer, Integer> replayCountsByNodeId = new HashMap<>();

  private long pollCount;

  CopyReplayer(int gatewayId, ShardClient client, Scheduler owner, Target target) {
    this.client = client;
    this.owner = owner;
    this.target = target;
    Topology topology = client.getTopology();
    pollCount =
        (long) gatewayId * topology.nodes().size() / Math.max(1, topology.gateways().size());
  }

  void pollNodes() {
    List<Topology.Node> nodes = client.getTopology().nodes();
    int nodeId = nodes.get((int) (pollCount++ % nodes.size())).id();
    if (!replayCountsByNodeId.containsKey(nodeId)) {
      replayFiles(nodeId, null);
    }
    owner.scheduleTask(this::pollNodes, POLL_INTERVAL_NANOS);
  }

  /**
   * Replays one file after another, until the node offers none or a lease remains undecided. A
   * shard that refuses the junk in one file still decides the valid payments in the next.
   */
  private void replayFiles(int nodeId, @Nullable Long releasedFileId) {
    replayCountsByNodeId.merge(nodeId, 1, Integer::sum);
    List<Integer> excludedIds =
        IntStream.range(Partition.UNOPENED.id(), client.getTopology().shards().size())
            .filter(id -> !target.canReplay(new Partition(id)))
            .boxed()
            .toList();
    var call = new PacketCopyCall(null, releasedFileId, new PacketCopyCall.Fetch(excludedIds));
    client
        .callNode(nodeId, Service.PACKET_COPIES, Cbor.encode(call), TIMEOUT_MILLIS)
        .thenComposeAsync(
            response -> replayFile(nodeId, Cbor.decode(response, PacketCopyCall.Result.class)),
            owner)
        .whenCompleteAsync(
            (replay, error) -> {
              replayCountsByNodeId.computeIfPresent(
                  nodeId, (id, count) -> count == 1 ? null : count - 1);
              if (replay != null && replay.isReleased()) {
                replayFiles(nodeId, replay.fileId());
              } else if (replay != null && replay.partition() >= 0) {
                replayFiles(nodeId, null);
              }
            },
            owner);
  }

  /** Completes after the replay of the result's file, or with null if it has none. */
  private CompletableFuture<@Nullable FileReplay> replayFile(
      int nodeId, PacketCopyCall.Result result) {
    CopyFile file = result.file();
    if (file == null) {
      return CompletableFuture.completedFuture(null);
    }
    SpoolCodec.Content content = SpoolCodec.decodeCopies(file.records());
    if (content.isDamaged()) {
      logger.warn(
          "Copy file {} of node-{} is damaged; replaying its {} readable packets",
          file.id(),
          nodeId,
          content.packets().size());
    }
    Partition partition = new Partition(file.partition());
    if (partition.equals(Partition.UNOPENED)
        && replayCountsByNodeId.getOrDefault(nodeId, 0) < MAX_LEASE_REPLAYS) {
      replayFiles(nodeId, null);
    }
    return target
        .replayCopies(partition, content.packets())
        .<@Nullable FileReplay>thenApply(
            isReleased -> new FileReplay(file.id(), file.partition(), isReleased));
  }
}
