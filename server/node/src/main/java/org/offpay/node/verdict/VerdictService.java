package org.offpay.node.verdict;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.monitoring.StageTimers;
import org.offpay.cluster.monitoring.StageTimers.Stage;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.Ledger;
import org.offpay.ledger.PaymentScreening;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.ledgerclient.shard.VerdictRequest;
import org.offpay.node.verdict.PendingVerdict.Call;
import org.offpay.node.verdict.VerdictResources.Handling;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.PaymentId;
import org.offpay.transport.Futures;
import org.offpay.transport.ResponseBatch;

/** Answers the unverified payments of one shard, as the package describes. Thread-safe. */
public final class VerdictService implements AutoCloseable {
  /** Bounds how long a call can occupy the network thread. */
  private static final int MAX_INLINE_PAYMENT_COUNT = 1_024;

  /** A call waits for all of its payments, so this bounds how long junk delays its valid ones. */
  private static final long MAX_DOUBTFUL_MICROS = 8L * SignatureScheduler.BATCH_MICROS;

  private static final int SIGNING_JOB_PAYMENT_COUNT = 256;
  static final int SIGNATURE_MICROS = 10;

  private final VerdictResources resources;
  private final Supplier<Ledger> ledgerSource;
  private final Function<byte[], CompletableFuture<long[]>> decider;
  private final Runnable leadershipCheck;
  private final StageTimers stageTimers;
  private final DecisionLoader loader;

  /** The payments that match a live allowance and have an unused serial. */
  private final SignatureScheduler.ShardQueue newPayments;

  /** The others: junk, late payments, double spends, and copies that are older than the table. */
  private final SignatureScheduler.ShardQueue doubtfulPayments;

  /** Guarded by itself. */
  private final Map<PaymentKey, PendingVerdict> pendingByKey = new HashMap<>();

  /**
   * Starts to fill the table.
   *
   * @param decider has the ledger decide verified payments, and returns packed decisions
   * @param leadershipCheck throws unless this replica leads
   */
  public VerdictService(
      VerdictResources resources,
      Supplier<Ledger> ledgerSource,
      Function<byte[], CompletableFuture<long[]>> decider,
      Runnable leadershipCheck,
      StageTimers stageTimers) {
    this.leadershipCheck = leadershipCheck;
    this.resources = resources;
    this.ledgerSource = ledgerSource;
    this.decider = decider;
    this.stageTimers = stageTimers;
    newPayments = createQueue(resources.newPayments);
    doubtfulPayments = createQueue(resources.doubtfulPayments);
    loader = resources.startLoader(ledgerSource);
  }

  /** Returns one answer for each payment, or fails as the decider has. */
  public CompletableFuture<SignedDecisions> answerPayments(VerdictRequest request) {
    OnlineKeys keys = resources.findKeys();
    if (keys != null && !keys.getBankId().equals(request.bankId())) {
      throw new IllegalArgumentException(
          "the payments are for bank " + request.bankId() + ", expected " + keys.getBankId());
    }
    Call call = new Call(request);
    PaymentScreening screening =
        request.getCount() <= MAX_INLINE_PAYMENT_COUNT
            ? ledgerSource.get().tryScreenAllowances(request.payments())
            : null;
    if (screening != null) {
      routePayments(call, screening, keys);
      return call.result();
    }
    return CompletableFuture.runAsync(
            () ->
                routePayments(call, ledgerSource.get().screenAllowances(request.payments()), keys),
            resources.screeningExecutor)
        .thenCompose(unused -> call.result());
  }

  /** Returns whether this replica could answer the copies of its latest payments from memory. */
  public boolean isTableCurrent() {
    return loader.isCurrent();
  }

  @Override
  public void close() {

    resources.stopLoader(loader);
  }

