package org.offpay.gateway.spool;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.PacketCopyCall.Backlog;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Service;

/**
 * Copies the packets that wait in {@link Partition#UNOPENED} to a node, because their senders have
 * left. It renews each copy until its packets have left that partition, and then deletes it, so
 * other gateways replay it only if this one fails. Confined to the spool's thread.
 */
public final class BacklogCopier {
  /**
   * A hang-up reaches its file within about 150 ms. Without an overload it is decided before this
   * further time has passed, and needs no copy.
   */
  private static final long MIN_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long TIMEOUT_MILLIS = 3_000;

  /** Leaves the nodes' space to the copies of {@code pending} packets. */
  private static final long MAX_COPIED_BYTES = 16 << 20;

  /** Bounds the work that a slow or failing node causes. */
  private static final long MAX_UNACKNOWLEDGED_BYTES = 1 << 20;

  /** Keeps one call below its limit. Only release 0.6.0 wrote longer files. */
  private static final long MAX_SOURCE_BYTES = 2L * PartitionSpool.MAX_FILE_BYTES;

  private static final int NO_NODE = -1;

  /** The start of a spool file that has been copied. */
  private record Prefix(long byteCount, int packetCount) {
    static final Prefix EMPTY = new Prefix(0, 0);
  }

  private record Copy(int nodeId, long fileId, int byteCount, Set<SpoolFile> sources) {}

  private final ShardClient client;
  private final Spool spool;
  private final NodeCopies nodes;
  private final Map<SpoolFile, Prefix> copiedPrefixes = new HashMap<>();
  private final List<Copy> copies = new ArrayList<>();
  private long unacknowledgedBytes;
  private int targetNodeId = NO_NODE;
  private int failedNodeId = NO_NODE;

  private BacklogCopier(ShardClient client, Spool spool, NodeCopies nodes) {
    this.client = client;
    this.spool = spool;
    this.nodes = nodes;
  }

  /** The copier stops with the spool's thread. */
  public static void startCopying(ShardClient client, Spool spool, NodeCopies nodes) {
    spool.scheduler.execute(new BacklogCopier(client, spool, nodes)::updateCopies);
  }

  private void updateCopies() {
    List<SpoolFile> files = spool.streamFiles(Partition.UNOPENED).toList();
    Set<SpoolFile> currentFiles = new HashSet<>(files);
    copiedPrefixes.keySet().retainAll(currentFiles);
    renewCopies(currentFiles);
    long nowNanos = spool.scheduler.getNowNanos();
    storeCopies(
        files.stream().filter(file -> nowNanos - file.spooledAtNanos >= MIN_AGE_NANOS).toList());
    spool.scheduler.scheduleTask(this::updateCopies, INTERVAL_NANOS);
  }

  /** A call that fails only makes another gateway replay the copy. */
  private void renewCopies(Set<SpoolFile> currentFiles) {
    copies.forEach(copy -> copy.sources().retainAll(currentFiles));
    copies.stream()
        .collect(Collectors.groupingBy(Copy::nodeId))
        .forEach(
            (nodeId, nodeCopies) -> {
              List<Long> renewedIds = new ArrayList<>();
              List<Long> deletedIds = new ArrayList<>();
              nodeCopies.forEach(
                  copy -> (copy.sources().isEmpty() ? deletedIds : renewedIds).add(copy.fileId()));
              callNode(nodeId, null, new Backlog(renewedIds, deletedIds));
            });
    copies.removeIf(copy -> copy.sources().isEmpty());
  }

  private void storeCopies(List<SpoolFile> files) {
    long copiedBytes = copies.stream().mapToLong(Copy::byteCount).sum();
    List<byte[]> records = new ArrayList<>();
    Set<SpoolFile> sources = new HashSet<>();
    long batchBytes = 0;
    for (SpoolFile file : files) {
      Prefix copied = copiedPrefixes.getOrDefault(file, Prefix.EMPTY);
      if (copiedBytes >= MAX_COPIED_BYTES
          || unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES
          || file.byteCount == copied.byteCount()
          || file.byteCount > MAX_SOURCE_BYTES) {
        continue;
      }
      List<byte[]> packets = file.peekPackets();
      packets.stream()
          .skip(copied.packetCount())
          .filter(packet -> packet.length <= SpoolCodec.MAX_COPIED_PACKET_BYTES)
          .forEach(records::add);
      copiedPrefixes.put(file, new Prefix(file.byteCount, packets.size()));
      sources.add(file);
      copiedBytes += file.byteCount - copied.byteCount();
      batchBytes += file.byteCount - copied.byteCount();
      if (batchBytes >= PartitionSpool.MAX_FILE_BYTES) {
        storeCopy(records, sources);
        records.clear();
        sources.clear();
        batchBytes = 0;
      }
    }
    storeCopy(records, sources);
  }

  private void storeCopy(List<byte[]> records, Set<SpoolFile> sources) {
    if (records.isEmpty()) {
      return;
    }
    byte[] content = SpoolCodec.encodeCopies(records);
    Copy copy =
        new Copy(selectNodeId(), nodes.createFileId(), content.length, new HashSet<>(sources));
    copies.add(copy);
    unacknowledgedBytes += copy.byteCount();
    var store = new PacketCopyCall.Store(Backlog.PARTITION, content, copy.fileId());
    callNode(copy.nodeId(), store, null)
        .whenCompleteAsync(
            (response, error) -> {
              unacknowledgedBytes -= copy.byteCount();
              if (error != null) {
                failedNodeId = copy.nodeId();
                copy.sources().forEach(copiedPrefixes::remove);
                // The node may have stored it nonetheless, so the next call deletes it.
                copy.sources().clear();
              }
            },
            spool.scheduler);
  }

  private int selectNodeId() {
    if (targetNodeId == failedNodeId) {
      List<Integer> nodeIds = nodes.selectNodeIds();
      targetNodeId =
          nodeIds.stream().filter(id -> id != failedNodeId).findFirst().orElse(nodeIds.get(0));
    }
    return targetNodeId;
  }

  private CompletableFuture<byte[]> callNode(
      int nodeId, PacketCopyCall.@Nullable Store store, @Nullable Backlog backlog) {
    byte[] request = Cbor.encode(new PacketCopyCall(store, null, null, backlog));
    return client.callNode(nodeId, Service.PACKET_COPIES, request, TIMEOUT_MILLIS);
  }
}
