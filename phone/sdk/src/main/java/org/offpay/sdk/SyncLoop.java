package org.offpay.sdk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.wallet.SyncResult;

/**
 * Synchronizes a phone on a thread of its own while it has a network: on request, with backoff
 * while packets are undecided, and otherwise about every 15 minutes. Thread-safe.
 */
public final class SyncLoop implements AutoCloseable {
  private static final long MEAN_IDLE_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(15);

  private final OffpayPhone phone;
  private final Consumer<Outcome> listener;
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(1, task -> new Thread(task, "offpay-sync"));
  private final List<CompletableFuture<Void>> requests = new ArrayList<>();
  private @Nullable ScheduledFuture<?> nextRun;
  private boolean hasNetwork;
  private long notBeforeNanos = System.nanoTime();

  /** How a synchronization ended. Exactly one component is null. */
  public record Outcome(@Nullable SyncResult result, @Nullable Exception failure) {}

  /** Starts without a network. {@code listener} runs on the loop's thread. */
  public SyncLoop(OffpayPhone phone, Consumer<Outcome> listener) {
    this.phone = phone;
    this.listener = listener;
    executor.setRemoveOnCancelPolicy(true);
  }

  /** Reports that the phone has found or lost a network. */
  public synchronized void setNetworkAvailable(boolean isAvailable) {
    hasNetwork = isAvailable;
    if (isAvailable) {
      requestSync();
    }
  }

  /**
   * Synchronizes as soon as the bank's last refusal permits. The result completes when that attempt
   * has ended, whatever its outcome, or at once without a network.
   */
  public synchronized CompletableFuture<Void> requestSync() {
    CompletableFuture<Void> request = new CompletableFuture<>();
    if (!hasNetwork || executor.isShutdown()) {
      request.complete(null);
      return request;
    }
    requests.add(request);
    scheduleRun(0);
    return request;
  }

  /** Runs tasks between synchronizations, so that a load or a refund overlaps none. */
  public Executor getExecutor() {
    return executor;
  }

  /** Interrupts a running call, and waits for its end. */
  @Override
  public void close() {
    synchronized (this) {
      executor.shutdownNow();
    }
    try {
      executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    takeRequests().forEach(request -> request.complete(null));
  }

  private void runSynchronization() {
    List<CompletableFuture<Void>> served = takeRequests();
    try {
      if (isNetworkAvailable()) {
        listener.accept(synchronizePhone());
      }
    } finally {
      served.forEach(request -> request.complete(null));
    }
  }

  private Outcome synchronizePhone() {
    Outcome outcome;
    boolean needsRetry;
    try {
      outcome = new Outcome(phone.synchronize(), null);
      needsRetry = phone.hasUndecidedPackets();
    } catch (IOException | RuntimeException e) {
      outcome = new Outcome(null, e);
      needsRetry =
          e instanceof IOException || (e instanceof ApiException refusal && refusal.isRetryable());
    }
    scheduleNextRun(needsRetry, outcome.failure() instanceof IOException);
    return outcome;
  }

  private synchronized void scheduleNextRun(boolean needsRetry, boolean isNetworkFailure) {
    long delayMillis =
        needsRetry
            ? phone.drawRetryDelay().toMillis()
            : (long) (MEAN_IDLE_INTERVAL_MILLIS * (0.5 + Math.random()));
    if (needsRetry && !isNetworkFailure) {
      notBeforeNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    }
    scheduleRun(requests.isEmpty() ? delayMillis : 0);
  }

  private synchronized void scheduleRun(long delayMillis) {
    if (nextRun != null) {
      nextRun.cancel(/* mayInterruptIfRunning= */ false);
    }
    if (!executor.isShutdown()) {
      long delayNanos =
          Math.max(TimeUnit.MILLISECONDS.toNanos(delayMillis), notBeforeNanos - System.nanoTime());
      nextRun = executor.schedule(this::runSynchronization, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private synchronized boolean isNetworkAvailable() {
    return hasNetwork;
  }

  private synchronized List<CompletableFuture<Void>> takeRequests() {
    List<CompletableFuture<Void>> taken = new ArrayList<>(requests);
    requests.clear();
    return taken;
  }
}
