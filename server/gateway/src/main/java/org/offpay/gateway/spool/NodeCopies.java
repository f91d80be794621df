package org.offpay.gateway.spool;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.PacketDigest;
import org.offpay.transport.Service;

/** Stores second copies on any node that answers. Confined to the client's scheduler. */
public final class NodeCopies implements RemoteCopies {
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_ATTEMPT_COUNT = 8;
  private static final int MAX_REMEMBERED_DIGESTS = 1 << 16;

  /** A repeated packet needs no further copy for this long. Later, its node may have failed. */
  private static final long DIGEST_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final int gatewayId;
  private final ShardClient client;

  private final Random random;

  private final Set<PacketDigest> storedDigests = new HashSet<>();

  private long digestsClearedAtNanos;

  /** The node that took the last copy, or -1. */
  private volatile int preferredNodeId = -1;

  public NodeCopies(int gatewayId, ShardClient client, Random random) {
    this.gatewayId = gatewayId;
    this.client = client;

    this.random = random;
    digestsClearedAtNanos = client.getScheduler().getNowNanos();
  }

  @Override
  public CompletableFuture<Boolean> storePackets(Partition partition, List<byte[]> packets) {
    // Other gateways would replay these at once and spread the overload: see BacklogCopier.
    if (partition.equals(Partition.UNOPENED)
        || packets.stream()
            .anyMatch(packet -> packet.length > SpoolCodec.MAX_COPIED_PACKET_BYTES)) {
      return CompletableFuture.completedFuture(false);
    }
    long nowNanos = client.getScheduler().getNowNanos();
    if (storedDigests.size() > MAX_REMEMBERED_DIGESTS
        || nowNanos - digestsClearedAtNanos > DIGEST_LIFETIME_NANOS) {
      storedDigests.clear();
      digestsClearedAtNanos = nowNanos;
    }
    List<byte[]> missing =
        packets.stream()
            .filter(packet -> !storedDigests.contains(PacketDigest.compute(packet)))
            .toList();
    if (missing.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }

    var store = new PacketCopyCall.Store(partition.id(), SpoolCodec.encodeCopies(missing), null);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    callNodes(selectNodeIds(), Cbor.encode(new PacketCopyCall(store, null, null)), result)
        .thenRun(() -> result.complete(false));
    return result.thenApply(
        isStored -> {
          if (isStored) {
            missing.forEach(packet -> storedDigests.add(PacketDigest.compute(packet)));
          }
          return isStored;
        });
  }

  /** Thread-safe. */
  long createFileId() {
    return random.nextLong(PacketCopyCall.MAX_FILE_ID);
  }

  /** Omits the nodes on this gateway's host, unless all are. Thread-safe. */
  List<Integer> selectNodeIds() {
    Topology topology = client.getTopology();
    Set<String> ownHosts = new HashSet<>();
    for (Topology.Gateway gateway : topology.gateways()) {
      if (gateway.id() == gatewayId) {
        Collections.addAll(ownHosts, gateway.publicAddress().host(), gateway.bankAddress().host());
      }
    }
    List<Topology.Node> remote =
        topology.nodes().stream()
            .filter(node -> !ownHosts.contains(node.address().host()))
            .toList();
    List<Topology.Node> nodes = new ArrayList<>(remote.isEmpty() ? topology.nodes() : remote);
    Collections.shuffle(nodes, random);
    return nodes.stream()
        .map(Topology.Node::id)
        .sorted(Comparator.comparing(nodeId -> nodeId != preferredNodeId))
        .limit(MAX_ATTEMPT_COUNT)
        .toList();
  }

  /**
   * Calls each node once the previous has failed or is slow, until one completes {@code result}.
   * The returned future completes when all calls have ended.
   */
  private CompletableFuture<Void> callNodes(
      List<Integer> nodeIds, byte[] request, CompletableFuture<Boolean> result) {
    if (nodeIds.isEmpty() || result.isDone()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> call =
        client
            .callNode(nodeIds.get(0), Service.PACKET_COPIES, request, TIMEOUT_MILLIS)
            .handleAsync((response, error) -> error == null, client.getScheduler())
            .thenAccept(
                isStored -> {
                  if (isStored && result.complete(true)) {
                    preferredNodeId = nodeIds.get(0);
                  }
                });
    CompletableFuture<Void> hedge = call.copy();
    client.getScheduler().scheduleTask(() -> hedge.complete(null), HEDGE_DELAY_NANOS);
    return CompletableFuture.allOf(
        call,
        hedge.thenCompose(
            unused -> callNodes(nodeIds.subList(1, nodeIds.size()), request, result)));
  }
}
