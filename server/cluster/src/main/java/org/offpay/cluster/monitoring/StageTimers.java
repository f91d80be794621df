package org.offpay.cluster.monitoring;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Histograms of the time that batches of payments spend in each stage. Thread-safe. */
public final class StageTimers {
  /** The stages in the order in which a new payment passes them. */
  public enum Stage {
    /** Gateway: from the receipt of a batch's oldest packet until a thread takes the batch. */
    OPEN_QUEUE,
    /** Gateway: opening a batch. */
    OPEN,
    /** Gateway: the wait for the next dispatch, and for credit. */
    DISPATCH,
    /** Gateway: the round trip to the leader, which includes the node's stages. */
    SHARD_CALL,
    /** Node: from the arrival of a batch's oldest payment until its signatures are verified. */
    VERIFY,
    /** Node: screening a call, and reading the decisions of its copies. */
    LOOKUP,
    /** Node: the wait for the next log entry. */
    ENTRY_QUEUE,
    /** Node: from the proposal of an entry until the apply thread takes it. */
    COMMIT,
    /** Node: deciding an entry. */
    APPLY,
    /** Node: from the decisions until they are signed. */
    SIGN,
    /** Gateway: from the leader's response until the verdicts are encoded. */
    ANSWER
  }

  private static final Duration[] BUCKET_BOUNDS =
      LongStream.of(1, 2, 5, 10, 15, 20, 30, 45, 65, 100, 150, 250, 500, 1000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final CompositeMeterRegistry registries = new CompositeMeterRegistry();
  private final Map<Stage, Timer> timers = new ConcurrentHashMap<>();

  /** Publishes what is recorded from now on. A stage appears with its first batch. */
  public void registerMetrics(MeterRegistry registry) {
    registries.add(registry);
  }

  public void recordStage(Stage stage, long durationNanos) {
    timers.computeIfAbsent(stage, this::createTimer).record(durationNanos, TimeUnit.NANOSECONDS);
  }

  private Timer createTimer(Stage stage) {
    return Timer.builder("offpay.stage.duration")
        .description("Time that a batch of payments spends in one stage")
        .tag("stage", stage.name().toLowerCase(Locale.ROOT))
        .serviceLevelObjectives(BUCKET_BOUNDS)
        .register(registries);
  }
}
