package org.offpay.gateway.spool;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.PacketCopyCall.Backlog;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Scheduler;
import org.offpay.transport.Service;

/**
 * Stores second copies on any node that answers, in batches. The calls and bytes in progress are
 * bounded, whatever the number of uploads. Confined to the spool's owner.
 */
public final class NodeCopies implements RemoteCopies {
  /** A batch holds its slot until its last call has ended, hedges included. */
  static final int MAX_RUNNING_BATCHES = 16;

  private static final int MAX_BATCH_BYTES = SpoolPartition.MAX_SEGMENT_BYTES;
  private static final int MAX_QUEUED_BYTES = 8 << 20;

  /** Leaves the nodes' space to the copies of {@code pending} packets. */
  private static final int MAX_LEASED_BYTES = 16 << 20;

  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_ATTEMPT_COUNT = 8;
  private static final int MAX_REMEMBERED_KEYS = 1 << 17;

  /** A repeated packet needs no further copy for this long. Later, its node may have failed. */
  private static final long KEY_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The packets of one call. */
  private static final class Batch {
    final List<KeyedPacket> packets = new ArrayList<>();
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    final Partition partition;
    int byteCount;

    /** Of a lease: those of its packets, and the nodes that may hold its file. */
    final List<CompletableFuture<?>> completions = new ArrayList<>();

    final List<Integer> nodeIds = new ArrayList<>();
    @Nullable Long fileId;
    boolean hasEnded;

    Batch(Partition partition) {
      this.partition = partition;
    }

    boolean isLeaseOver() {
      return fileId != null && completions.stream().allMatch(CompletableFuture::isDone);
    }
  }

  private final int gatewayId;
  private final ShardClient client;
  private final Scheduler owner;
  private final Random random;
  private final Deque<Batch> queue = new ArrayDeque<>();
  private final Map<Partition, Batch> openBatches = new HashMap<>();
  private final List<Batch> leases = new ArrayList<>();

  /** The results of the batches that hold, or have stored, each recent packet. */
  private final Map<PacketKey, CompletableFuture<Boolean>> resultsByKey = new HashMap<>();

  private long keysClearedAtNanos;
  private int queuedBytes;
  private int leasedBytes;
  private int runningCount;

  /** The node that took the last copy, or -1. */
  private int preferredNodeId = -1;

  public NodeCopies(int gatewayId, ShardClient client, Scheduler owner, Random random) {
    this.gatewayId = gatewayId;
    this.client = client;
    this.owner = owner;
    this.random = random;
    keysClearedAtNanos = owner.getNowNanos();
  }

  @Override
  public CompletableFuture<Boolean> storePackets(Partition partition, List<KeyedPacket> packets) {
    long nowNanos = owner.getNowNanos();
    if (resultsByKey.size() > MAX_REMEMBERED_KEYS
        || nowNanos - keysClearedAtNanos > KEY_LIFETIME_NANOS) {
      resultsByKey.clear();
      keysClearedAtNanos = nowNanos;
    }
    Set<CompletableFuture<Boolean>> results = new LinkedHashSet<>();
    for (KeyedPacket packet : packets) {
      CompletableFuture<Boolean> result = resultsByKey.get(packet.key());
      if (result == null || !result.getNow(true)) {
        if (!hasRoom(packet)) {
          return CompletableFuture.completedFuture(false);
        }
        result = queuePacket(partition, packet).result;
        resultsByKey.put(packet.key(), result);
      }
      results.add(result);
    }
    return results.stream()
        .reduce((first, second) -> first.thenCombine(second, Boolean::logicalAnd))
        .orElseGet(() -> CompletableFuture.completedFuture(true));
  }

  @Override
  public void leasePackets(List<KeyedPacket> packets, CompletableFuture<?> completion) {
    Batch previous = null;
    for (KeyedPacket packet : packets) {
      if (leasedBytes >= MAX_LEASED_BYTES || !hasRoom(packet)) {
        return;
      }
      Batch batch = queuePacket(Partition.UNOPENED, packet);
      leasedBytes += packet.getRecordBytes();
      if (!batch.equals(previous)) {
        batch.completions.add(completion);
        previous = batch;
      }
    }
  }

  private boolean hasRoom(KeyedPacket packet) {
    return queuedBytes < MAX_QUEUED_BYTES
        && packet.bytes().length <= SpoolCodec.MAX_COPIED_PACKET_BYTES;
  }

  private Batch queuePacket(Partition partition, KeyedPacket packet) {
    Batch batch = openBatches.get(partition);
    if (batch == null || batch.byteCount >= MAX_BATCH_BYTES) {
      batch = new Batch(partition);
      openBatches.put(partition, batch);
      queue.add(batch);
      if (partition.equals(Partition.UNOPENED)) {
        startLease(batch);
      }
      owner.execute(this::startBatches);
    }
    batch.packets.add(packet);
    batch.byteCount += packet.getRecordBytes();
    queuedBytes += packet.getRecordBytes();
    return batch;
  }

