package org.offpay.crypto.batch;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.crypto.CryptoProvider;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state that the signature batches of one process share: whether the batch equation is in use,
 * and counters. Verdicts are the library's in every state. Thread-safe.
 */
public final class BatchVerifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BatchVerifier.class);

  /** The library rechecks one accepted signature in this many, which adds 1% to their cost. */
  private static final int RECHECK_INTERVAL = 1_024;

  static final int WARM_UP_DEMAND_COUNT = 20_000;

  /** In every state but {@code ACTIVE}, the library verifies all signatures. */
  public enum State {
    WARMING_UP,
    ACTIVE,
    /** The processor or the JVM cannot run the equation faster than the library. */
    UNSUPPORTED,
    /** The equation gave a wrong result or threw, and stays off until the process restarts. */
    FAILED
  }

  /** What a batch needs to use the equation. */
  record Acceleration(Supplier<BatchEquation> equationFactory, BatchBudget budget) {}

  private final CryptoProvider library;
  private final LongSupplier cpuClock;
  private final int recheckInterval;
  private final LongAdder batchedCount = new LongAdder();
  private final LongAdder libraryCount = new LongAdder();
  private final LongAdder batchCount = new LongAdder();
  private final Thread warmUpThread = new Thread(this::warmUp, "batch-verifier-warm-up");
  private final AtomicBoolean isWarmUpStarted = new AtomicBoolean();
  private volatile State state = State.WARMING_UP;
  private volatile @Nullable Acceleration acceleration;

  BatchVerifier(CryptoProvider library, LongSupplier cpuClock, int recheckInterval) {
    this.library = library;
    this.cpuClock = cpuClock;
    this.recheckInterval = recheckInterval;
  }

  /** Returns a verifier that is usable at once, and warms up on a background thread. */
  public static BatchVerifier start(CryptoProvider library) {
    BatchVerifier verifier = startOnDemand(library);
    verifier.startWarmUp();
    return verifier;
  }

  /** Like {@link #start}, but warms up only once the library has taken a quarter of that time. */
  public static BatchVerifier startOnDemand(CryptoProvider library) {
    return new BatchVerifier(
        library, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, RECHECK_INTERVAL);
  }

  private void startWarmUp() {
    if (!isWarmUpStarted.getAndSet(true)) {
      warmUpThread.setDaemon(true);
      warmUpThread.start();
    }
  }

  /** Returns an empty batch, for one thread to reuse. It grows to about 2 MB. */
  public SignatureBatch createBatch() {
    return new SignatureBatch(this, library, cpuClock, recheckInterval, /* isIsolated= */ false);
  }

  /** Returns a batch with its own budget, so that its bad signatures slow no other batch. */
  public SignatureBatch createIsolatedBatch() {
    return new SignatureBatch(this, library, cpuClock, recheckInterval, /* isIsolated= */ true);
  }

  /** Returns the batch size beyond which a signature gets no cheaper. It changes over time. */
  public int getPreferredBatchSize() {
    return state == State.ACTIVE ? Blocks.PREFERRED_COUNT * Blocks.SIZE : 1;
  }

  public State getState() {
    return state;
  }

  /** Waits until the state is no longer {@code WARMING_UP}, for at most {@code timeout}. */
  public void awaitWarmUp(Duration timeout) throws InterruptedException {
    TimeUnit.NANOSECONDS.timedJoin(warmUpThread, timeout.toNanos());
  }

  /** Returns how many signatures the batch equation has accepted. */
  public long getBatchedCount() {
    return batchedCount.sum();
  }

  /** Returns in how many batches the equation has accepted a signature. */
  public long getBatchCount() {
    return batchCount.sum();
  }

  /** Returns how many signatures the library has decided. */
  public long getLibraryCount() {
    return libraryCount.sum();
  }

  @Override
  public void close() {
    isWarmUpStarted.set(true);
    warmUpThread.interrupt();
  }

  /** Returns null unless the state is {@code ACTIVE}. */
  @Nullable Acceleration getAcceleration() {
    return state == State.ACTIVE ? acceleration : null;
  }

  void activate(Acceleration newAcceleration) {
    acceleration = newAcceleration;
    state = State.ACTIVE;
  }

  void disable(Throwable cause) {
    state = State.FAILED;
    LOG.error("Batch verification failed and is off until this process restarts", cause);
  }

  void recordVerdicts(int acceptedCount, int totalCount) {
    batchedCount.add(acceptedCount);
    batchCount.add(Math.min(1, acceptedCount));
    libraryCount.add(totalCount - acceptedCount);
    if (state == State.WARMING_UP && libraryCount.sum() >= WARM_UP_DEMAND_COUNT) {
      startWarmUp();
    }
  }

  private void warmUp() {
    try {
      String missingRequirement = BatchWarmUp.findMissingRequirement();
      if (missingRequirement != null) {
        markUnsupported(missingRequirement);
        return;
      }
      Blinding blinding = Blinding.generate(createRandom());
      Supplier<BatchEquation> equationFactory = () -> new BatchEquation(blinding, createRandom());
      var warmUp = new BatchWarmUp(library, cpuClock, createRandom());
      CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
      if (warmUp.runUntilFaster(equationFactory.get(), compiler::getTotalCompilationTime)) {
        activate(new Acceleration(equationFactory, new BatchBudget(warmUp.measureLibraryNanos())));
        LOG.info("Signatures are verified in batches");
      } else {
        markUnsupported("batches did not become faster than the library");
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException | LinkageError e) {
      disable(e);
    }
  }

  private void markUnsupported(String reason) {
    state = State.UNSUPPORTED;
    LOG.info("Signatures are verified one at a time, because {}", reason);
  }

  /** Unlike the default algorithm, instances of this one share no lock. */
  private static SecureRandom createRandom() {
    try {
      return SecureRandom.getInstance("DRBG");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the platform provides no DRBG", e);
    }
  }
}
