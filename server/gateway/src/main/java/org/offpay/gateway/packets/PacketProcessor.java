package org.offpay.gateway.packets;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.offpay.cluster.monitoring.StageTimers.Stage;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.packets.DocumentConfirmer.KnownDocuments;
import org.offpay.gateway.spool.Partition;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.shard.PaymentSource;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.VerdictSubject;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.upload.PacketCheck;
import org.offpay.protocol.upload.PacketCheck.Rejected;
import org.offpay.protocol.upload.PacketCheck.Verified;
import org.offpay.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a batch of new packets through verification, their shards' decisions and signing.
 *
 * @param resultHandler gets each task once, with the keys that signed its verdict
 */
record PacketProcessor(
    Cluster cluster,
    Workers workers,
    PacketCrypto crypto,
    DocumentConfirmer confirmer,
    BiConsumer<List<PacketTask>, OnlineKeys> resultHandler,
    Runnable overloadListener,
    PacketMetrics metrics) {
  private static final Logger logger = LoggerFactory.getLogger(PacketProcessor.class);

  /** A shard that commits nothing for this long, or for 2 s without a leader, is unavailable. */
  private static final long SHARD_TIMEOUT_MILLIS = 8_000;

  /** The granularity of a shard's credit. */
  private static final int MAX_CALL_PAYMENTS = 128;

  private static final int SIGNATURE_MICROS = 10;

  /** Verified payments for one call. */
  private record ShardBatch(
      int shard, PaymentSource source, List<PacketTask> tasks, List<Verified> payments) {
    ShardBatch(int shard, PaymentSource source) {
      this(shard, source, new ArrayList<>(), new ArrayList<>());
    }
  }

  /** Runs on a worker thread. */
  void processBatch(List<PacketTask> tasks) {
    KnownDocuments known = confirmer.getKnownDocuments();
    List<byte[]> packets = new ArrayList<>(tasks.size());
    long startNanos = getNowNanos();
    long waitNanos = 0;
    for (PacketTask task : tasks) {
      packets.add(task.packet);
      if (task.submission.hasSender()) {
        waitNanos = Math.max(waitNanos, startNanos - task.submission.receivedAtNanos);
      }
    }
    PacketCheck[] checks;
    try {
      checks = crypto.checkPackets(known.keys(), packets);
    } catch (RuntimeException e) {
      // Any phone chooses these bytes, so a defect in their handling must cost only that packet.
      if (tasks.size() > 1) {
        tasks.forEach(task -> processBatch(List.of(task)));
      } else {
        logger.error("Checking a packet failed", e);
        deferTasks(tasks, Partition.UNOPENED);
      }
      return;
    }
    recordStage(Stage.VERIFY_QUEUE, waitNanos);
    recordStage(Stage.VERIFY, getNowNanos() - startNanos);
    submitPayments(tasks, checks, known.shardCount());
    rejectPackets(tasks, checks, known);
  }

  /** Submits the verified payments, and turns those of an unknown shard into rejections. */
  private void submitPayments(List<PacketTask> tasks, PacketCheck[] checks, int shardCount) {
    ShardBatch[] batches = new ShardBatch[2 * shardCount];
    for (int index = 0; index < checks.length; index++) {
      if (!(checks[index] instanceof Verified payment)) {
        continue;
      }
      int shard =
          WalletId.getShard(
              ByteBuffer.wrap(payment.signedPayment()).getLong(PaymentLayout.PAYER_OFFSET));
      if (shard >= shardCount) {
        checks[index] = new Rejected(payment.paymentId(), Outcome.FORGED, /* provisional= */ true);
        continue;
      }
      tasks.get(index).shard = shard;
      PaymentSource source =
          tasks.get(index).submission.hasSender() ? PaymentSource.UPLOAD : PaymentSource.REPLAY;
      int slot = source == PaymentSource.UPLOAD ? shard : shardCount + shard;
      if (batches[slot] == null) {
        batches[slot] = new ShardBatch(shard, source);
      }
      batches[slot].tasks().add(tasks.get(index));
      batches[slot].payments().add(payment);
      if (batches[slot].tasks().size() == MAX_CALL_PAYMENTS) {
        decidePayments(batches[slot]);
        batches[slot] = null;
      }
    }
    Arrays.stream(batches).filter(Objects::nonNull).forEach(this::decidePayments);
  }

  private void rejectPackets(List<PacketTask> tasks, PacketCheck[] checks, KnownDocuments known) {
    List<PacketTask> rejected = new ArrayList<>();
    List<PacketTask> unconfirmed = new ArrayList<>();
    for (int index = 0; index < checks.length; index++) {
      if (checks[index] instanceof Rejected rejection) {
        PacketTask task = tasks.get(index);
        signVerdict(task, known.keys().getSigner(), rejection.subject(), rejection.outcome(), 0);
        (rejection.provisional() ? unconfirmed : rejected).add(task);
      }
    }
    resultHandler.accept(rejected, known.keys());
    confirmDocuments(unconfirmed, known);
  }

  private void decidePayments(ShardBatch batch) {
    ShardClient client = cluster.getShardClient();
    if (!client.isShardAvailable(batch.shard())) {
      deferTasks(batch.tasks(), new Partition(batch.shard()));
      return;
    }
    short signingKeyId = (short) cluster.getKeys().getSigner().keyId();
    ByteBuffer body = ByteBuffer.allocate(batch.payments().size() * Decision.PAYMENT_LENGTH);
    for (Verified payment : batch.payments()) {
      body.put(payment.signedPayment()).putShort(signingKeyId);
    }
    client
        .submitPayments(
            batch.shard(),
            body.array(),
            batch.source(),
            /* acceptsDeferred= */ true,
            SHARD_TIMEOUT_MILLIS)
        .whenComplete(
            (decisions, error) -> {
              if (error == null) {
                long responseNanos = getNowNanos();
                workers.queueWork(
                    (long) decisions.length * SIGNATURE_MICROS,
                    () -> signDecisions(batch, decisions, responseNanos));
              } else if (Futures.unwrapError(error) instanceof ShardUnavailableException failure
                  && failure.isOverloaded()) {
                overloadListener.run();
                deferTasks(batch.tasks(), Partition.UNOPENED);
              } else {
                deferTasks(batch.tasks(), new Partition(batch.shard()));
              }
            });
  }

  private void signDecisions(ShardBatch batch, long[] decisions, long responseNanos) {

    if (!cluster.hasConfirmedKeys()) {
      deferTasks(batch.tasks(), new Partition(batch.shard()));
      return;
    }
    KnownDocuments known = confirmer.getKnownDocuments();
    OnlineKeys keys = known.keys();
    List<PacketTask> signed = new ArrayList<>(decisions.length);
    List<PacketTask> unconfirmed = new ArrayList<>();

    for (int index = 0; index < decisions.length; index++) {
      PacketTask task = batch.tasks().get(index);
      if (decisions[index] == Decision.DEFERRED) {
        task.verdict = PacketTask.DEFERRED;
        signed.add(task);
        continue;
      }
      Decision decision = Decision.unpack(decisions[index]);
      BankSigner signer =
          decision.isRecorded() ? keys.findSigner(decision.signingKeyId()) : keys.getSigner();
      // Without a signer, another gateway has proposed the payment under a newer key ring.
      if (signer != null) {
        signVerdict(
            task,
            signer,
            batch.payments().get(index).paymentId(),
            decision.outcome(),
            decision.decidedAtMillis());
      }
      (signer == null ? unconfirmed : signed).add(task);
    }
    recordStage(Stage.SIGN, getNowNanos() - responseNanos);
    resultHandler.accept(signed, keys);
    confirmDocuments(unconfirmed, known);
  }

  /**
   * Holds results that depend on the absence of a key or a shard, until shard 0 has confirmed the
   * {@code known} documents. If they have changed, the tasks start again.
   */
  private void confirmDocuments(List<PacketTask> tasks, KnownDocuments known) {
    if (tasks.isEmpty()) {
      return;
    }
    confirmer
        .confirmDocuments(known)
        .thenAccept(
            isConfirmed -> {
              if (!known.equals(confirmer.getKnownDocuments())) {
                tasks.forEach(task -> task.verdict = null);
                workers.execute(() -> processBatch(tasks));
              } else if (isConfirmed) {
                tasks.forEach(task -> task.awaitedPartition = Partition.UNCONFIRMED);
                resultHandler.accept(tasks, known.keys());
              } else {
                deferTasks(tasks, Partition.UNCONFIRMED);
              }
            });
  }

  private void signVerdict(
      PacketTask task,
      BankSigner signer,
      VerdictSubject subject,
      Outcome outcome,
      long decidedAtMillis) {
    task.verdict = crypto.signVerdict(signer, subject, outcome, decidedAtMillis);
    metrics.countVerdict(outcome);
  }

  private void deferTasks(List<PacketTask> tasks, Partition awaitedPartition) {
    for (PacketTask task : tasks) {
      task.verdict = null;
      task.awaitedPartition = awaitedPartition;
    }
    resultHandler.accept(tasks, cluster.getKeys());
  }

  private long getNowNanos() {
    return cluster.getShardClient().getScheduler().getNowNanos();
  }

  private void recordStage(Stage stage, long durationNanos) {
    cluster.getShardClient().getStageTimers().recordStage(stage, durationNanos);
  }
}
