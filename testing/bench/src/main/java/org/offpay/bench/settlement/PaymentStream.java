package org.offpay.bench.settlement;

import static org.offpay.bench.settlement.BatchSubmitter.BATCH_SIZE;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.check.Movement;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.plan.PaymentSampler;
import org.offpay.bench.plan.PaymentSampler.PayerSerial;
import org.offpay.bench.workload.Workload;
import org.offpay.ledger.api.Decision;

/** One thread's payments: draws them for a stripe of the payers and batches them by shard. */
final class PaymentStream {
  /** The copies of this many payments, over all streams, are interleaved at random. */
  private static final int PENDING_PAYMENT_COUNT = 100_000;

  private record PendingPayment(int shard, byte[] encoded, AtomicLong firstDecision) {}

  private static final class Batch {
    final ByteBuffer payments = ByteBuffer.allocate(BATCH_SIZE * Decision.PAYMENT_LENGTH);
    final AtomicLong[] firstDecisions = new AtomicLong[BATCH_SIZE];
    int size;
  }

  private final Workload.Range copies;
  private final PaymentEncoder encoder;
  private final SplittableRandom random;
  private final PaymentSampler sampler;
  private final PendingPayment[] pendingPayments;
  private final int[] remainingCopies;
  private final Batch[] batches;
  private final long[] debits;
  private final long[] credits;
  private long paymentCount;

  PaymentStream(
      Workload workload, PaymentEncoder encoder, int shardCount, int stripe, int stripeCount) {
    this.encoder = encoder;
    copies = workload.copies();
    random = new SplittableRandom(workload.seed() * stripeCount + stripe);
    sampler = new PaymentSampler(workload, random, stripe, stripeCount);
    int pendingCount = copies.max() == 1 ? 1 : PENDING_PAYMENT_COUNT / stripeCount;
    pendingPayments = new PendingPayment[pendingCount];
    remainingCopies = new int[pendingCount];
    batches = new Batch[shardCount];
    Arrays.setAll(batches, shard -> new Batch());
    debits = new long[PaymentSampler.getFirstPayee(workload) + workload.payeeCount()];
    credits = new long[debits.length];
  }

  /** Submits copies until {@code endMicros}, or until the stripe has no serial left. */
  void sendUntil(long endMicros, BatchSubmitter submitter) throws InterruptedException {
    for (PendingPayment payment = drawCopy(); payment != null; payment = drawCopy()) {
      Batch batch = batches[payment.shard];
      batch.payments.put(payment.encoded);
      batch.firstDecisions[batch.size++] = payment.firstDecision;
      if (batch.size == BATCH_SIZE) {
        submitter.submitBatch(payment.shard, batch.payments.array(), batch.firstDecisions);
        batches[payment.shard] = new Batch();
        if (HistoryClock.getMicros() >= endMicros) {
          break;
        }
      }
    }
    submitPartialBatches(submitter);
  }

  long getPaymentCount() {
    return paymentCount;
  }

  /** Passes each wallet's total of the submitted payments to {@code consumer}. */
  void forEachMovement(Consumer<Movement> consumer) {
    for (int wallet = 0; wallet < debits.length; wallet++) {
      consumer.accept(new Movement(wallet, credits[wallet], -debits[wallet], 0, 0));
    }
  }

  private void submitPartialBatches(BatchSubmitter submitter) throws InterruptedException {
    for (int shard = 0; shard < batches.length; shard++) {
      Batch batch = batches[shard];
      if (batch.size > 0) {
        byte[] payments = Arrays.copyOf(batch.payments.array(), batch.payments.position());
        submitter.submitBatch(shard, payments, batch.firstDecisions);
      }
    }
  }

  private @Nullable PendingPayment drawCopy() {
    int slot = random.nextInt(pendingPayments.length);
    if (remainingCopies[slot] == 0) {
      PayerSerial serial = sampler.drawSerial();
      if (serial == null) {
        return null;
      }
      pendingPayments[slot] = createPayment(serial);
      remainingCopies[slot] = copies.drawValue(random);
    }
    remainingCopies[slot]--;
    return pendingPayments[slot];
  }

  private PendingPayment createPayment(PayerSerial serial) {
    int payee = sampler.drawPayee();
    int amount = sampler.drawAmount();
    debits[serial.payer()] += amount;
    credits[payee] += amount;
    paymentCount++;
    return new PendingPayment(
        encoder.getShard(serial.payer()),
        encoder.encodePayment(serial, payee, amount, random),
        new AtomicLong(Decision.NONE));
  }
}
