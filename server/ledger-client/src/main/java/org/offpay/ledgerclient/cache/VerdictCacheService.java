package org.offpay.ledgerclient.cache;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.offpay.cluster.tls.Identity;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Verdict;
import org.offpay.transport.Scheduler;
import org.offpay.transport.ServiceHandler;

/** A node's share of the gateways' shared verdict cache. It is in memory and not replicated. */
public final class VerdictCacheService implements ServiceHandler {
  /** 72 MiB. */
  private static final int NODE_CAPACITY = 1 << 19;

  private static final int WARM_UP_REQUEST_COUNT = 5_000;

  /**
   * Busy gateways call at the same instants, so a claimant's verdict may be just behind a poll for
   * it. The delay also limits the rate of polls.
   */
  private static final long RECHECK_DELAY_MILLIS = 6;

  private final VerdictTable table;
  private final Scheduler scheduler;
  private CompletableFuture<Void> nextRecheck = CompletableFuture.completedFuture(null);

  public VerdictCacheService(int capacity, Scheduler scheduler) {
    this.scheduler = scheduler;
    table = new VerdictTable(capacity, scheduler::getNowMillis);
  }

  /** Returns an empty cache for a node, after running its code on a scratch instance. */
  public static VerdictCacheService createWarmedUp(Scheduler scheduler) {
    VerdictCacheService scratch = new VerdictCacheService(WARM_UP_REQUEST_COUNT, scheduler);
    byte[] verdict = Arrays.copyOf(new byte[] {Protocol.VERSION}, Verdict.LENGTH);
    PacketDigest stored = PacketDigest.compute(verdict);
    for (int count = 0; count < WARM_UP_REQUEST_COUNT; count++) {
      PacketDigest claimed = PacketDigest.compute(stored.toBytes());
      scratch.answerRequest(
          new CacheRequest(
                  0,
                  List.of(new CacheRequest.Store(stored, verdict)),
                  List.of(stored, claimed, claimed))
              .encode());
      stored = claimed;
    }
    return new VerdictCacheService(NODE_CAPACITY, scheduler);
  }

  @Override
  public CompletableFuture<byte[]> handleCall(Identity caller, ByteBuf payload) {
    return answerRequest(ByteBufUtil.getBytes(payload));
  }

  /** Executes an encoded {@link CacheRequest}. */
  public CompletableFuture<byte[]> answerRequest(byte[] encoded) {
    CacheRequest request = CacheRequest.decode(encoded);
    List<CacheAnswer> answers = executeRequest(request);
    if (!answers.contains(CacheAnswer.Miss.BUSY)) {
      return CompletableFuture.completedFuture(CacheRequest.encodeAnswers(answers));
    }
    return scheduleRecheck()
        .thenApply(
            unused -> {
              for (int index = 0; index < answers.size(); index++) {
                if (answers.get(index) == CacheAnswer.Miss.BUSY) {
                  answers.set(index, lookUpDigest(request.lookups().get(index), request));
                }
              }
              return CacheRequest.encodeAnswers(answers);
            });
  }

  private synchronized CompletableFuture<Void> scheduleRecheck() {
    if (nextRecheck.isDone()) {
      CompletableFuture<Void> recheck = new CompletableFuture<>();
      nextRecheck = recheck;
      scheduler.scheduleTask(
          () -> recheck.complete(null), TimeUnit.MILLISECONDS.toNanos(RECHECK_DELAY_MILLIS));
    }
    return nextRecheck;
  }

  private List<CacheAnswer> executeRequest(CacheRequest request) {
    table.prefetchEntries(request.stores().stream().map(CacheRequest.Store::digest).toList());
    request
        .stores()
        .forEach(
            store -> table.storeVerdict(store.digest(), request.generation(), store.verdict()));
    table.prefetchEntries(request.lookups());
    List<CacheAnswer> answers = new ArrayList<>(request.lookups().size());
    for (PacketDigest digest : request.lookups()) {
      answers.add(lookUpDigest(digest, request));
    }
    return answers;
  }

  private CacheAnswer lookUpDigest(PacketDigest digest, CacheRequest request) {
    int generation = request.generation();
    byte[] verdict = table.findVerdict(digest, generation);
    if (verdict != null) {
      return new CacheAnswer.Hit(verdict);
    }
    if (!request.claimsMisses()) {
      return CacheAnswer.Miss.ABSENT;
    }
    return table.claimDigest(digest, generation) ? CacheAnswer.Miss.CLAIMED : CacheAnswer.Miss.BUSY;
  }
}
