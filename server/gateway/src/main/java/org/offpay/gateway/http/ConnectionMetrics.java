package org.offpay.gateway.http;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** The meters of one listener's connections. */
final class ConnectionMetrics {
  /** Why the server closed a connection that its client had left open. */
  enum DropReason {
    CONNECTION_LIMIT,
    BUFFER_LIMIT,
    IDLE_TIMEOUT,
    OVERLOAD,
    SLOW_START
  }

  private static final String PREFIX = "offpay.gateway.";

  /** The uploads that have waited for the byte budget, and that no handler has got yet. */
  final AtomicInteger delayedUploadCount = new AtomicInteger();

  private final MeterRegistry registry;
  private final Tags tags;
  private final Counter completedHandshakes;
  private final Counter failedHandshakes;
  private final Counter acceptPauses;
  private final LongAdder requestCount = new LongAdder();
  private final Map<DropReason, Counter> dropsByReason = new EnumMap<>(DropReason.class);

  ConnectionMetrics(MeterRegistry registry, String listenerName) {
    this.registry = registry;
    tags = Tags.of("listener", listenerName);
    completedHandshakes = registry.counter(PREFIX + "handshakes", tags.and("result", "completed"));
    failedHandshakes = registry.counter(PREFIX + "handshakes", tags.and("result", "failed"));
    acceptPauses = registry.counter(PREFIX + "accept.pauses", tags);
    registry.more().counter(PREFIX + "requests", tags, requestCount);
    for (DropReason reason : DropReason.values()) {
      Tags reasonTags = tags.and("reason", reason.name().toLowerCase(Locale.ROOT));
      dropsByReason.put(reason, registry.counter(PREFIX + "connections.dropped", reasonTags));
    }
  }

  void registerGauges(Supplier<Number> openCount, int maxConnectionCount) {
    Gauge.builder(PREFIX + "connections.open", openCount).tags(tags).register(registry);
    Gauge.builder(PREFIX + "connections.limit", () -> maxConnectionCount)
        .tags(tags)
        .register(registry);
  }

  void countHandshake(boolean isCompleted) {
    (isCompleted ? completedHandshakes : failedHandshakes).increment();
  }

  void countRequest() {
    requestCount.increment();
  }

  long getRequestCount() {
    return requestCount.sum();
  }

  void countAcceptPause() {
    acceptPauses.increment();
  }

  void countDrop(DropReason reason) {
    requireNonNull(dropsByReason.get(reason)).increment();
  }
}
