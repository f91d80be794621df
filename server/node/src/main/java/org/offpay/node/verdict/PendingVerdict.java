package org.offpay.node.verdict;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.ledgerclient.shard.VerdictRequest;

/** One payment of a call that the table could not answer. One stage owns it at a time. */
final class PendingVerdict {
  /** A call, which completes when the last of its payments has an answer. */
  record Call(
      VerdictRequest request,
      SignedDecisions answers,
      long startNanos,
      AtomicInteger unansweredCount,
      CompletableFuture<SignedDecisions> result) {
    Call(VerdictRequest request) {
      this(
          request,
          SignedDecisions.allocate(request.getCount()),
          System.nanoTime(),
          new AtomicInteger(request.getCount()),
          new CompletableFuture<>());
    }

    void recordAnswers(int count) {
      if (unansweredCount.addAndGet(-count) == 0) {
        result.complete(answers);
      }
    }
  }

  final Call call;
  final int index;
  final PaymentKey key;

  /** The identical payments that wait for this one's answer. Guarded by the service. */
  @Nullable PendingVerdict nextCopy;

  PendingVerdict(Call call, int index, PaymentKey key) {
    this.call = call;
    this.index = index;
    this.key = key;
  }

  /** Returns the array that holds the payment at {@link #getOffset}. */
  byte[] getPayments() {
    return call.request().payments();
  }

  int getOffset() {
    return index * Decision.PAYMENT_LENGTH;
  }

  long getDecision() {
    return call.answers().getDecision(index);
  }

  void setDecision(long decision) {
    call.answers().setDecision(index, decision);
  }
}