  private void startBatches() {
    while (runningCount < MAX_RUNNING_BATCHES && !queue.isEmpty()) {
      Batch batch = queue.remove();
      openBatches.remove(batch.partition, batch);
      queuedBytes -= batch.byteCount;
      byte[] records = SpoolCodec.encodeCopies(KeyedPacket.listBytes(batch.packets));
      batch.packets.clear();
      var store = new PacketCopyCall.Store(batch.partition.id(), records, batch.fileId);
      runningCount++;
      callNodes(selectNodeIds(), Cbor.encode(new PacketCopyCall(store, null, null)), batch)
          .thenRunAsync(
              () -> {
                runningCount--;
                batch.hasEnded = true;
                batch.result.complete(false);
                startBatches();
              },
              owner);
    }
  }

  /**
   * Calls each node once the previous has failed or is slow, until one has stored the batch. The
   * returned future completes when all calls have ended.
   */
  private CompletableFuture<Void> callNodes(List<Integer> nodeIds, byte[] request, Batch batch) {
    if (nodeIds.isEmpty() || batch.result.isDone() || batch.isLeaseOver()) {
      return CompletableFuture.completedFuture(null);
    }
    int nodeId = nodeIds.get(0);
    batch.nodeIds.add(nodeId);
    CompletableFuture<Void> call =
        client
            .callNode(nodeId, Service.PACKET_COPIES, request, TIMEOUT_MILLIS)
            .handleAsync((response, error) -> error == null, owner)
            .thenAccept(
                isStored -> {
                  if (isStored && batch.result.complete(true)) {
                    preferredNodeId = nodeId;
                  }
                });
    CompletableFuture<Void> hedge = call.copy();
    // Nobody waits for a lease, so it does not add to the load of slow nodes.
    if (batch.fileId == null) {
      owner.scheduleTask(() -> hedge.complete(null), HEDGE_DELAY_NANOS);
    }
    return CompletableFuture.allOf(
        call,
        hedge.thenCompose(unused -> callNodes(nodeIds.subList(1, nodeIds.size()), request, batch)));
  }

  private void startLease(Batch batch) {
    batch.fileId = random.nextLong(PacketCopyCall.MAX_FILE_ID);
    leases.add(batch);
    if (leases.size() == 1) {
      owner.scheduleTask(this::renewLeases, RENEWAL_INTERVAL_NANOS);
    }
  }

  /** A call that fails only makes another gateway replay the copies. */
  private void renewLeases() {
    Map<Integer, Backlog> backlogsByNodeId = new TreeMap<>();
    leases.removeIf(
        lease -> {
          boolean isOver = lease.hasEnded && lease.isLeaseOver();
          for (int nodeId : lease.nodeIds) {
            Backlog backlog =
                backlogsByNodeId.computeIfAbsent(
                    nodeId, unused -> new Backlog(new ArrayList<>(), new ArrayList<>()));
            (isOver ? backlog.deletedFileIds() : backlog.renewedFileIds()).add(lease.fileId);
          }
          leasedBytes -= isOver ? lease.byteCount : 0;
          return isOver;
        });
    backlogsByNodeId.forEach(
        (nodeId, backlog) -> {
          byte[] request = Cbor.encode(new PacketCopyCall(null, null, null, backlog));
          client.callNode(nodeId, Service.PACKET_COPIES, request, TIMEOUT_MILLIS);
        });
    if (!leases.isEmpty()) {
      owner.scheduleTask(this::renewLeases, RENEWAL_INTERVAL_NANOS);
    }
  }

  /**
   * Omits the nodes on this gateway's host and then those in its zone, unless none would remain.
   */
  private List<Integer> selectNodeIds() {
    Topology topology = client.getTopology();
    Set<String> ownHosts = new HashSet<>();
    Set<String> ownZones = new HashSet<>();
    for (Topology.Gateway gateway : topology.gateways()) {
      if (gateway.id() == gatewayId) {
        Collections.addAll(ownHosts, gateway.publicAddress().host(), gateway.bankAddress().host());
        ownZones.add(gateway.resolveZone());
      }
    }
    List<Topology.Node> nodes = new ArrayList<>(topology.nodes());
    removeUnlessAll(nodes, node -> ownHosts.contains(node.address().host()));
    removeUnlessAll(nodes, node -> ownZones.contains(node.zone()));
    Collections.shuffle(nodes, random);
    return nodes.stream()
        .map(Topology.Node::id)
        .sorted(Comparator.comparing(nodeId -> nodeId != preferredNodeId))
        .limit(MAX_ATTEMPT_COUNT)
        .toList();
  }

  private static void removeUnlessAll(List<Topology.Node> nodes, Predicate<Topology.Node> isNear) {
    if (!nodes.stream().allMatch(isNear)) {
      nodes.removeIf(isNear);
    }
  }
}
