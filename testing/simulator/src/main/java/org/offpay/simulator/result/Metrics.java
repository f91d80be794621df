package org.offpay.simulator.result;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.relay.wire.ItemIds;

/** The counters and payment traces of a running partition. Thread-safe. */
public final class Metrics {
  private static final int NEVER = PaymentTrace.NEVER;

  private final Map<Counter, LongAdder> counters = new EnumMap<>(Counter.class);
  private final Map<Long, PaymentTrace> traces = new ConcurrentHashMap<>();
  private final Map<Long, Long> verdictHashes = new ConcurrentHashMap<>();

  public Metrics() {
    for (Counter counter : Counter.values()) {
      counters.put(counter, new LongAdder());
    }
  }

  /** Returns 64 bits of the SHA-256 of all the verdict's bytes. */
  public static long hashVerdict(Verdict verdict) {
    return ByteBuffer.wrap(Sha256.computeDigest(verdict.encode())).getLong();
  }

  public void incrementCounter(Counter counter) {
    addToCounter(counter, 1);
  }

  public void addToCounter(Counter counter, long value) {
    requireNonNull(counters.get(counter)).add(value);
  }

  public long getCounter(Counter counter) {
    return requireNonNull(counters.get(counter)).sum();
  }

  public Map<Counter, Long> readCounters() {
    Map<Counter, Long> values = new EnumMap<>(Counter.class);
    counters.forEach((counter, adder) -> values.put(counter, adder.sum()));
    return values;
  }

  public List<PaymentTrace> listTraces() {
    return List.copyOf(traces.values());
  }

  public void recordAcceptance(PaymentId paymentId, int timeSeconds) {
    mergeTrace(new PaymentTrace(computeKey(paymentId), timeSeconds, NEVER, NEVER, 0));
  }

  public void recordSellerVerdict(PaymentId paymentId, int timeSeconds) {
    mergeTrace(new PaymentTrace(computeKey(paymentId), NEVER, NEVER, timeSeconds, 0));
  }

  public void recordUpload(int packetCount, List<Verdict> verdicts, int timeSeconds) {
    addToCounter(Counter.UPLOADED_PACKETS, packetCount);
    addToCounter(Counter.UNDECIDED_UPLOADS, packetCount - verdicts.size());
    for (Verdict verdict : verdicts) {
      if (verdict.subject() instanceof PaymentId paymentId) {
        mergeTrace(new PaymentTrace(computeKey(paymentId), NEVER, timeSeconds, NEVER, 1));
        long hash = hashVerdict(verdict);
        if (verdictHashes.computeIfAbsent(ItemIds.getPrefix(paymentId), prefix -> hash) != hash) {
          incrementCounter(Counter.DIVERGENT_VERDICTS);
        }
      } else {
        incrementCounter(Counter.INVALID_UPLOADS);
      }
    }
  }

  private void mergeTrace(PaymentTrace trace) {
    traces.merge(trace.key(), trace, PaymentTrace::mergeWith);
  }

  private static long computeKey(PaymentId paymentId) {
    return ItemIds.getPrefix(paymentId) >>> Short.SIZE;
  }
}
