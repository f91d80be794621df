package org.offpay.bench.settlement;

import static org.offpay.bench.check.RunConditions.SETTLEMENT_TIMEOUT_MICROS;

import java.util.concurrent.atomic.AtomicLong;
import org.offpay.bench.check.Check;
import org.offpay.bench.check.ViolationCollector;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.report.TrafficStatistics;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.shard.PaymentSource;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.Outcome;
import org.offpay.transport.Futures;

/** Submits batches of valid payments in a closed loop, and checks each decision. Thread-safe. */
final class BatchSubmitter {
  static final int BATCH_SIZE = 256;

  /** Stays below the shard client's queue limit, even if all payments go to one shard. */
  private static final int MAX_PAYMENTS_IN_FLIGHT = 120_000;

  private final ShardClient client;
  private final TrafficStatistics statistics;
  private final ViolationCollector violations;
  private final long loadStartMicros;
  private final InFlightWindow window;

  BatchSubmitter(
      ShardClient client,
      TrafficStatistics statistics,
      ViolationCollector violations,
      long loadStartMicros) {
    this.client = client;
    this.statistics = statistics;
    this.violations = violations;
    this.loadStartMicros = loadStartMicros;
    // With less, the shard client would wait for larger frames and the window would never grow.
    int minInFlight = 8 * BATCH_SIZE * client.getTopology().getActiveShardCount();
    window = new InFlightWindow(minInFlight, MAX_PAYMENTS_IN_FLIGHT);
  }

  /**
   * Waits for capacity in the window, then submits a batch.
   *
   * @param firstDecisions for each payment, the decision that all of its copies must get, once
   *     known
   */
  void submitBatch(int shard, byte[] payments, AtomicLong[] firstDecisions)
      throws InterruptedException {
    int paymentCount = payments.length / Decision.PAYMENT_LENGTH;
    window.acquire(paymentCount);
    long sendMicros = HistoryClock.getMicros() - loadStartMicros;
    statistics.countUploads(sendMicros, paymentCount);
    long timeoutMillis = SETTLEMENT_TIMEOUT_MICROS / HistoryClock.MICROS_PER_MILLI;
    client
        .submitPayments(shard, payments, PaymentSource.UPLOAD, timeoutMillis)
        .thenAccept(decisions -> checkDecisions(decisions, firstDecisions))
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                violations.add(Check.SETTLEMENT, "a batch failed: " + Futures.unwrapError(error));
              }
              long endMicros = HistoryClock.getMicros() - loadStartMicros;
              statistics.recordVerdicts(sendMicros, endMicros, paymentCount);
              window.release(paymentCount, endMicros - sendMicros);
            });
  }

  void waitForDecisions() throws InterruptedException {
    window.waitUntilEmpty();
  }

  private void checkDecisions(long[] decisions, AtomicLong[] firstDecisions) {
    int newPaymentCount = 0;
    for (int index = 0; index < decisions.length; index++) {
      Outcome outcome = Decision.unpack(decisions[index]).outcome();
      long firstDecision =
          firstDecisions[index].compareAndExchange(Decision.NONE, decisions[index]);
      newPaymentCount += firstDecision == Decision.NONE ? 1 : 0;
      if (outcome != Outcome.SETTLED) {
        violations.add(Check.SETTLEMENT, "a valid payment got " + outcome);
      } else if (firstDecision != Decision.NONE && firstDecision != decisions[index]) {
        violations.add(
            Check.RECEIPT,
            "copies of a payment got %s and %s"
                .formatted(Decision.unpack(firstDecision), Decision.unpack(decisions[index])));
      }
    }
    statistics.countNewPayments(HistoryClock.getMicros() - loadStartMicros, newPaymentCount);
  }
}
