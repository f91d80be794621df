package org.offpay.gateway.packets;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.offpay.ledgerclient.cache.CacheAnswer;
import org.offpay.ledgerclient.cache.CacheRequest.Store;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Decided;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.transport.Futures;

/**
 * Looks in the shared cache before a packet is refused, and stores the verdicts that no phone has
 * read there. A phone that got {@code pending} or no response thus gets its receipt from any
 * gateway, without competing with new payments for cryptography or for its shard. Thread-safe. See
 * journal/overload.md.
 */
final class RefusalLookups {
  /** Above the round trip of a saturated leader. */
  private static final long CALL_TIMEOUT_MILLIS = 2_000;

  private static final int MAX_WAITING_LOOKUPS = 1 << 16;
  private static final int MAX_WAITING_STORES = 1 << 16;

  /**
   * A replay starts as soon as a majority has recovered, so the digest's node may still be down.
   */
  private static final int MAX_STORE_RETRIES = 5;

  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

  private record Lookup(PacketDigest digest, CompletableFuture<UploadResult> result)
      implements CacheBatcher.Lookup {}

  private final Semaphore lookupPermits = new Semaphore(MAX_WAITING_LOOKUPS);
  private final Semaphore storePermits = new Semaphore(MAX_WAITING_STORES);
  private final CacheBatcher<Lookup> batcher;

  RefusalLookups(Cluster cluster) {
    batcher =
        new CacheBatcher<>(
            cluster,
            /* claimsMisses= */ false,
            CALL_TIMEOUT_MILLIS,
            (lookups, answers, generation) -> applyAnswers(lookups, answers));
  }

  void storeVerdict(PacketDigest digest, byte[] verdict, int generation) {
    offerStore(new Store(digest, verdict), generation, MAX_STORE_RETRIES);
  }

  /** Returns {@code results} with the cached verdict, if any, in place of each {@code retry}. */
  CompletableFuture<List<UploadResult>> replaceRefusals(
      List<PacketDigest> digests, List<UploadResult> results) {
    if (!results.contains(Undecided.RETRY)) {
      return CompletableFuture.completedFuture(results);
    }
    List<CompletableFuture<UploadResult>> replaced = new ArrayList<>(results.size());
    for (int index = 0; index < results.size(); index++) {
      Lookup lookup = new Lookup(digests.get(index), new CompletableFuture<>());
      if (results.get(index) != Undecided.RETRY || !offerLookup(lookup)) {
        lookup.result().complete(results.get(index));
      }
      replaced.add(lookup.result());
    }
    return Futures.collectResults(replaced);
  }

  private void offerStore(Store store, int generation, int remainingRetries) {
    batcher.offerStore(store, generation, () -> retryStore(store, generation, remainingRetries));
  }

  private void retryStore(Store store, int generation, int remainingRetries) {
    if (remainingRetries > 0 && storePermits.tryAcquire()) {
      RETRY_EXECUTOR.execute(
          () -> {
            storePermits.release();
            offerStore(store, generation, remainingRetries - 1);
          });
    }
  }

  private boolean offerLookup(Lookup lookup) {
    if (!lookupPermits.tryAcquire()) {
      return false;
    }
    lookup.result().thenRun(lookupPermits::release);
    return batcher.offerLookup(lookup);
  }

  private static void applyAnswers(List<Lookup> lookups, List<CacheAnswer> answers) {
    for (int index = 0; index < lookups.size(); index++) {
      UploadResult result =
          answers.get(index) instanceof CacheAnswer.Hit hit
              ? new Decided(hit.verdict())
              : Undecided.RETRY;
      lookups.get(index).result().complete(result);
    }
  }
}
