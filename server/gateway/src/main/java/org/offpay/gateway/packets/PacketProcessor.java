package org.offpay.gateway.packets;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.packets.CryptoWorkers.Stage;
import org.offpay.gateway.spool.Partition;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.cache.VerdictTable;
import org.offpay.ledgerclient.shard.ShardSaturatedException;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.protocol.upload.PacketCheck;
import org.offpay.protocol.upload.UploadResult.Decided;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes batches of new packets through verification, their shards' decisions and signing. Every
 * task's result completes, normally.
 */
final class PacketProcessor {
  private static final Logger logger = LoggerFactory.getLogger(PacketProcessor.class);

  /** A packet that is undecided this long after its arrival is spooled. */
  static final long DECISION_TIMEOUT_MILLIS = 2_000;

  /** Time lost in this process must not count as a failure of a shard. */
  private static final long MIN_CALL_TIMEOUT_MILLIS = 1_000;

  /** About 4 ms of work, so that a large request spreads over the processors. */
  private static final int MAX_BATCH_SIZE = 32;

  private record VerifiedTask(PacketTask task, PacketCheck.Verified payment) {}

  private final Cluster cluster;
  private final CryptoWorkers workers;
  private final VerdictTable cache;
  private final PacketDeferrer deferrer;
  private final PacketMetrics metrics;

  PacketProcessor(
      Cluster cluster,
      CryptoWorkers workers,
      VerdictTable cache,
      PacketDeferrer deferrer,
      PacketMetrics metrics) {
    this.cluster = cluster;
    this.workers = workers;
    this.cache = cache;
    this.deferrer = deferrer;
    this.metrics = metrics;
  }

  /** Returns a number that changes when cached verdicts must be signed again. */
  static int getCacheGeneration(OnlineKeys keys) {
    return keys.getPublicKeys().getRevocations().size();
  }

  /** Queues {@code tasks}, which must all have the same source. */
  void processTasks(List<PacketTask> tasks) {
    for (int start = 0; start < tasks.size(); start += MAX_BATCH_SIZE) {
      queueVerification(
          tasks.subList(start, Math.min(tasks.size(), start + MAX_BATCH_SIZE)),
          /* isConfirmed= */ false);
    }
  }

  private void queueVerification(List<PacketTask> tasks, boolean isConfirmed) {
    queueStep(
        tasks.get(0).source() == null ? Stage.VERIFY_UPLOADED : Stage.VERIFY_SPOOLED,
        tasks,
        () -> verifyBatch(tasks, isConfirmed));
  }

  /** With {@code isConfirmed}, the key ring and topology were read after the packets arrived. */
  private void verifyBatch(List<PacketTask> tasks, boolean isConfirmed) {
    OnlineKeys keys = cluster.getKeys();
    boolean mayRejectUnknown = isConfirmed && keys.getRing().isProtocolSupported();
    Map<Integer, List<VerifiedTask>> tasksByShard = new HashMap<>();
    List<PacketTask> unconfirmed = new ArrayList<>();
    for (PacketTask task : tasks) {
      PacketCheck check = checkPacket(keys, task.packet());
      if (check instanceof PacketCheck.Verified payment) {
        tasksByShard
            .computeIfAbsent(getPayerShard(payment), unused -> new ArrayList<>())
            .add(new VerifiedTask(task, payment));
      } else if (check instanceof PacketCheck.Rejected rejection
          && (mayRejectUnknown || !rejection.provisional())) {
        finishTask(
            task, keys, keys.getSigner().signVerdict(rejection.subject(), rejection.outcome(), 0));
      } else {
        unconfirmed.add(task);
      }
    }
    tasksByShard.forEach((shard, verified) -> decidePayments(shard, verified, isConfirmed));
    if (!unconfirmed.isEmpty()) {
      confirmDocuments(unconfirmed, isConfirmed);
    }
  }

  private PacketCheck checkPacket(OnlineKeys keys, byte[] packet) {
    PacketCheck check = keys.getPacketVerifier().verifyPacket(packet);
    return check instanceof PacketCheck.Verified payment
            && !cluster.hasShard(getPayerShard(payment))
        ? new PacketCheck.Rejected(payment.paymentId(), Outcome.FORGED, /* provisional= */ true)
        : check;
  }

