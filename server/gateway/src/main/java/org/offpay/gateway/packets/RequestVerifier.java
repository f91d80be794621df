package org.offpay.gateway.packets;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.batch.SignatureBatch;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SignatureWithHint;

/**
 * Verifies the signatures of wallets' requests. On a busy gateway their ledger reads wait for the
 * next dispatch anyway, so they form a batch just before that dispatch. Thread-safe.
 */
public final class RequestVerifier implements AutoCloseable {
  /** Beyond this, a caller verifies on its own thread, which slows its reading, or is refused. */
  static final int MAX_QUEUED_COUNT = 512;

  /** This many are verified at once, so that the last batch takes less than the lead. */
  static final int FULL_BATCH_SIZE = 96;

  private static final long DISPATCH_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private record Check(
      byte[] publicKey,
      byte[] message,
      SignatureWithHint signed,
      CompletableFuture<Boolean> result) {}

  private final CryptoProvider library = NativeCryptoProvider.INSTANCE;
  private final SignatureBatch batch;
  private final LongUnaryOperator batchingDelayNanos;
  private final LongSupplier nanoClock;
  private final ScheduledExecutorService executor;

  // Guarded by this.
  private List<Check> queuedChecks = new ArrayList<>();
  private long queueDeadlineNanos;

  /**
   * Creates a verifier that runs its batches on the one thread of {@code executor}.
   *
   * @param batchingDelayNanos as {@link ShardClient#getBatchingDelayNanos}
   */
  RequestVerifier(
      BatchVerifier batchVerifier,
      LongUnaryOperator batchingDelayNanos,
      LongSupplier nanoClock,
      ScheduledExecutorService executor) {
    this.batchingDelayNanos = batchingDelayNanos;
    this.nanoClock = nanoClock;
    this.executor = executor;
    batch = batchVerifier.createBatch();
  }

  /**
   * Returns a verifier with a thread of its own, which follows the dispatches of {@code shards}.
   */
  public static RequestVerifier start(BatchVerifier batchVerifier, ShardClient shards) {
    return new RequestVerifier(
        batchVerifier,
        leadNanos ->
            batchVerifier.getPreferredBatchSize() > 1 ? shards.getBatchingDelayNanos(leadNanos) : 0,
        System::nanoTime,
        new ScheduledThreadPoolExecutor(
            1,
            new DefaultThreadFactory("request-verifier", true),
            new ThreadPoolExecutor.DiscardPolicy()));
  }

  /** Returns the result of {@link CryptoProvider#verifyP256}, whatever the hint is. */
  public CompletableFuture<Boolean> verifySignature(
      byte[] publicKey, byte[] message, SignatureWithHint signed) {
    Check check = new Check(publicKey, message, signed, new CompletableFuture<>());
    long delayNanos = computeDelayNanos(signed);
    if (delayNanos == 0 || !queueCheck(check, delayNanos)) {
      check.result().complete(library.verifyP256(publicKey, message, signed.signature()));
    }
    return check.result();
  }

  /**
   * As {@link #verifySignature}, but never on the calling thread, which may read the datagrams of
   * all phones. Fails with {@code OVERLOADED} if the queue is full.
   */
  public CompletableFuture<Boolean> queueSignature(
      byte[] publicKey, byte[] message, SignatureWithHint signed) {
    Check check = new Check(publicKey, message, signed, new CompletableFuture<>());
    return queueCheck(check, computeDelayNanos(signed))
        ? check.result()
        : CompletableFuture.failedFuture(
            new ApiException(ErrorCode.OVERLOADED, "too many signatures await verification"));
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private long computeDelayNanos(SignatureWithHint signed) {
    return signed.hint() == ParityHint.UNKNOWN
        ? 0
        : Math.max(0, batchingDelayNanos.applyAsLong(0) - DISPATCH_LEAD_NANOS);
  }

  private synchronized boolean queueCheck(Check check, long delayNanos) {
    if (queuedChecks.size() == MAX_QUEUED_COUNT) {
      return false;
    }
    queuedChecks.add(check);
    long deadlineNanos = nanoClock.getAsLong() + delayNanos;
    // Deadlines for the same dispatch differ slightly, and need only one timer.
    if (queuedChecks.size() == 1 || queueDeadlineNanos - deadlineNanos > DISPATCH_LEAD_NANOS) {
      queueDeadlineNanos = deadlineNanos;
      executor.schedule(() -> verifyIfQueued(check), delayNanos, TimeUnit.NANOSECONDS);
    }
    if (queuedChecks.size() == FULL_BATCH_SIZE) {
      executor.execute(() -> verifyIfQueued(check));
    }
    return true;
  }

  /** If an earlier batch took {@code check}, the checks queued since have their own timer. */
  private void verifyIfQueued(Check check) {
    List<Check> checks;
    synchronized (this) {
      if (!queuedChecks.contains(check)) {
        return;
      }
      checks = queuedChecks;
      queuedChecks = new ArrayList<>();
    }
    verifyChecks(checks);
  }

  private void verifyChecks(List<Check> checks) {
    batch.clear();
    for (Check check : checks) {
      batch.add(
          check.publicKey(), check.message(), check.signed().signature(), check.signed().hint());
    }
    try {
      batch.verify();
    } catch (RuntimeException e) {
      checks.forEach(check -> check.result().completeExceptionally(e));
      throw e;
    }
    for (int index = 0; index < checks.size(); index++) {
      checks.get(index).result().complete(batch.isValid(index));
    }
  }
}
