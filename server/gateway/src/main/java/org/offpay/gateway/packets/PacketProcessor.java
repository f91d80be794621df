package org.offpay.gateway.packets;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.monitoring.StageTimers.Stage;
import org.offpay.crypto.Workers;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.packets.DocumentConfirmer.KnownDocuments;
import org.offpay.gateway.spool.Partition;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.shard.PaymentSource;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.ledgerclient.shard.VerdictRequest;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.VerdictSubject;
import org.offpay.protocol.upload.PacketCheck.Rejected;
import org.offpay.protocol.upload.PacketOpening;
import org.offpay.protocol.upload.PacketOpening.Opened;
import org.offpay.protocol.upload.PacketVerifier;
import org.offpay.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a batch of new packets to their shards, and turns the answers into verdicts.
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

  /** Payments for one call. */
  private record ShardBatch(
      int shard, PaymentSource source, List<PacketTask> tasks, List<Opened> payments) {
    ShardBatch(int shard, PaymentSource source) {
      this(shard, source, new ArrayList<>(), new ArrayList<>());
    }
  }

  /** Runs on a worker thread. */
  void processBatch(List<PacketTask> tasks) {
    KnownDocuments known = confirmer.getKnownDocuments();
    long startNanos = getNowNanos();
    long waitNanos = 0;
    ShardBatch[] batches = new ShardBatch[2 * known.shardCount()];
    List<PacketTask> rejected = new ArrayList<>();
    List<PacketTask> unconfirmed = new ArrayList<>();
    for (PacketTask task : tasks) {
      if (task.submission.hasSender()) {
        waitNanos = Math.max(waitNanos, startNanos - task.submission.receivedAtNanos);
      }
      PacketOpening opening = openPacket(task, known);
      if (opening instanceof Opened payment) {
        addPayment(batches, task, payment);
      } else if (opening instanceof Rejected rejection) {
        signRejection(task, known.keys(), rejection);
        (rejection.provisional() ? unconfirmed : rejected).add(task);
      }
    }
    Arrays.stream(batches).filter(Objects::nonNull).forEach(this::requestVerdicts);
    recordStage(Stage.OPEN_QUEUE, waitNanos);
    recordStage(Stage.OPEN, getNowNanos() - startNanos);
    resultHandler.accept(rejected, known.keys());
    confirmDocuments(unconfirmed, known);
  }

  /** Returns null if it has deferred {@code task}. */
  private @Nullable PacketOpening openPacket(PacketTask task, KnownDocuments known) {
    try {
      return crypto.openPacket(known.keys(), known.shardCount(), task.packet);
    } catch (RuntimeException e) {
      // Any phone chooses these bytes, so a defect in their handling must cost only that packet.
      logger.error("Opening a packet failed", e);
      deferTasks(List.of(task), Partition.UNOPENED);
      return null;
    }
  }

  /** {@code batches} has a slot for the uploads and one for the replays of each shard. */
  private void addPayment(ShardBatch[] batches, PacketTask task, Opened payment) {
    int shard = PacketCrypto.getShard(payment);
    task.shard = shard;
    PaymentSource source =
        task.submission.hasSender() ? PaymentSource.UPLOAD : PaymentSource.REPLAY;
    int slot = 2 * shard + (source == PaymentSource.UPLOAD ? 0 : 1);
    if (batches[slot] == null) {
      batches[slot] = new ShardBatch(shard, source);
    }
    batches[slot].tasks().add(task);
    batches[slot].payments().add(payment);
    if (batches[slot].tasks().size() == MAX_CALL_PAYMENTS) {
      requestVerdicts(batches[slot]);
      batches[slot] = null;
    }
  }

  private void requestVerdicts(ShardBatch batch) {
    ShardClient client = cluster.getShardClient();
    if (!client.isShardAvailable(batch.shard())) {
      deferTasks(batch.tasks(), new Partition(batch.shard()));
      return;
    }
    OnlineKeys keys = cluster.getKeys();
    ByteBuffer body = ByteBuffer.allocate(batch.payments().size() * VerdictRequest.RECORD_LENGTH);
    for (Opened payment : batch.payments()) {
      VerdictRequest.encodePayment(
          body, payment.signedPayment(), keys.getSigner().keyId(), payment.hint());
    }
    client
        .requestVerdicts(
            batch.shard(), keys.getBankId(), body.array(), batch.source(), SHARD_TIMEOUT_MILLIS)
        .whenComplete(
            (answers, error) -> {
              if (error == null) {
                long responseNanos = getNowNanos();
                workers.queueWork(
                    estimateMicros(answers), () -> finishBatch(batch, answers, responseNanos));
              } else if (Futures.unwrapError(error) instanceof ShardUnavailableException failure
                  && failure.isOverloaded()) {
                overloadListener.run();
                deferTasks(batch.tasks(), Partition.UNOPENED);
              } else {
                deferTasks(batch.tasks(), new Partition(batch.shard()));
              }
            });
  }

  private static long estimateMicros(SignedDecisions answers) {
    long micros = 0;
    for (int index = 0; index < answers.getCount(); index++) {
      micros += answers.getSignerId(index) == SignedDecisions.UNSIGNED ? SIGNATURE_MICROS : 1;
    }
    return micros;
  }

  private void finishBatch(ShardBatch batch, SignedDecisions answers, long responseNanos) {

    if (!cluster.hasConfirmedKeys()) {
      deferTasks(batch.tasks(), new Partition(batch.shard()));
      return;
    }
    KnownDocuments known = confirmer.getKnownDocuments();
    OnlineKeys keys = known.keys();
    List<PacketTask> finished = new ArrayList<>(answers.getCount());
    List<PacketTask> unconfirmed = new ArrayList<>();
    for (int index = 0; index < answers.getCount(); index++) {
      PacketTask task = batch.tasks().get(index);
      long decision = answers.getDecision(index);
      boolean hasKey = true;
      if (decision == Decision.DEFERRED) {
        task.verdict = PacketTask.DEFERRED;
      } else if (decision == SignedDecisions.REFUSED) {
        task.awaitedPartition = Partition.UNOPENED;
      } else if (decision == SignedDecisions.INVALID_SIGNATURE) {
        signRejection(task, keys, PacketVerifier.rejectForged(task.packet, 0, task.packet.length));
      } else {
        task.verdict = encodeVerdict(answers, index, batch.payments().get(index).paymentId(), keys);
        hasKey = task.verdict != null;
      }
      (hasKey ? finished : unconfirmed).add(task);
    }
    recordStage(Stage.ANSWER, getNowNanos() - responseNanos);
    resultHandler.accept(finished, keys);
    confirmDocuments(unconfirmed, known);
  }

  /**
   * Uses the node's signature only if it is under the key that {@code keys} prescribe, so a node
   * with an older key ring, or with none, changes no verdict. Returns null if another gateway has
   * proposed the payment under a newer ring.
   */
  private byte @Nullable [] encodeVerdict(
      SignedDecisions answers, int index, PaymentId paymentId, OnlineKeys keys) {
    Decision decision = Decision.unpack(answers.getDecision(index));
    BankSigner signer =
        decision.isRecorded() ? keys.findSigner(decision.signingKeyId()) : keys.getSigner();
    if (signer == null) {
      return null;
    }
    if (signer.keyId() != answers.getSignerId(index)) {
      return signVerdict(signer, paymentId, decision.outcome(), decision.decidedAtMillis());
    }
    metrics.countVerdict(decision.outcome());
    return answers.getVerdict(index, paymentId).encode();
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

  private void signRejection(PacketTask task, OnlineKeys keys, Rejected rejection) {
    task.shard = -1;
    task.verdict = signVerdict(keys.getSigner(), rejection.subject(), rejection.outcome(), 0);
  }

  private byte[] signVerdict(
      BankSigner signer, VerdictSubject subject, Outcome outcome, long decidedAtMillis) {
    metrics.countVerdict(outcome);
    metrics.countSignature();
    return crypto.signVerdict(signer, subject, outcome, decidedAtMillis);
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