  private void confirmDocuments(List<PacketTask> tasks, boolean isConfirmed) {
    if (isConfirmed) {
      // Current documents did not help, as with a packet version that this gateway lacks.
      deferrer.deferPackets(Partition.UNCONFIRMED, tasks);
      return;
    }
    callOrDefer(
        Partition.UNCONFIRMED,
        tasks,
        timeoutMillis -> cluster.confirmDocuments().orTimeout(timeoutMillis, TimeUnit.MILLISECONDS),
        unused -> queueVerification(tasks, /* isConfirmed= */ true));
  }

  private void decidePayments(int shard, List<VerifiedTask> verified, boolean isConfirmed) {
    int signingKeyId = cluster.getKeys().getSigner().keyId();
    ByteWriter payments = new ByteWriter(verified.size() * Decision.PAYMENT_LENGTH);
    List<PacketTask> tasks = new ArrayList<>(verified.size());
    for (VerifiedTask item : verified) {
      payments.writeBytes(item.payment().signedPayment()).writeUint16(signingKeyId);
      tasks.add(item.task());
    }
    callOrDefer(
        new Partition(shard),
        tasks,
        timeoutMillis ->
            cluster.decidePayments(
                shard, payments.toBytes(), tasks.get(0).source() != null, timeoutMillis),
        decisions -> signDecisions(verified, decisions, isConfirmed));
  }

  private void signDecisions(List<VerifiedTask> verified, long[] decisions, boolean isConfirmed) {
    OnlineKeys keys = cluster.getKeys();
    for (int index = 0; index < verified.size(); index++) {
      VerifiedTask item = verified.get(index);

      Decision decision = Decision.unpack(decisions[index]);
      BankSigner signer =
          decision.isRecorded() ? keys.findSigner(decision.signingKeyId()) : keys.getSigner();
      if (signer == null) {
        // Another gateway proposed the payment under a newer key ring.
        confirmDocuments(List.of(item.task()), isConfirmed);
      } else {
        finishTask(
            item.task(),
            keys,
            signer.signVerdict(
                item.payment().paymentId(), decision.outcome(), decision.decidedAtMillis()));
      }
    }
  }

  private void finishTask(PacketTask task, OnlineKeys keys, Verdict verdict) {
    byte[] encoded = verdict.encode();
    cache.storeVerdict(task.digest(), getCacheGeneration(keys), encoded);
    metrics.countVerdict(verdict.outcome());
    task.result().complete(new Decided(encoded));
  }

  /** Passes the answer of {@code call} to {@code nextStep}, or spools {@code tasks} without one. */
  private <T> void callOrDefer(
      Partition partition,
      List<PacketTask> tasks,
      LongFunction<CompletableFuture<? extends T>> call,
      Consumer<T> nextStep) {
    PacketTask first = tasks.get(0);
    if (deferrer.isUnavailable(partition) && !partition.equals(first.source())) {
      deferrer.deferPackets(partition, tasks);
      return;
    }
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - first.receivedAtNanos());
    call.apply(Math.max(MIN_CALL_TIMEOUT_MILLIS, DECISION_TIMEOUT_MILLIS - elapsedMillis))
        .whenComplete(
            (answer, error) ->
                queueStep(
                    Stage.SIGN,
                    tasks,
                    () -> {
                      if (error == null) {
                        deferrer.getHealth(partition).recordAnswer(System.nanoTime());
                        nextStep.accept(answer);
                      } else {
                        handleFailure(partition, tasks, Futures.unwrapError(error));
                      }
                    }));
  }

  private void handleFailure(Partition partition, List<PacketTask> tasks, Throwable error) {
    deferrer.getHealth(partition).recordFailure(error, System.nanoTime());
    if (error instanceof ShardSaturatedException) {
      refuseTasks(tasks);
    } else {
      deferrer.deferPackets(partition, tasks);
    }
  }

  private void queueStep(Stage stage, List<PacketTask> tasks, Runnable step) {
    workers.queueBatch(stage, tasks.size(), () -> runStep(tasks, step));
  }

  /** An unexpected exception must not leave a request, or later copies of a packet, waiting. */
  private static void runStep(List<PacketTask> tasks, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      logger.error("Processing a batch of {} packets failed", tasks.size(), e);
      refuseTasks(tasks);
    }
  }

  private static void refuseTasks(List<PacketTask> tasks) {
    tasks.forEach(task -> task.result().complete(Undecided.RETRY));
  }

  private static int getPayerShard(PacketCheck.Verified payment) {
    return WalletId.getShard(
        ByteBuffer.wrap(payment.signedPayment()).getLong(PaymentLayout.PAYER_OFFSET));
  }
}
