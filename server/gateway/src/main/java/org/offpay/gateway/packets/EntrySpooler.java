package org.offpay.gateway.packets;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.offpay.gateway.packets.PacketEntry.State;
import org.offpay.gateway.packets.RefusalTable.Refusal;
import org.offpay.gateway.spool.KeyedPacket;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.RemoteCopies;
import org.offpay.gateway.spool.Spool;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.upload.RefusalScope;

/**
 * Passes undecided packets from memory to the journal, the nodes and the overflow log. Confined to
 * the intake's thread.
 */
record EntrySpooler(
    Spool spool, RemoteCopies copies, RefusalTable refusals, PacketMetrics metrics) {
  /** Protects admitted entries that stay in memory against a crash, until {@code completion}. */
  void journalEntries(
      Partition partition, List<PacketEntry> entries, CompletableFuture<?> completion) {
    List<KeyedPacket> packets =
        listPackets(entries.stream().filter(entry -> !entry.isJournaled()).toList());
    spool.appendPackets(partition, packets);
    copies.leasePackets(packets, completion);
  }

  /**
   * Finishes admitted entries that must wait for {@code partition}, and completes after that.
   *
   * @param allowsPending false if a phone that returns for its receipt would be refused
   */
  CompletableFuture<Void> spoolEntries(
      Partition partition, List<PacketEntry> entries, boolean allowsPending) {
    List<PacketEntry> moved = new ArrayList<>(entries.size());
    for (PacketEntry entry : entries) {
      entry.state = State.ADMITTED;
      if (isStorable(entry) && (entry.hasSender || !partition.equals(entry.source))) {
        moved.add(entry);
      } else {
        finishEntry(entry, State.SPOOLED, !isStorable(entry));
      }
    }
    List<KeyedPacket> packets = listPackets(moved);
    return spool
        .appendPackets(partition, packets)
        .thenCompose(
            isDurable -> {
              moved.forEach(entry -> entry.isReleased = isDurable);
              // A gateway whose disk fails would otherwise copy the same packets again and again.
              return isDurable && !partition.equals(Partition.UNOPENED)
                  ? copies.storePackets(partition, packets)
                  : CompletableFuture.completedFuture(false);
            })
        .thenAccept(
            isCopied -> {
              State state = isCopied && allowsPending ? State.PENDING : State.SPOOLED;
              moved.forEach(entry -> entry.finish(state, getNowNanos()));
            });
  }

  /** Finishes {@code entries} in {@code state}, a refusal, and keeps them in the overflow log. */
  void refuseEntries(List<PacketEntry> entries, State state) {
    if (entries.isEmpty()) {
      return;
    }
    long nowNanos = getNowNanos();
    Map<Partition, List<PacketEntry>> appends = new LinkedHashMap<>();
    for (PacketEntry entry : entries) {
      entry.state = state;
      Partition partition =
          entry.admission == null ? Partition.REFUSED : entry.admission.overflowPartition;
      boolean isAppended;
      if (entry.source == null) {
        isAppended = recordRefusal(entry, partition, nowNanos);
      } else {
        // Only an unopened packet moves, so that it waits for its own shard.
        isAppended = entry.source.equals(Partition.REFUSED) && partition.hasShard();
      }
      if (isAppended) {
        appends.computeIfAbsent(partition, unused -> new ArrayList<>()).add(entry);
      }
      if (!isAppended || entry.source == null) {
        entry.finish(state, nowNanos);
      }
    }
    appends.forEach(
        (partition, appended) -> {
          CompletableFuture<Boolean> write = spool.appendPackets(partition, listPackets(appended));
          List<PacketEntry> moved = appended.stream().filter(item -> item.source != null).toList();
          if (!moved.isEmpty()) {
            write.thenAccept(
                isDurable -> moved.forEach(entry -> finishEntry(entry, state, isDurable)));
          }
        });
  }

  /** Returns whether the overflow log must take the entry, which no replay holds. */
  private boolean recordRefusal(PacketEntry entry, Partition partition, long nowNanos) {
    metrics.countRefusal(
        entry.state == State.REFUSED_BY_SHARD ? RefusalScope.SHARD : RefusalScope.GATEWAY);
    Refusal previous = refusals.findRefusal(entry.packet.key(), nowNanos);
    boolean needsRecord = !previous.isStored() && isStorable(entry);
    boolean isAppended = needsRecord && spool.hasRoom(partition);
    if (needsRecord && !isAppended) {
      metrics.countDiscarded(1);
    }
    int shard = entry.admission == null ? RefusalTable.UNKNOWN_SHARD : entry.admission.shard;
    refusals.storeRefusal(
        entry.packet.key(),
        new Refusal(previous.waitedSeconds(), shard, previous.isStored() || isAppended),
        nowNanos);
    return isAppended;
  }

  private void finishEntry(PacketEntry entry, State state, boolean isReleased) {
    entry.isReleased = isReleased;
    entry.finish(state, getNowNanos());
  }

  /** The spool's limits count bytes, so they would not bound packets too short for a payment. */
  private static boolean isStorable(PacketEntry entry) {
    return entry.packet.bytes().length >= PaymentLayout.SIGNED_LENGTH;
  }

  private static List<KeyedPacket> listPackets(List<PacketEntry> entries) {
    return entries.stream().map(entry -> entry.packet).toList();
  }

  private long getNowNanos() {
    return spool.getOwner().getNowNanos();
  }
}
