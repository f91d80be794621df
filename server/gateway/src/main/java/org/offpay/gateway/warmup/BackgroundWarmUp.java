package org.offpay.gateway.warmup;

import java.io.IOException;
import java.time.Duration;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.gateway.sync.PublicPort;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warms a gateway up while it already serves, with its listener in slow start. Synthetic requests
 * end as soon as real load arrives, which needs the CPU and warms the same code. A failure only
 * costs speed, so it is logged.
 */
public final class BackgroundWarmUp implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(BackgroundWarmUp.class);

  /** Above health checks and operators' commands, and a fraction of a second of a storm. */
  private static final long LOAD_REQUEST_COUNT = 100;

  /** Real load completes the warm-up after this many requests, or after the timeout. */
  private static final long WARM_REQUEST_COUNT = 4_000;

  private static final Duration REAL_LOAD_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 5_000;

  private final PublicPort port;
  private final long deadlineNanos;
  private final Thread thread;
  private volatile boolean isClosed;

  /** A {@code maxDuration} of zero skips the warm-up. */
  public BackgroundWarmUp(
      GatewayWarmUp warmUp, BatchVerifier verifier, Duration maxDuration, PublicPort port) {
    this.port = port;
    deadlineNanos = System.nanoTime() + maxDuration.toNanos();
    thread = new Thread(() -> runWarmUp(warmUp, verifier), "warm-up");
    thread.setDaemon(true);
    if (!maxDuration.isZero()) {
      port.getHttpsListener().setSlowStart(true);
      thread.start();
    }
  }

  public boolean isRunning() {
    return thread.isAlive();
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

  private void runWarmUp(GatewayWarmUp warmUp, BatchVerifier verifier) {
    try {
      // The requests must take the verification path that real ones will.
      while (verifier.getState() == BatchVerifier.State.WARMING_UP && !isPreempted()) {
        verifier.awaitWarmUp(POLL_INTERVAL);
      }
      int percentage = isPreempted() ? 0 : warmUp.sendRequests(this::isPreempted);
      if (percentage < 100) {
        waitForRealLoad();
      }
      logger.info(
          "Warmed up with {}% of the synthetic requests and {} real ones",
          percentage, port.getRequestCount());
    } catch (IOException | InterruptedException | RuntimeException e) {
      logger.warn("Warm-up failed, so the first requests will be slow", e);
    } finally {
      port.getHttpsListener().setSlowStart(false);
    }
  }

  private void waitForRealLoad() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!isExpired()
        && port.getRequestCount() < WARM_REQUEST_COUNT
        && System.nanoTime() - startNanos < REAL_LOAD_TIMEOUT.toNanos()) {
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  private boolean isPreempted() {
    return isExpired() || port.getRequestCount() >= LOAD_REQUEST_COUNT;
  }

  private boolean isExpired() {
    return isClosed || System.nanoTime() - deadlineNanos > 0;
  }
}
