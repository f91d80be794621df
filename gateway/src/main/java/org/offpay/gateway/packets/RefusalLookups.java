package org.offpay.gateway.packets;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Decided;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.rpc.Futures;
import org.offpay.rpc.cache.CacheAnswer;

/**
 * Looks in the shared cache before a packet is refused, and stores the verdicts of replays there. A
 * phone that got {@code pending} thus gets its receipt from any gateway, without competing with new
 * payments for cryptography or for its shard. Thread-safe. See journal/overload.md.
 */
final class RefusalLookups {
  /** Above the round trip of a saturated leader. */
  private static final long CALL_TIMEOUT_MILLIS = 2_000;

  private static final int MAX_WAITING_LOOKUPS = 1 << 16;

  private record Lookup(PacketDigest digest, CompletableFuture<UploadResult> result)
      implements CacheBatcher.Lookup {}

  private final Semaphore permits = new Semaphore(MAX_WAITING_LOOKUPS);
  private final CacheBatcher<Lookup> batcher;

  RefusalLookups(Cluster cluster) {
    batcher =
        new CacheBatcher<>(
            cluster,
            /* claimsMisses= */ false,
            CALL_TIMEOUT_MILLIS,
            (lookups, answers, generation) -> applyAnswers(lookups, answers));
  }

  void storeReplayResult(PacketDigest digest, UploadResult result, int generation) {
    if (result instanceof Decided decided) {
      batcher.offerStore(digest, decided.encodedVerdict(), generation);
    }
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

  private boolean offerLookup(Lookup lookup) {
    if (!permits.tryAcquire()) {
      return false;
    }
    lookup.result().thenRun(permits::release);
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
