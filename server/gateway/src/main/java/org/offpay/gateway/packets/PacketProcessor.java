package org.offpay.gateway.packets;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.spool.Partition;
import org.offpay.ledger.api.Decision;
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
    ShardCircuitBreaker breaker,
    BiConsumer<List<PacketTask>, OnlineKeys> resultHandler,
    PacketMetrics metrics) {
  private static final Logger logger = LoggerFactory.getLogger(PacketProcessor.class);

  /** A shard that answers nothing for this long is unavailable. */
  private static final long SHARD_TIMEOUT_MILLIS = 2_000;

  /** The granularity of a shard's credit. */
  private static final int MAX_CALL_PAYMENTS = 128;

  private static final int SIGNATURE_MICROS = 10;

  private record VerifiedTask(PacketTask task, Verified check) {}

  /** Runs on a worker thread. */
  void processBatch(List<PacketTask> tasks) {
    OnlineKeys keys = cluster.getKeys();
    int shardCount = cluster.getShardCount();
    PacketCheck[] checks;
    try {
      checks = crypto.checkPackets(keys, tasks.stream().map(task -> task.packet).toList());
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
    Map<Integer, List<VerifiedTask>> paymentsByShard = new HashMap<>();
    List<PacketTask> rejected = new ArrayList<>();
    List<PacketTask> unconfirmed = new ArrayList<>();
    for (int index = 0; index < checks.length; index++) {
      PacketTask task = tasks.get(index);
      PacketCheck check = requireKnownShard(checks[index], shardCount);
      task.isRejected = check instanceof Rejected;
      if (check instanceof Verified verified) {
        paymentsByShard
            .computeIfAbsent(getPayerShard(verified), unused -> new ArrayList<>())
            .add(new VerifiedTask(task, verified));
      } else if (check instanceof Rejected rejection) {
        signVerdict(task, keys.getSigner(), rejection.subject(), rejection.outcome(), 0);
        (rejection.provisional() ? unconfirmed : rejected).add(task);
      }
    }
    paymentsByShard.forEach(
        (shard, payments) -> {
          for (int start = 0; start < payments.size(); start += MAX_CALL_PAYMENTS) {
            decidePayments(
                shard,
                payments.subList(start, Math.min(payments.size(), start + MAX_CALL_PAYMENTS)));
          }
        });
    resultHandler.accept(rejected, keys);
    confirmDocuments(unconfirmed, keys, shardCount);
  }

  private void decidePayments(int shard, List<VerifiedTask> payments) {
    Partition partition = new Partition(shard);
    List<PacketTask> tasks = payments.stream().map(VerifiedTask::task).toList();
    if (!breaker.isAvailable(partition)) {
      deferTasks(tasks, partition);
      return;
    }
    short signingKeyId = (short) cluster.getKeys().getSigner().keyId();
    ByteBuffer body = ByteBuffer.allocate(payments.size() * Decision.PAYMENT_LENGTH);
    long receivedAtNanos = tasks.get(0).receivedAtNanos;
    for (VerifiedTask payment : payments) {
      body.put(payment.check().signedPayment()).putShort(signingKeyId);
      receivedAtNanos += Math.min(0, payment.task().receivedAtNanos - receivedAtNanos);
    }
    cluster
        .getShardClient()
        .submitPayments(shard, body.array(), receivedAtNanos, SHARD_TIMEOUT_MILLIS)
        .whenComplete(
            (decisions, error) -> {
              if (error == null) {
                workers.queueWork(
                    (long) decisions.length * SIGNATURE_MICROS,
                    () -> signDecisions(payments, decisions));
              } else {
                deferTasks(tasks, breaker.recordFailure(shard, Futures.unwrapError(error)));
              }
            });
  }

  private void signDecisions(List<VerifiedTask> payments, long[] decisions) {
    OnlineKeys keys = cluster.getKeys();
    List<PacketTask> signed = new ArrayList<>(decisions.length);
    List<PacketTask> unconfirmed = new ArrayList<>();
    for (int index = 0; index < decisions.length; index++) {
      PacketTask task = payments.get(index).task();
      Decision decision = Decision.unpack(decisions[index]);
      BankSigner signer =
          decision.isRecorded() ? keys.findSigner(decision.signingKeyId()) : keys.getSigner();
      // Without a signer, another gateway has proposed the payment under a newer key ring.
      if (signer != null) {
        signVerdict(
            task,
            signer,
            payments.get(index).check().paymentId(),
            decision.outcome(),
            decision.decidedAtMillis());
      }
      (signer == null ? unconfirmed : signed).add(task);
    }
    resultHandler.accept(signed, keys);
    confirmDocuments(unconfirmed, keys, cluster.getShardCount());
  }

  /**
   * Holds results that depend on the absence of a key or a shard, until shard 0 has confirmed
   * {@code keys} and {@code shardCount}. If either has changed, the tasks start again.
   */
  private void confirmDocuments(List<PacketTask> tasks, OnlineKeys keys, int shardCount) {
    if (tasks.isEmpty()) {
      return;
    }
    if (!breaker.isAvailable(Partition.UNCONFIRMED) || !keys.getRing().isProtocolSupported()) {
      deferTasks(tasks, Partition.UNCONFIRMED);
      return;
    }
    cluster
        .confirmDocuments(SHARD_TIMEOUT_MILLIS)
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                deferTasks(tasks, Partition.UNCONFIRMED);
              } else if (keys == cluster.getKeys() && shardCount == cluster.getShardCount()) {
                tasks.forEach(task -> task.awaitedPartition = Partition.UNCONFIRMED);
                resultHandler.accept(tasks, keys);
              } else {
                tasks.forEach(task -> task.verdict = null);
                workers.execute(() -> processBatch(tasks));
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

  private static PacketCheck requireKnownShard(PacketCheck check, int shardCount) {
    return check instanceof Verified payment && getPayerShard(payment) >= shardCount
        ? new Rejected(payment.paymentId(), Outcome.FORGED, /* provisional= */ true)
        : check;
  }

  private static int getPayerShard(Verified payment) {
    return WalletId.getShard(
        ByteBuffer.wrap(payment.signedPayment()).getLong(PaymentLayout.PAYER_OFFSET));
  }
}
