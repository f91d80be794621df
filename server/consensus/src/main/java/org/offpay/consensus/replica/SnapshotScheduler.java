package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.Status;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.offpay.consensus.GroupOptions;
import org.offpay.consensus.ReplicaUnavailableException;
import org.offpay.consensus.ReplicatedStateMachine;
import org.offpay.consensus.jraft.JraftNode;

/** Starts snapshots, which compact the log, by replay cost, by time and on request. */
final class SnapshotScheduler {
  /** Up to this multiple of the replay cost, a leader keeps the log for a lagging follower. */
  private static final int MAX_DEFERRAL_FACTOR = 4;

  private final ReplicaContext context;
  private final JraftNode node;
  private final ReplicatedStateMachine<?> stateMachine;
  private final Queue<CompletableFuture<Void>> requests = new ArrayBlockingQueue<>(64);
  private final IdleSnapshotTrigger idleTrigger = new IdleSnapshotTrigger();
  private final CompletableFuture<Void> stopFailure = new CompletableFuture<>();
  private volatile boolean isSaving;
  private long lastStartNanos = System.nanoTime();

  SnapshotScheduler(
      ReplicaContext context, JraftNode node, ReplicatedStateMachine<?> stateMachine) {
    this.context = context;
    this.node = node;
    this.stateMachine = stateMachine;
  }

  /** Completes with the first snapshot that starts after this call. */
  CompletableFuture<Void> requestSnapshot() {
    CompletableFuture<Void> request = new CompletableFuture<>();
    if (!requests.offer(request)) {
      request.completeExceptionally(
          PendingProposals.createOverloadError(requests.size() + " snapshot requests are waiting"));
    }
    return request.applyToEither(stopFailure, unused -> null);
  }

  /**
   * Called by the periodic checks.
   *
   * @param isLogNeeded whether a snapshot would discard entries that a responsive follower lacks,
   *     which would then need one snapshot after another
   */
  void checkTriggers(double replayCost, boolean isLogNeeded) {
    GroupOptions options = context.options();
    boolean isDue = replayCost >= (isLogNeeded ? MAX_DEFERRAL_FACTOR : 1);
    boolean isIntervalOver =
        replayCost > 0
            && System.nanoTime() - lastStartNanos >= options.snapshotInterval().toNanos();
    boolean isBurstOver = idleTrigger.checkReplayCost(replayCost, System.nanoTime());
    if (!isSaving
        && (isDue || isIntervalOver || !requests.isEmpty() || (isBurstOver && !isLogNeeded))) {
      isSaving = true;
      lastStartNanos = System.nanoTime();
      List<CompletableFuture<Void>> served = drainRequests();
      context.workers().execute(() -> saveSnapshot(served));
    }
  }

  /** Fails the running, waiting and later requests. */
  void failAll(ReplicaUnavailableException error) {
    stopFailure.completeExceptionally(error);
  }

  private void saveSnapshot(List<CompletableFuture<Void>> served) {
    context.failureHandler().runOrFail(stateMachine::prepareSnapshot);
    node.snapshot(status -> finishSnapshot(served, status));
  }

  private List<CompletableFuture<Void>> drainRequests() {
    return Stream.generate(requests::poll).takeWhile(Objects::nonNull).toList();
  }

  private void finishSnapshot(List<CompletableFuture<Void>> served, Status status) {
    isSaving = false;
    for (CompletableFuture<Void> request : served) {
      if (status.isOk()) {
        request.complete(null);
      } else {
        request.completeExceptionally(new IOException("cannot save a snapshot: " + status));
      }
    }
  }
}
