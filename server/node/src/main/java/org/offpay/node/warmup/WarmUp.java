package org.offpay.node.warmup;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.crypto.CryptoWorkers;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledgerclient.shard.ReplicaStatus;
import org.offpay.node.replica.ReplicaResources;
import org.offpay.node.replica.ShardReplica;
import org.offpay.node.verdict.VerdictResources;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends synthetic traffic to a throwaway shard, so that the JIT has compiled the transport, Raft,
 * the ledger, the store and the cryptography before the node reports ready. It runs beside the
 * start of the replicas, because other nodes may be waiting for those.
 */
public final class WarmUp implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  /** Takes each entry's methods past the optimizing compiler's threshold of 5,000 calls. */
  static final int ROUND_COUNT = 56;

  private static final long TABLE_BYTES = 16 << 20;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final CompletableFuture<Integer> roundCount = new CompletableFuture<>();
  private final BatchVerifier batchVerifier;
  private final CryptoWorkers workers;
  private final long deadlineNanos;
  private final LoadDetector loadDetector = new LoadDetector();
  private volatile Supplier<List<ReplicaStatus>> statusSource = List::of;
  private volatile boolean isClosed;

  private WarmUp(BatchVerifier batchVerifier, CryptoWorkers workers, Duration maxDuration) {
    this.batchVerifier = batchVerifier;
    this.workers = workers;
    deadlineNanos = System.nanoTime() + maxDuration.toNanos();
  }

  /** Uses and deletes {@code directory}. No round starts after {@code maxDuration}. */
  public static WarmUp startInBackground(
      Path credentialsDirectory,
      int nodeId,
      ReplicaResources resources,
      BatchVerifier batchVerifier,
      CryptoWorkers workers,
      Path directory,
      Duration maxDuration) {
    WarmUp warmUp = new WarmUp(batchVerifier, workers, maxDuration);
    warmUp.roundCount.completeAsync(
        () -> {
          try {
            return warmUp.runShard(credentialsDirectory, nodeId, resources, directory);
          } catch (IOException | RuntimeException e) {
            LOGGER.warn("Warm-up failed, so the first payments will be slow", e);
            return 0;
          }
        },
        task -> new Thread(task, "warm-up").start());
    return warmUp;
  }

  /** Ends the warm-up early if the node's real leaders settle many payments. */
  public void stopUnderLoad(Supplier<List<ReplicaStatus>> statusSource) {
    this.statusSource = statusSource;
  }

  /** Completes with the number of rounds, which is 0 after a failure. */
  public CompletableFuture<Integer> getCompletion() {
    return roundCount;
  }

  private int runShard(
      Path credentialsDirectory, int nodeId, ReplicaResources resources, Path directory)
      throws IOException {
    // A crash during the previous warm-up leaves its replicas' files.
    FileUtils.deleteDirectory(directory.toFile());
    if (isStopDue()) {
      return 0;
    }
    long touchedBytes = HeapPretouch.touchHeap(Runtime.getRuntime().totalMemory(), this::isStopDue);
    LOGGER.info("Touched {} MiB of the heap", touchedBytes >> 20);
    OnlineKeys keys = OnlineKeys.generateThrowaway(NativeCryptoProvider.INSTANCE);
    try (VerdictResources verdictResources =
            new VerdictResources(() -> keys, batchVerifier, workers, TABLE_BYTES);
        LoopbackShard shard = new LoopbackShard()) {
      shard.startReplicas(
          TlsCredentials.load(credentialsDirectory),
          Identity.ofNode(nodeId),
          resources.withSeparateTables(),
          verdictResources,
          directory);
      return sendRounds(shard, keys);
    } finally {
      FileUtils.deleteDirectory(directory.toFile());
    }
  }

  private int sendRounds(LoopbackShard shard, OnlineKeys keys) {
    SigningKey payerKey =
        NativeCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new SecureRandom()));
    int round = 0;
    while (round < ROUND_COUNT && !isStopDue()) {
      Optional<ShardReplica> leader = shard.findLeader();
      if (leader.isPresent()) {
        new SyntheticTraffic(leader.get(), keys, payerKey).sendRound(round++);
      } else {
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
    while (batchVerifier.getState() == BatchVerifier.State.WARMING_UP && !isStopDue()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
    LOGGER.info("Warmed up with {} of {} rounds", round, ROUND_COUNT);
    return round;
  }

  private boolean isStopDue() {
    return isClosed
        || System.nanoTime() - deadlineNanos >= 0
        || loadDetector.checkIsLoaded(statusSource.get());
  }

  /** Waits for the current round only. */
  @Override
  public void close() {
    isClosed = true;
    roundCount.join();
  }
}
