package org.offpay.gateway.packets;

import java.util.concurrent.TimeUnit;

/**
 * Books the retries of refused packets into the coming seconds, faster than a gateway or shard
 * answers packets. With a fixed delay, refusing a large backlog again and again takes most of the
 * CPU. Thread-safe.
 */
final class RetryAfterScheduler {
  /** The shipped clients give up after 30 s. */
  private static final int MAX_DELAY_SECONDS = 25;

  private static final double PEAK_MEMORY_SECONDS = 60;

  /** Retries arrive this much faster than packets are answered, so the gateway never idles. */
  private static final double OVERBOOKING_FACTOR = 1.2;

  /** In verdicts. A flood of refusals lowers the rate of verdicts, but only while it lasts. */
  private static final double REFUSAL_COST = 0.05;

  /** A few clients that resend full requests without pause must not delay everybody's retry. */
  private static final int MAX_COUNTED_PACKETS = 64;

  /** A delay is whole seconds, so with longer slots the retries would arrive in bursts. */
  private static final int SLOTS_PER_SECOND = 10;

  private static final long SLOT_NANOS = TimeUnit.SECONDS.toNanos(1) / SLOTS_PER_SECOND;

  /** A ring of the packets that are due in each slot, from {@link #currentSlot}. */
  private final int[] bookedCounts = new int[MAX_DELAY_SECONDS * SLOTS_PER_SECOND + 1];

  private final double minPacketsPerSecond;
  private long currentSlot;

  // Moving sums over about one second.
  private double packetsPerSecond;
  private double refusalsPerSecond;

  /** The current rate would fall further whenever too few retries arrive. */
  private double peakPacketsPerSecond;

  RetryAfterScheduler(long nowNanos, double minPacketsPerSecond) {
    this.minPacketsPerSecond = minPacketsPerSecond;
    currentSlot = Math.floorDiv(nowNanos, SLOT_NANOS);
  }

  synchronized void recordVerdicts(int packetCount, long nowNanos) {
    advanceTime(nowNanos);
    packetsPerSecond += packetCount;
    peakPacketsPerSecond =
        Math.max(peakPacketsPerSecond, packetsPerSecond + REFUSAL_COST * refusalsPerSecond);
  }

  /** Returns the seconds after which {@code packetCount} refused packets should return. */
  synchronized long scheduleRetry(int packetCount, long nowNanos) {
    advanceTime(nowNanos);
    int delaySeconds = 1;
    while (delaySeconds < MAX_DELAY_SECONDS && isFull(delaySeconds * SLOTS_PER_SECOND)) {
      delaySeconds++;
    }
    int countedPackets = Math.min(packetCount, MAX_COUNTED_PACKETS);
    bookedCounts[getIndex(delaySeconds * SLOTS_PER_SECOND)] += countedPackets;
    refusalsPerSecond += countedPackets;
    return delaySeconds;
  }

  /** Refusals can come in bursts, as after slow commits, so a slot also takes its second's rest. */
  private boolean isFull(int slotOffset) {
    double maxCount = Math.max(minPacketsPerSecond, OVERBOOKING_FACTOR * peakPacketsPerSecond);
    long secondCount = 0;
    for (int offset = slotOffset; offset > slotOffset - SLOTS_PER_SECOND; offset--) {
      secondCount += bookedCounts[getIndex(offset)];
    }
    return secondCount >= maxCount
        && bookedCounts[getIndex(slotOffset)] >= maxCount / SLOTS_PER_SECOND;
  }

  private void advanceTime(long nowNanos) {
    long slotCount = Math.floorDiv(nowNanos, SLOT_NANOS) - currentSlot;
    if (slotCount > 0) {
      for (int offset = 0; offset < Math.min(slotCount, bookedCounts.length); offset++) {
        bookedCounts[getIndex(offset)] = 0;
      }
      currentSlot += slotCount;
      double elapsedSeconds = (double) slotCount / SLOTS_PER_SECOND;
      packetsPerSecond *= Math.exp(-elapsedSeconds);
      refusalsPerSecond *= Math.exp(-elapsedSeconds);
      peakPacketsPerSecond *= Math.exp(-elapsedSeconds / PEAK_MEMORY_SECONDS);
    }
  }

  private int getIndex(int slotOffset) {
    return Math.floorMod(currentSlot + slotOffset, bookedCounts.length);
  }
}
