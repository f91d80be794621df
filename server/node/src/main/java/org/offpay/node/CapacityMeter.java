package org.offpay.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.offpay.consensus.LeaderLoad;

/**
 * Measures how much leaders' work this node can do, and whether that work waits for the CPU.
 *
 * <p>The capacity is the number of crypto threads times their speed, which is the nominal time of
 * their operations over the elapsed time. That shows slow cores, other tenants, throttling and
 * pauses alike. Forgeries need more operations, but do not lower the speed. A saturated node
 * reports its speed of the last moment, and another that of its recent work, which returns to the
 * nominal value after a minute without any.
 */
final class CapacityMeter {
  static final long SAMPLE_INTERVAL_MILLIS = 50;

  /** A count instead of a time, so that one pause is not saturation. */
  static final int SATURATED_SAMPLE_COUNT = 3;

  /** Gateways keep the rest of a backlog to themselves once a call takes 200 ms. */
  private static final long SATURATED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** A sample that is this far from the previous one has itself waited for the CPU. */
  private static final long SATURATED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(90);

  private static final double SATURATED_UTILIZATION = 0.9;

  /** With fewer busy threads than this, too little is measured for a leader to move. */
  private static final double MIN_BUSY_THREAD_COUNT = 0.25;

  /** The weight that earlier samples keep. It halves in about 0.2 s. */
  private static final double DECAY = 0.85;

  /** The same for the speed of a node that is not saturated. It halves in about 5 s. */
  private static final double SLOW_DECAY = 0.993;

  /**
   * This much work at the nominal speed is added to the samples, and outweighs a few short jobs.
   */
  private static final double PRIOR_NANOS = 1e6;

  /**
   * The work of the crypto threads since the start.
   *
   * @param busyNanos its elapsed time
   * @param nominalNanos its time at the nominal speed
   * @param efficiency the share of a thread's full rate that the code reaches now
   */
  record Usage(long busyNanos, long nominalNanos, double efficiency) {}

  private final int threadCount;
  private final Supplier<Usage> usageSource;
  private final List<LongSupplier> waitSources;

  // Confined to the sampling thread.
  private Usage previousUsage;
  private long previousNanos;
  private double nominalNanos;
  private double busyNanos;
  private double elapsedNanos;
  private double slowNominalNanos;
  private double slowBusyNanos;
  private long saturatedSampleCount;

  private volatile LeaderLoad load;

  /**
   * Each of {@code waitSources} gives the nanoseconds that the oldest work of a queue has waited.
   */
  CapacityMeter(
      int threadCount, Supplier<Usage> usageSource, List<LongSupplier> waitSources, long nowNanos) {
    this.threadCount = threadCount;
    this.usageSource = usageSource;
    this.waitSources = waitSources;
    previousUsage = usageSource.get();
    previousNanos = nowNanos;
    load = new LeaderLoad(threadCount * previousUsage.efficiency(), 0, 0);
  }

  /** Returns a wait source that times one empty task at a time on {@code executor}. */
  static LongSupplier createProbe(Executor executor) {
    return new LongSupplier() {
      private long startNanos;
      private volatile boolean isQueued;
      private volatile long lastWaitNanos;

      @Override
      public long getAsLong() {
        if (isQueued) {
          return Math.max(lastWaitNanos, System.nanoTime() - startNanos);
        }
        long waitNanos = lastWaitNanos;
        isQueued = true;
        startNanos = System.nanoTime();
        executor.execute(
            () -> {
              lastWaitNanos = System.nanoTime() - startNanos;
              isQueued = false;
            });
        return waitNanos;
      }
    };
  }

  void registerMetrics(MeterRegistry registry) {
    Gauge.builder("offpay.node.leader.capacity", () -> load.capacity())
        .description("Crypto threads times their measured speed")
        .register(registry);
    Gauge.builder("offpay.node.leader.utilization", () -> load.utilization())
        .description("The busy share of the crypto threads")
        .register(registry);
  }

  /** May be called on any thread. */
  LeaderLoad getLoad() {
    return load;
  }

  void takeSample(long nowNanos) {
    Usage usage = usageSource.get();
    long intervalNanos = Math.max(1, nowNanos - previousNanos);
    long addedBusyNanos = usage.busyNanos() - previousUsage.busyNanos();
    long addedNominalNanos = usage.nominalNanos() - previousUsage.nominalNanos();
    previousUsage = usage;
    previousNanos = nowNanos;
    elapsedNanos = elapsedNanos * DECAY + intervalNanos;
    busyNanos = busyNanos * DECAY + addedBusyNanos;
    nominalNanos = nominalNanos * DECAY + addedNominalNanos;
    slowBusyNanos = slowBusyNanos * SLOW_DECAY + addedBusyNanos;
    slowNominalNanos = slowNominalNanos * SLOW_DECAY + addedNominalNanos;

    long waitNanos = waitSources.stream().mapToLong(LongSupplier::getAsLong).max().orElse(0);
    boolean isSaturated =
        waitNanos >= SATURATED_WAIT_NANOS
            || intervalNanos >= SATURATED_INTERVAL_NANOS
            || addedBusyNanos > SATURATED_UTILIZATION * threadCount * intervalNanos;
    saturatedSampleCount = isSaturated ? saturatedSampleCount + 1 : 0;
    // The latest sample is a lower bound, so a node that has recovered from a pause is not slow.
    double currentSpeed =
        Math.max(
            (nominalNanos + PRIOR_NANOS) / (busyNanos + PRIOR_NANOS),
            (double) addedNominalNanos / Math.max(addedBusyNanos, intervalNanos));
    double busyThreadCount = busyNanos / elapsedNanos;
    long saturatedMillis =
        saturatedSampleCount >= SATURATED_SAMPLE_COUNT && busyThreadCount >= MIN_BUSY_THREAD_COUNT
            ? saturatedSampleCount * SAMPLE_INTERVAL_MILLIS
            : 0;
    // The minimum, so that contention which slows all nodes does not make this one look better.
    double recentSpeed = (slowNominalNanos + PRIOR_NANOS) / (slowBusyNanos + PRIOR_NANOS);
    double speed = saturatedMillis > 0 ? currentSpeed : Math.min(currentSpeed, recentSpeed);
    load =
        new LeaderLoad(
            threadCount * speed * usage.efficiency(),
            Math.min(1, busyThreadCount / threadCount),
            saturatedMillis);
  }
}
