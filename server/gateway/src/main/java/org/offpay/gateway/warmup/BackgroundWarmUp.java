package org.offpay.gateway.warmup;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.offpay.crypto.batch.BatchVerifier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link WarmUp} while the gateway already serves. It ends as soon as real load arrives,
 * which needs the CPU and warms the same code. A failure only costs speed, so it is logged.
 */
public final class BackgroundWarmUp implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(BackgroundWarmUp.class);

  /** Far above health checks and operators' commands, and a fraction of a second of a storm. */
  private static final long LOAD_REQUEST_COUNT = 300;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 5_000;

  private final BooleanSupplier isCancelled;
  private final Thread thread;
  private volatile boolean isClosed;

  /** A {@code maxDuration} of zero skips the warm-up. */
  public BackgroundWarmUp(
      WarmUp warmUp, BatchVerifier verifier, Duration maxDuration, LongSupplier realRequestCount) {
    long deadlineNanos = System.nanoTime() + maxDuration.toNanos();
    isCancelled =
        () ->
            isClosed
                || System.nanoTime() - deadlineNanos > 0
                || realRequestCount.getAsLong() >= LOAD_REQUEST_COUNT;
    thread = new Thread(() -> runWarmUp(warmUp, verifier), "warm-up");
    thread.setDaemon(true);
    if (!maxDuration.isZero()) {
      thread.start();
    }
  }

  public boolean isRunning() {
    return thread.isAlive() && !isCancelled.getAsBoolean();
  }

  @Override
  public void close() {
    isClosed = true;
    try {
      thread.join(SHUTDOWN_TIMEOUT_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runWarmUp(WarmUp warmUp, BatchVerifier verifier) {
    try {
      // The requests must take the verification path that real ones will.
      while (verifier.getState() == BatchVerifier.State.WARMING_UP && !isCancelled.getAsBoolean()) {
        verifier.awaitWarmUp(POLL_INTERVAL);
      }
      int percentage = isCancelled.getAsBoolean() ? 0 : warmUp.sendRequests(isCancelled);
      logger.info("Completed {}% of the warm-up", percentage);
    } catch (IOException | InterruptedException | RuntimeException e) {
      logger.warn("Warm-up failed, so the first requests will be slow", e);
    }
  }
}
