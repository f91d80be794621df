package org.offpay.gateway.packets;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.upload.RefusalScope;

/** Counters of the packet path. */
final class PacketMetrics {
  /** How an uploaded packet was handled. */
  enum Handling {
    /** Answered from this gateway's verdict cache. */
    LOCAL_CACHE,
    /** Joined the computation of a concurrent copy. */
    JOINED,
    /** Opened, and passed to its shard or rejected. */
    PROCESSED,

    /** Refused without being opened. */
    REFUSED
  }

  private final Map<Handling, Counter> uploadCounters;
  private final Map<Outcome, Counter> verdictCounters;
  private final Map<RefusalScope, Counter> refusalCounters;
  private final Counter discardCounter;
  private final Counter signatureCounter;

  PacketMetrics(MeterRegistry registry) {
    uploadCounters =
        registerCounters(registry, "offpay.gateway.uploads", "handling", Handling.class);
    verdictCounters =
        registerCounters(registry, "offpay.gateway.verdicts", "outcome", Outcome.class);
    refusalCounters =
        registerCounters(registry, "offpay.gateway.refusals", "scope", RefusalScope.class);
    signatureCounter =
        Counter.builder("offpay.gateway.verdicts.signed")
            .description("Verdicts that no node had signed")
            .register(registry);
    discardCounter =
        Counter.builder("offpay.gateway.packets.discarded")
            .description("Refused packets that the spool could not keep")
            .register(registry);
  }

  void countDiscarded(int packetCount) {
    discardCounter.increment(packetCount);
  }

  long getDiscardedCount() {
    return (long) discardCounter.count();
  }

  void countUploads(Handling handling, int packetCount) {
    requireNonNull(uploadCounters.get(handling)).increment(packetCount);
  }

  void countRefusal(RefusalScope scope) {
    requireNonNull(refusalCounters.get(scope)).increment();
  }

  void countSignature() {
    signatureCounter.increment();
  }

  void countVerdict(Outcome outcome) {
    requireNonNull(verdictCounters.get(outcome)).increment();
  }

  private static <E extends Enum<E>> Map<E, Counter> registerCounters(
      MeterRegistry registry, String name, String tag, Class<E> type) {
    Map<E, Counter> counters = new EnumMap<>(type);
    for (E constant : type.getEnumConstants()) {
      counters.put(constant, registry.counter(name, tag, constant.name().toLowerCase(Locale.ROOT)));
    }
    return counters;
  }
}
