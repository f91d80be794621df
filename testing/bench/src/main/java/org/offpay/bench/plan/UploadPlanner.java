package org.offpay.bench.plan;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.SplittableRandom;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.Workload.CopySpread;

/**
 * Builds the timed schedule. Every second has an exact quota of uploads. Replays and later copies
 * reserve part of it, and new payments fill the remaining slots.
 */
final class UploadPlanner {
  private static final int MICROS_PER_SECOND = 1_000_000;

  /** A queue entry is the send time shifted left by this many bits, plus the payment index. */
  private static final int PAYMENT_BITS = 30;

  /** A copy is dropped after this many draws of its send time fall into full seconds. */
  private static final int MAX_COPY_DRAWS = 32;

  private final Workload workload;
  private final PaymentPlanner paymentPlanner;
  private final SplittableRandom random;
  private final RateCurve rateCurve;
  private final long durationMicros;
  private final int[] firstUploadBySecond;
  private final int[] unreservedCounts;
  private final int[] uploadPayments;
  private final UploadSchedule schedule;
  private final LongHeapPriorityQueue reservedUploads = new LongHeapPriorityQueue();
  private int uploadCount;
  private int requestEndUpload;
  private int salesEndUpload;
  private int seller;
  private long lastFirstCopyMicros;

  UploadPlanner(Workload workload, PaymentPlanner paymentPlanner, SplittableRandom random) {
    this.workload = workload;
    this.paymentPlanner = paymentPlanner;
    this.random = random;
    rateCurve = new RateCurve(workload.phases());
    durationMicros = Math.round(workload.getDurationSeconds() * MICROS_PER_SECOND);
    unreservedCounts = new int[(int) ((durationMicros - 1) / MICROS_PER_SECOND) + 1];
    firstUploadBySecond = new int[unreservedCounts.length + 1];
    for (int second = 0; second < unreservedCounts.length; second++) {
      firstUploadBySecond[second + 1] = rateCurve.countSlotsBefore(second + 1);
      unreservedCounts[second] =
          firstUploadBySecond[second + 1] - firstUploadBySecond[second] - countReplays(second);
    }
    uploadPayments = new int[firstUploadBySecond[unreservedCounts.length]];
    schedule = new UploadSchedule(uploadPayments);
  }

  UploadSchedule buildSchedule() {
    for (int second = 0; second < unreservedCounts.length; second++) {
      planSecond(second);
    }
    return schedule;
  }

  private void planSecond(int second) {
    long startMicros = (long) second * MICROS_PER_SECOND;
    long endMicros = Math.min(durationMicros, startMicros + MICROS_PER_SECOND);
    for (int count = countReplays(second); count > 0; count--) {
      int settledPayment = random.nextInt(workload.history().settledPayments());
      enqueueUpload(random.nextLong(startMicros, endMicros), settledPayment);
    }
    while (uploadCount < firstUploadBySecond[second + 1]) {
      long slotMicros =
          Math.max(startMicros, Math.min(endMicros - 1, rateCurve.getSlotMicros(uploadCount)));
      boolean isReservedUploadDue =
          !reservedUploads.isEmpty() && reservedUploads.firstLong() >>> PAYMENT_BITS <= slotMicros;
      if (isReservedUploadDue || unreservedCounts[second] == 0) {
        appendUpload(reservedUploads.dequeueLong(), firstUploadBySecond[second + 1]);
      } else {
        reservePayment(second, slotMicros, endMicros);
      }
    }
  }

  private int countReplays(int second) {
    double fraction = workload.history().replayFraction();
    return (int)
        (Math.round(firstUploadBySecond[second + 1] * fraction)
            - Math.round(firstUploadBySecond[second] * fraction));
  }

  private void reservePayment(int second, long slotMicros, long secondEndMicros) {
    int copyCount = workload.copies().drawValue(random);
    long firstMicros = Math.max(lastFirstCopyMicros, slotMicros);
    if (unreservedCounts[second] < copyCount * workload.copySpread().burstFraction()) {
      // The burst does not fit this second's quota, so it straddles the boundary to the next.
      long burstMicros = toMicros(workload.copySpread().burstMillis());
      firstMicros = Math.max(firstMicros, secondEndMicros - 1 - burstMicros / 2);
    }
    lastFirstCopyMicros = firstMicros;
    int payment = paymentPlanner.addPayment();
    unreservedCounts[second]--;
    enqueueUpload(firstMicros, payment);
    for (int copy = 1; copy < copyCount; copy++) {
      reserveLaterCopy(firstMicros, payment);
    }
  }

  private void reserveLaterCopy(long firstMicros, int payment) {
    CopySpread spread = workload.copySpread();
    boolean isBurst = random.nextDouble() < spread.burstFraction();
    long spreadMicros = toMicros(isBurst ? spread.burstMillis() : spread.tailMillis());
    for (int draw = 0; draw < MAX_COPY_DRAWS; draw++) {
      long sendMicros = firstMicros + random.nextLong(spreadMicros + 1);
      if (sendMicros >= durationMicros) {
        return;
      }
      int second = (int) (sendMicros / MICROS_PER_SECOND);
      if (unreservedCounts[second] > 0) {
        unreservedCounts[second]--;
        enqueueUpload(sendMicros, payment);
        return;
      }
    }
  }

  private void enqueueUpload(long sendMicros, int payment) {
    reservedUploads.enqueue((sendMicros << PAYMENT_BITS) | payment);
  }

  private void appendUpload(long entry, int secondEndUpload) {
    if (uploadCount == requestEndUpload) {
      boolean isSlow = random.nextDouble() < workload.uplink().slowFraction();
      boolean isHangup = random.nextDouble() < workload.uplink().hangupFraction();
      double sellerFraction = workload.synchronization().sellerFraction();
      boolean isSeller = !isHangup && sellerFraction > 0 && random.nextDouble() < sellerFraction;
      seller = isSeller ? paymentPlanner.drawSeller() : UploadSchedule.NO_SELLER;
      schedule.addRequest(uploadCount, entry >>> PAYMENT_BITS, isSlow, isHangup, seller);
      salesEndUpload = uploadCount + (isSeller ? workload.synchronization().sellerPackets() : 0);
      requestEndUpload =
          Math.max(salesEndUpload, uploadCount + drawRequestSize(secondEndUpload - uploadCount));
    }
    int payment = (int) (entry & ((1 << PAYMENT_BITS) - 1));
    uploadPayments[uploadCount] =
        uploadCount < salesEndUpload ? paymentPlanner.assignSale(payment, seller) : payment;
    uploadCount++;
  }

  /** A request ends with its second unless that would make it smaller than the minimum. */
  private int drawRequestSize(int uploadsLeftInSecond) {
    int size = workload.packetsPerRequest().drawValue(random);
    return uploadsLeftInSecond >= workload.packetsPerRequest().min()
        ? Math.min(size, uploadsLeftInSecond)
        : size;
  }

  private static long toMicros(double millis) {
    return Math.round(millis * 1000);
  }
}
