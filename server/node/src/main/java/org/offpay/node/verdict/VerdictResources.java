package org.offpay.node.verdict;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.crypto.CryptoWorkers;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.io.CriticalThreads;
import org.offpay.ledger.Ledger;

/** The keys, table and threads that the {@link VerdictService}s of one bank share on a node. */
public final class VerdictResources implements AutoCloseable {
  /** How a payment of a call was handled. */
  enum Handling {
    /** Found in the decision table, so it needed no verification. */
    TABLE,
    /** Joined an identical payment in progress. */
    JOINED,
    /** Verified. */
    PROCESSED,
    /** Unlikely to settle, and refused for overload. */
    REFUSED
  }

  /** Bounds a start's reads. It covers a node's part of 100 million payments on 24 nodes. */
  private static final long MAX_LOADED_COUNT = 16_000_000;

  /**
   * Without this fixed cost, a lightly loaded node would seem slow, because its batches are small.
   */
  private static final long BATCH_OVERHEAD_MICROS = 5L * SignatureScheduler.LIBRARY_MICROS;

  final BatchVerifier batchVerifier;
  final CryptoWorkers workers;
  final DecisionTable table;
  final SignatureScheduler newPayments;
  final SignatureScheduler doubtfulPayments;

  /** For the calls that would have to wait for the ledger's lock on a network thread. */
  final ExecutorService screeningExecutor =
      Executors.newFixedThreadPool(2, new DefaultThreadFactory("screening", true));

  private final Supplier<@Nullable OnlineKeys> keySource;
  private final ScheduledExecutorService loaderExecutor =
      CriticalThreads.createScheduler("decision-loader");
  private final AtomicInteger loaderCount = new AtomicInteger();
  private final Map<Handling, LongAdder> uploadCounts = new EnumMap<>(Handling.class);
  private final LongAdder signatureCount = new LongAdder();

  /** While {@code keySource} returns null, decisions are answered without a signature. */
  public VerdictResources(
      Supplier<@Nullable OnlineKeys> keySource,
      BatchVerifier batchVerifier,
      CryptoWorkers workers,
      long maxTableBytes) {
    this.keySource = keySource;
    this.batchVerifier = batchVerifier;
    this.workers = workers;
    newPayments = new SignatureScheduler(workers, batchVerifier, workers.getThreadCount());
    doubtfulPayments =
        new SignatureScheduler(workers, batchVerifier, Math.max(1, workers.getThreadCount() / 4));
    table = new DecisionTable(maxTableBytes);
    Arrays.stream(Handling.values())
        .forEach(handling -> uploadCounts.put(handling, new LongAdder()));
  }

  public void registerMetrics(MeterRegistry registry) {
    for (Handling handling : Handling.values()) {
      FunctionCounter.builder(
              "offpay.node.uploads", this, resources -> resources.getUploadCount(handling))
          .tag("handling", handling.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    FunctionCounter.builder("offpay.node.verdicts.signed", signatureCount, LongAdder::sum)
        .register(registry);
    Gauge.builder("offpay.node.decision.table.entries", table::countEntries).register(registry);
    Gauge.builder("offpay.node.decision.table.size", table::getSizeBytes)
        .baseUnit("bytes")
        .register(registry);
  }

  /** Returns how long the oldest work for a likely valid payment has waited for a thread. */
  public long getWaitNanos() {
    return Math.max(workers.getWaitNanos(), newPayments.getWaitNanos());
  }

  /** Returns the time that the cryptography so far takes on one thread of the nominal speed. */
  public long getNominalNanos() {
    return TimeUnit.MICROSECONDS.toNanos(
        batchVerifier.getBatchCount() * BATCH_OVERHEAD_MICROS
            + batchVerifier.getBatchedCount() * SignatureScheduler.BATCHED_MICROS
            + batchVerifier.getLibraryCount() * SignatureScheduler.LIBRARY_MICROS
            + signatureCount.sum() * VerdictService.SIGNATURE_MICROS);
  }

  /** Returns the share of its full rate that a thread reaches with the verifier's current state. */
  public double getEfficiency() {
    return (double) (SignatureScheduler.BATCHED_MICROS + VerdictService.SIGNATURE_MICROS)
        / (SignatureScheduler.getHintedMicros(batchVerifier) + VerdictService.SIGNATURE_MICROS);
  }

  @Nullable OnlineKeys findKeys() {
    return keySource.get();
  }

  void countUploads(Handling handling, int count) {
    requireNonNull(uploadCounts.get(handling)).add(count);
  }

  long getUploadCount(Handling handling) {
    return requireNonNull(uploadCounts.get(handling)).sum();
  }

  void countSignature() {
    signatureCount.increment();
  }

  /** The replicas of a node load equal shares of the table. */
  DecisionLoader startLoader(Supplier<Ledger> ledgerSource) {
    loaderCount.incrementAndGet();
    return new DecisionLoader(
        ledgerSource,
        table,
        () ->
            Math.min(MAX_LOADED_COUNT, table.getGenerationCapacity())
                / Math.max(1, loaderCount.get()),
        loaderExecutor);
  }

  void stopLoader(DecisionLoader loader) {
    loader.close();
    loaderCount.decrementAndGet();
  }

  /** Leaves the verifier and the workers open. */
  @Override
  public void close() {
    screeningExecutor.shutdown();
    loaderExecutor.shutdown();
    table.close();
  }
}
