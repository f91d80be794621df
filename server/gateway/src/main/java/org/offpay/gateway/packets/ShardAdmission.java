package org.offpay.gateway.packets;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.offpay.gateway.spool.Partition;
import org.offpay.ledgerclient.shard.ShardClient;

/**
 * Decides whether one shard takes another payment, by one number: the time in which it would decide
 * those that wait for credit, at its measured rate. Confined to the intake's thread.
 *
 * <p>As in CoDel, a burst may wait long, but a queue that has reached its limit is kept short,
 * because a standing queue adds repetitions and no throughput. Its limit then grows with the time
 * since a packet's first refusal, so the oldest packets are admitted first.
 */
final class ShardAdmission {
  /** Leaves room within 30 s for a failover, and for the loss of half of the capacity. */
  private static final double BURST_WAIT_SECONDS = 4;

  private static final double OVERLOAD_WAIT_SECONDS = 0.25;
  private static final double WAIT_SECONDS_PER_WAITED_SECOND = 0.01;

  /** The overflow log fills the queue to this wait, and so never causes a refusal. */
  private static final double SPARE_WAIT_SECONDS = 0.1;

  /** The rate may be out of date, so nothing is admitted behind a payment of this age. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(8);

  // An idle shard shows no rate, so all gateways together assume this one, in payments a second.
  private static final double MIN_OVERLOAD_RATE = 4_096;
  private static final double MIN_BURST_COUNT = 8_192;
  private static final double MIN_GATEWAY_BURST_COUNT = 1_024;
  private static final double MIN_RETRIES_PER_SECOND = 100;

  private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Longer than the interval between the commits of a slow disk. */
  private static final long OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long SETTLEMENT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Payments that the shard has not answered. Compared by identity. */
  static final class Call {
    final ShardAdmission admission;
    final List<PacketEntry> entries;
    final long startNanos;

    /** Completes once each entry has a final state, or is left to the shard no longer. */
    final CompletableFuture<Void> completion = new CompletableFuture<>();

    Call(ShardAdmission admission, List<PacketEntry> entries, long startNanos) {
      this.admission = admission;
      this.entries = entries;
      this.startNanos = startNanos;
    }
  }

  final int shard;
  final Partition journalPartition;
  final Partition overflowPartition;
  final RetryAfterScheduler retrySchedule;

  private final ShardClient client;

  /** Oldest first. */
  private final Set<Call> calls = new LinkedHashSet<>();

  private int paymentCount;

  /** Updated only by responses, so that a failover does not lower it. */
  private double paymentsPerSecond;

  private long lastResponseNanos;
  private long lastOverloadNanos;
  private long lastRejectionNanos;

  /** Whether the leader has rejected calls since its last response. */
  private boolean isRejecting;

  ShardAdmission(int shard, ShardClient client, long nowNanos) {
    this.shard = shard;
    this.client = client;
    journalPartition = new Partition(shard);
    overflowPartition = new Partition(shard, true);
    retrySchedule = new RetryAfterScheduler(nowNanos, MIN_RETRIES_PER_SECOND);
    lastResponseNanos = nowNanos;
    lastOverloadNanos = nowNanos - SETTLEMENT_NANOS;
  }

  int getPaymentCount() {
    return paymentCount;
  }

  boolean isAvailable() {
    return client.isShardAvailable(shard);
  }

  /** Returns whether the shard has no known leader, or has not answered in time. */
  boolean isDown() {
    return !isAvailable() || client.isFailingOver(shard);
  }

  /** Returns whether the queue has room for a packet first refused {@code waitedSeconds} ago. */
  boolean hasRoom(int waitedSeconds, long nowNanos) {
    double maxCount =
        Math.max(
            BURST_WAIT_SECONDS * paymentsPerSecond,
            Math.max(MIN_GATEWAY_BURST_COUNT, MIN_BURST_COUNT / countGateways()));
    if (nowNanos - lastOverloadNanos < OVERLOAD_NANOS) {
      double waitSeconds = OVERLOAD_WAIT_SECONDS + WAIT_SECONDS_PER_WAITED_SECOND * waitedSeconds;
      maxCount = Math.min(maxCount, waitSeconds * getAssumedRate());
    }
    return isResponsive(nowNanos) && client.countUnsentPayments(shard) < maxCount;
  }

  /** Returns how many payments of the overflow log the queue takes now. */
  int countSpareSlots(long nowNanos) {
    return isResponsive(nowNanos) && nowNanos - lastOverloadNanos >= OVERLOAD_NANOS / 3
        ? (int) Math.ceil(SPARE_WAIT_SECONDS * getAssumedRate()) - client.countUnsentPayments(shard)
        : 0;
  }

  /** Returns the payments that the shard decides for this gateway in {@code seconds}. */
  int countPaymentsIn(double seconds) {
    return (int) Math.ceil(seconds * getAssumedRate());
  }

  /** Returns whether a phone that got {@code pending} might not get its receipt within 30 s. */
  boolean wasOverloaded(long nowNanos) {
    return nowNanos - lastOverloadNanos < SETTLEMENT_NANOS;
  }

  void recordOverload(long nowNanos) {
    lastOverloadNanos = nowNanos;
  }

  /** Records that the leader has rejected calls as overloaded until their timeout. */
  void recordRejection(long nowNanos) {
    recordOverload(nowNanos);
    isRejecting = true;
    lastRejectionNanos = nowNanos;
  }

  void addCall(Call call) {
    calls.add(call);
    paymentCount += call.entries.size();
  }

  void removeCall(Call call, boolean hasResponse, long nowNanos) {
    calls.remove(call);
    paymentCount -= call.entries.size();
    if (hasResponse) {
      paymentsPerSecond *= Math.exp((double) (lastResponseNanos - nowNanos) / RATE_WINDOW_NANOS);
      paymentsPerSecond += call.entries.size() * 1e9 / RATE_WINDOW_NANOS;
      lastResponseNanos = nowNanos;
      isRejecting = false;
      retrySchedule.recordVerdicts(call.entries.size(), nowNanos);
    }
  }

  private boolean isResponsive(long nowNanos) {
    return isAvailable()
        && !(isRejecting && nowNanos - lastRejectionNanos < OVERLOAD_NANOS)
        && (calls.isEmpty() || nowNanos - calls.iterator().next().startNanos < MAX_AGE_NANOS);
  }

  private double getAssumedRate() {
    return Math.max(paymentsPerSecond, MIN_OVERLOAD_RATE / countGateways());
  }

  private int countGateways() {
    return Math.max(1, client.getTopology().gateways().size());
  }
}