  private void routePayments(Call call, PaymentScreening screening, @Nullable OnlineKeys keys) {
    SignedDecisions answers = call.answers();
    PaymentKey[] paymentKeys = new PaymentKey[answers.getCount()];
    PaymentKey.Hasher hasher = new PaymentKey.Hasher();
    for (int index = 0; index < paymentKeys.length; index++) {
      paymentKeys[index] =
          hasher.computeKey(call.request().payments(), index * Decision.PAYMENT_LENGTH);
    }
    List<PendingVerdict> misses = new ArrayList<>();
    for (int index = 0; index < paymentKeys.length; index++) {
      // Without a live allowance, only the ledger can tell whether the payment has retired.
      boolean isAnswered =
          resources.table.findAnswer(paymentKeys[index], answers, index)
              && screening.decidedIndexes().get(index)
              && findRequiredSigner(call, index, keys) == null;
      if (!isAnswered) {
        misses.add(new PendingVerdict(call, index, paymentKeys[index]));
      }
    }
    int answeredCount = paymentKeys.length - misses.size();
    resources.countUploads(Handling.TABLE, answeredCount);
    if (!misses.isEmpty()) {
      startPayments(joinCopies(misses), screening);
    }
    call.recordAnswers(answeredCount);
  }

  /** Attaches each payment to an identical one in progress, and returns those that have none. */
  private List<PendingVerdict> joinCopies(List<PendingVerdict> payments) {
    List<PendingVerdict> firsts = new ArrayList<>(payments.size());
    synchronized (pendingByKey) {
      for (PendingVerdict payment : payments) {
        PendingVerdict first = pendingByKey.putIfAbsent(payment.key, payment);
        if (first == null) {
          firsts.add(payment);
        } else {
          payment.nextCopy = first.nextCopy;
          first.nextCopy = payment;
        }
      }
    }
    resources.countUploads(Handling.JOINED, payments.size() - firsts.size());
    return firsts;
  }

  private void startPayments(List<PendingVerdict> payments, PaymentScreening screening) {
    List<PendingVerdict> decided = new ArrayList<>();
    List<PendingVerdict> verified = new ArrayList<>();
    List<PendingVerdict> matching = new ArrayList<>();
    List<PendingVerdict> doubtful = new ArrayList<>();
    for (PendingVerdict payment : payments) {
      if (payment.getDecision() == Decision.NONE) {
        (screening.matchingIndexes().get(payment.index) ? matching : doubtful).add(payment);
      } else {
        (screening.decidedIndexes().get(payment.index) ? decided : verified).add(payment);
      }
    }
    newPayments.addPayments(matching);
    boolean isRefused = doubtfulPayments.getQueuedMicros() > MAX_DOUBTFUL_MICROS;
    if (isRefused) {
      answerUnsigned(doubtful, SignedDecisions.REFUSED);
    } else {
      doubtfulPayments.addPayments(doubtful);
    }
    decidePayments(verified);
    queueSigning(decided);
    resources.countUploads(Handling.TABLE, decided.size() + verified.size());
    resources.countUploads(Handling.PROCESSED, matching.size());
    resources.countUploads(isRefused ? Handling.REFUSED : Handling.PROCESSED, doubtful.size());
  }

  private SignatureScheduler.ShardQueue createQueue(SignatureScheduler scheduler) {
    return scheduler.createQueue(
        new SignatureScheduler.Listener() {
          @Override
          public void requireDemand() {
            leadershipCheck.run();
          }

          @Override
          public void handleVerified(List<PendingVerdict> valid, List<PendingVerdict> invalid) {
            if (!valid.isEmpty()) {
              stageTimers.recordStage(
                  Stage.VERIFY, System.nanoTime() - valid.get(0).call.startNanos());
            }
            decidePayments(valid);
            answerUnsigned(invalid, SignedDecisions.INVALID_SIGNATURE);
          }

          @Override
          public void handleFailure(List<PendingVerdict> payments, Throwable error) {
            failPayments(payments, error);
          }
        });
  }

