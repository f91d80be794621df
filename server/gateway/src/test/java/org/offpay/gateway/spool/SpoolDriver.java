package org.offpay.gateway.spool;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.offpay.gateway.simulation.VirtualScheduler;
import org.offpay.transport.Scheduler;

/** A spool in virtual time, whose packets are numbers. Dropping it is a crash. */
final class SpoolDriver {
  static final int CAPACITY_BYTES = 1 << 20;

  final VirtualScheduler scheduler = new VirtualScheduler();
  final MeterRegistry registry = new SimpleMeterRegistry();
  final Spool spool;

  /** In the order of their replays. */
  final List<Integer> decidedNumbers = new ArrayList<>();

  SpoolDriver(Path directory) throws IOException {
    this(directory, false);
  }

  SpoolDriver(Path directory, boolean isOverflowDiskBlocked) throws IOException {
    this(directory, CAPACITY_BYTES, /* isJournalDiskBlocked= */ false, isOverflowDiskBlocked);
  }

  SpoolDriver(
      Path directory,
      long capacityBytes,
      boolean isJournalDiskBlocked,
      boolean isOverflowDiskBlocked)
      throws IOException {
    Scheduler journalDisk = isJournalDiskBlocked ? new VirtualScheduler() : scheduler;
    Scheduler overflowDisk = isOverflowDiskBlocked ? new VirtualScheduler() : scheduler;
    Spool.Threads threads = new Spool.Threads(scheduler, journalDisk, overflowDisk, () -> {});
    spool = new Spool(directory, capacityBytes, registry, threads);
  }

  static List<KeyedPacket> createPackets(int firstNumber, int count) {
    return createPackets(firstNumber, count, Integer.BYTES);
  }

  static List<KeyedPacket> createPackets(int firstNumber, int count, int length) {
    return KeyedPacket.computeKeys(
        IntStream.range(firstNumber, firstNumber + count)
            .mapToObj(number -> ByteBuffer.allocate(length).putInt(number).array())
            .toList());
  }

  /** Returns whether the packets are durable after a second. */
  boolean appendPackets(Partition partition, List<KeyedPacket> packets) {
    CompletableFuture<Boolean> isDurable = spool.appendPackets(partition, packets);
    scheduler.runForSeconds(1);
    return isDurable.getNow(false);
  }

  void replayPackets(int seconds, IntPredicate isDecided) {
    replayPackets(spool.listNonEmptyPartitions(), seconds, isDecided);
  }

  void replayPackets(List<SpoolPartition> partitions, int seconds, IntPredicate isDecided) {
    for (int second = 0; second < seconds; second++) {
      partitions.forEach(partition -> replayBatches(partition, isDecided));
      scheduler.runForSeconds(1);
    }
  }

  double getErrorCount() {
    return registry.counter("offpay.gateway.spool.errors").count();
  }

  double getAgeSeconds() {
    return registry.get("offpay.gateway.spool.age").gauge().value();
  }

  private void replayBatches(SpoolPartition partition, IntPredicate isDecided) {
    Runnable loadListener = () -> replayBatches(partition, isDecided);
    for (SpoolPartition.Batch batch; (batch = partition.takeBatch(100, loadListener)) != null; ) {
      List<Integer> numbers =
          batch.getPackets().stream()
              .map(packet -> ByteBuffer.wrap(packet.bytes()).getInt())
              .filter(isDecided::test)
              .toList();
      decidedNumbers.addAll(numbers);
      batch.finishReplay(numbers.size() == batch.getPackets().size());
    }
  }
}
