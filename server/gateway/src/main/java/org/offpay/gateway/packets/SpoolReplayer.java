package org.offpay.gateway.packets;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.offpay.gateway.spool.KeyedPacket;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.Spool;
import org.offpay.gateway.spool.SpoolPartition;
import org.offpay.transport.Scheduler;

/**
 * Takes packets from the spool as fast as they can be decided: the journal's whenever their shard
 * is available, and the overflow log's only for spare capacity. A packet that is still in memory
 * joins its entry, and a decided one is found in the cache. Confined to the intake's thread.
 */
final class SpoolReplayer implements CopyReplayer.Target {
  private static final int MAX_BATCH_PACKETS = 512;

  /** For each partition. It uses a shard's whole credit, even with a long round trip. */
  private static final int MAX_REPLAYING_PACKETS = 16_384;

  /** A shard has at most this much work of the journal in progress. */
  private static final double JOURNAL_WINDOW_SECONDS = 4;

  private final Spool spool;
  private final Scheduler owner;
  private final PacketRouter router;
  private boolean isScheduled;
  private int firstIndex;

  SpoolReplayer(Spool spool, PacketRouter router) {
    this.spool = spool;
    this.router = router;
    owner = spool.getOwner();
  }

  /** Makes the partitions take turns, in a later task. */
  void requestReplays() {
    if (!isScheduled && !spool.isEmpty()) {
      isScheduled = true;
      owner.execute(this::startReplays);
    }
  }

  @Override
  public boolean canReplay(Partition partition) {
    return router.hasRoomForReplays() && router.isAvailable(partition);
  }

  @Override
  public CompletableFuture<Boolean> replayCopies(Partition partition, List<byte[]> packets) {
    CompletableFuture<Boolean> isReleased =
        submitReplay(partition, KeyedPacket.computeKeys(packets));
    router.startBatches();
    return isReleased;
  }

  private CompletableFuture<Boolean> submitReplay(Partition source, List<KeyedPacket> packets) {
    CompletableFuture<Boolean> isReleased = new CompletableFuture<>();
    Submission replay =
        new Submission(
            packets, source, owner.getNowNanos(), done -> isReleased.complete(done.isReleased()));
    router.addSubmission(replay, /* isRefused= */ false);
    return isReleased;
  }

  private void startReplays() {
    isScheduled = false;
    List<SpoolPartition> partitions = spool.listNonEmptyPartitions();
    int startIndex = firstIndex;
    for (int offset = 0; offset < partitions.size(); offset++) {
      int index = (startIndex + offset) % partitions.size();
      if (startReplay(partitions.get(index))) {
        firstIndex = index + 1;
        requestReplays();
      }
    }
    router.startBatches();
  }

  private boolean startReplay(SpoolPartition partition) {
    int maxCount = Math.min(MAX_BATCH_PACKETS, countFreeSlots(partition));
    SpoolPartition.Batch batch =
        maxCount > 0 ? partition.takeBatch(maxCount, this::requestReplays) : null;
    if (batch != null) {
      submitReplay(partition.getPartition(), batch.getPackets())
          .thenAccept(batch::finishReplay)
          .thenRun(this::requestReplays);
    }
    return batch != null;
  }

  private int countFreeSlots(SpoolPartition stored) {
    Partition partition = stored.getPartition();
    long nowNanos = owner.getNowNanos();
    boolean hasWorkers =
        partition.isOverflow()
            ? router.queue.hasSpareCapacity(nowNanos)
            : router.queue.needsJournalPackets();
    if (!hasWorkers || !canReplay(partition)) {
      return 0;
    }
    int freeCount = MAX_REPLAYING_PACKETS - stored.getReplayingCount();
    if (!partition.hasShard()) {
      return freeCount;
    }
    ShardAdmission admission = router.getAdmission(partition.id());
    if (!partition.isOverflow()) {
      return Math.min(
          freeCount,
          admission.countPaymentsIn(JOURNAL_WINDOW_SECONDS) - stored.getReplayingCount());
    }
    // Packets on their way to the shard's queue will take its spare slots.
    int openingCount = Math.max(0, stored.getReplayingCount() - admission.getPaymentCount());
    return Math.min(freeCount, admission.countSpareSlots(nowNanos) - openingCount);
  }
}