  private void decidePayments(List<PendingVerdict> payments) {
    if (payments.isEmpty()) {
      return;
    }
    byte[] batch = new byte[payments.size() * Decision.PAYMENT_LENGTH];
    for (int index = 0; index < payments.size(); index++) {
      PendingVerdict payment = payments.get(index);
      System.arraycopy(
          payment.getPayments(),
          payment.getOffset(),
          batch,
          index * Decision.PAYMENT_LENGTH,
          Decision.PAYMENT_LENGTH);
    }
    Futures.captureError(() -> decider.apply(batch))
        .whenComplete(
            (decisions, error) -> {
              if (error != null) {
                failPayments(payments, error);
                return;
              }
              for (int index = 0; index < decisions.length; index++) {
                // An equal decision keeps the signature that the table had for it.
                if (payments.get(index).getDecision() != decisions[index]) {
                  payments.get(index).setDecision(decisions[index]);
                }
              }
              queueSigning(payments);
            });
  }

  private void queueSigning(List<PendingVerdict> payments) {
    long queuedAtNanos = System.nanoTime();
    for (int start = 0; start < payments.size(); start += SIGNING_JOB_PAYMENT_COUNT) {
      List<PendingVerdict> job =
          payments.subList(start, Math.min(payments.size(), start + SIGNING_JOB_PAYMENT_COUNT));
      resources.workers.queueWork(
          (long) job.size() * SIGNATURE_MICROS, () -> signPayments(job, queuedAtNanos));
    }
  }

  private void signPayments(List<PendingVerdict> payments, long queuedAtNanos) {
    OnlineKeys keys = resources.findKeys();
    try {
      payments.forEach(payment -> signPayment(payment, keys));
    } catch (RuntimeException e) {
      failPayments(payments, e);
      return;
    }
    stageTimers.recordStage(Stage.SIGN, System.nanoTime() - queuedAtNanos);
    publishAnswers(payments);
  }

  private void signPayment(PendingVerdict payment, @Nullable OnlineKeys keys) {
    if (payment.getDecision() == Decision.DEFERRED) {
      return;
    }
    Decision decision = Decision.unpack(payment.getDecision());
    BankSigner signer = findRequiredSigner(payment.call, payment.index, keys);
    if (signer != null) {
      PaymentId paymentId = PaymentId.compute(payment.getPayments(), payment.getOffset());
      payment
          .call
          .answers()
          .setSignature(
              payment.index,
              signer.signVerdict(paymentId, decision.outcome(), decision.decidedAtMillis()));
      resources.countSignature();
    }
    if (decision.isRecorded()) {
      resources.table.storeAnswer(payment.key, payment.call.answers(), payment.index);
    }
  }

  /** Returns null if the answer has the right signature already, or this node lacks its key. */
  private static @Nullable BankSigner findRequiredSigner(
      Call call, int index, @Nullable OnlineKeys keys) {
    if (keys == null) {
      return null;
    }
    Decision decision = Decision.unpack(call.answers().getDecision(index));
    BankSigner signer =
        keys.findSigner(
            decision.isRecorded()
                ? decision.signingKeyId()
                : call.request().getSigningKeyId(index));
    return signer == null || signer.keyId() == call.answers().getSignerId(index) ? null : signer;
  }

  private void answerUnsigned(List<PendingVerdict> payments, long decision) {
    if (!payments.isEmpty()) {
      payments.forEach(payment -> payment.setDecision(decision));
      publishAnswers(payments);
    }
  }

  private void publishAnswers(List<PendingVerdict> payments) {
    removePending(payments);
    ResponseBatch.collectResponses(
        () -> {
          for (PendingVerdict payment : payments) {
            for (PendingVerdict copy = payment.nextCopy; copy != null; copy = copy.nextCopy) {
              payment.call.answers().copyAnswer(payment.index, copy.call.answers(), copy.index);
              copy.call.recordAnswers(1);
            }
            payment.call.recordAnswers(1);
          }
        });
  }

  /** Fails every call that has one of {@code payments}. Its gateway repeats it. */
  private void failPayments(List<PendingVerdict> payments, Throwable error) {
    removePending(payments);
    for (PendingVerdict payment : payments) {
      for (PendingVerdict copy = payment; copy != null; copy = copy.nextCopy) {
        copy.call.result().completeExceptionally(error);
      }
    }
  }

  /** Afterwards no copy joins {@code payments}. */
  private void removePending(List<PendingVerdict> payments) {
    synchronized (pendingByKey) {
      payments.forEach(payment -> pendingByKey.remove(payment.key, payment));
    }
  }
}
