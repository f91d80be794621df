package org.offpay.gateway.routes;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.offpay.crypto.batch.SignatureBatch;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SignatureWithHint;

/**
 * Verifies the signatures of wallets' requests. On a busy gateway their ledger reads wait for the
 * next dispatch anyway, so they are verified in one batch just before it. Thread-safe.
 */
final class RequestVerifier {
  /** Beyond this, callers verify on their own threads, which slows their reading of requests. */
  static final int MAX_QUEUED_COUNT = 512;

  /** This many are verified at once, so that the last batch takes less than the lead. */
  static final int FULL_BATCH_SIZE = 128;

  private static final long DISPATCH_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private record Check(
      byte[] publicKey,
      byte[] message,
      SignatureWithHint signed,
      CompletableFuture<Boolean> result) {}

  private final CryptoProvider library;
  private final SignatureBatch batch;
  private final LongSupplier batchingDelayNanos;
  private final ScheduledExecutorService executor;

  // Guarded by this.
  private List<Check> queuedChecks = new ArrayList<>();

  /**
   * Creates a verifier that runs {@code batch} on the one thread of {@code executor}.
   *
   * @param batchingDelayNanos the time until the next dispatch, or 0 if nothing should wait
   */
  RequestVerifier(
      CryptoProvider library,
      SignatureBatch batch,
      LongSupplier batchingDelayNanos,
      ScheduledExecutorService executor) {
    this.library = library;
    this.batch = batch;
    this.batchingDelayNanos = batchingDelayNanos;
    this.executor = executor;
  }

  /** Returns the result of {@link CryptoProvider#verifyP256}, whatever the hint is. */
  CompletableFuture<Boolean> verifySignature(
      byte[] publicKey, byte[] message, SignatureWithHint signed) {
    Check check = new Check(publicKey, message, signed, new CompletableFuture<>());
    long delayNanos = batchingDelayNanos.getAsLong() - DISPATCH_LEAD_NANOS;
    if (signed.hint() == ParityHint.UNKNOWN || delayNanos <= 0 || !queueCheck(check, delayNanos)) {
      check.result().complete(library.verifyP256(publicKey, message, signed.signature()));
    }
    return check.result();
  }

  private synchronized boolean queueCheck(Check check, long delayNanos) {
    if (queuedChecks.size() == MAX_QUEUED_COUNT) {
      return false;
    }
    queuedChecks.add(check);
    if (queuedChecks.size() == 1) {
      executor.schedule(this::verifyQueuedChecks, delayNanos, TimeUnit.NANOSECONDS);
    } else if (queuedChecks.size() == FULL_BATCH_SIZE) {
      executor.execute(this::verifyQueuedChecks);
    }
    return true;
  }

  private synchronized List<Check> takeQueuedChecks() {
    List<Check> checks = queuedChecks;
    queuedChecks = new ArrayList<>();
    return checks;
  }

  private void verifyQueuedChecks() {
    List<Check> checks = takeQueuedChecks();
    try {
      batch.clear();
      for (Check check : checks) {
        batch.add(
            check.publicKey(), check.message(), check.signed().signature(), check.signed().hint());
      }
      batch.verify();
      for (int index = 0; index < checks.size(); index++) {
        checks.get(index).result().complete(batch.isValid(index));
      }
    } catch (RuntimeException e) {
      checks.forEach(check -> check.result().completeExceptionally(e));
    }
  }
}
