package org.offpay.gateway.packets;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.offpay.gateway.spool.Partition;

/** The packets of one request or one spool file, with their results and one completion counter. */
final class Submission {
  final List<byte[]> packets;
  final long receivedAtNanos;

  /** The encoded verdict of each packet that has one. */
  final byte[][] verdicts;

  /** What each packet without a verdict waits for. */
  final Map<Partition, List<Integer>> undecidedIndexes = new HashMap<>(0);

  /** The number of packets for each {@link PacketMetrics.Handling}. */
  final int[] handlingCounts = new int[PacketMetrics.Handling.values().length];

  final Consumer<Submission> completionHandler;
  final FairQueue.Flow flow = new FairQueue.Flow();

  /** Guarded by the {@link PacketScheduler}, like the results. */
  int remainingCount;

  Submission(List<byte[]> packets, long receivedAtNanos, Consumer<Submission> completionHandler) {
    this.packets = packets;
    this.receivedAtNanos = receivedAtNanos;
    this.completionHandler = completionHandler;
    verdicts = new byte[packets.size()][];
  }

  @SuppressWarnings("EnumOrdinal")
  void countPackets(PacketMetrics.Handling handling, int count) {
    handlingCounts[handling.ordinal()] += count;
  }

  List<byte[]> selectPackets(List<Integer> indexes) {
    return indexes.stream().map(packets::get).toList();
  }
}
