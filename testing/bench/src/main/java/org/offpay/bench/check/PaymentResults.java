package org.offpay.bench.check;

import static org.offpay.bench.history.HistoryClock.NEVER;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.history.History;
import org.offpay.bench.history.UploadLog;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;

/** The uploads of a history folded per payment. The time of an absent event is NEVER. */
public final class PaymentResults {
  private final long[] firstSendMicros;
  private final long[] firstDeliveryMicros;
  private final long[] firstAwaitedDeliveryMicros;
  private final long[] firstVerdictMicros;
  private final byte[] outcomeCodes;

  public PaymentResults(History history) {
    outcomeCodes = new byte[history.plan().payments().size()];
    firstSendMicros = new long[outcomeCodes.length];
    Arrays.fill(firstSendMicros, NEVER);
    firstDeliveryMicros = firstSendMicros.clone();
    firstAwaitedDeliveryMicros = firstSendMicros.clone();
    firstVerdictMicros = firstSendMicros.clone();
    for (UploadLog log : history.uploadLogs()) {
      log.forEachUpload((request, upload) -> addUpload(log, request, upload));
    }
    IntStream.range(0, outcomeCodes.length)
        .parallel()
        .forEach(
            payment -> {
              byte[] verdict = history.verdicts().findFirstVerdict(payment);
              if (verdict != null) {
                outcomeCodes[payment] = Verdict.decode(verdict).outcome().getCode();
              }
            });
  }

  /** Returns the outcome of the first verdict, if there is one. */
  public @Nullable Outcome findOutcome(int payment) {
    return outcomeCodes[payment] == 0 ? null : Outcome.fromCode(outcomeCodes[payment]);
  }

  public boolean isSettled(int payment) {
    return outcomeCodes[payment] == Outcome.SETTLED.getCode();
  }

  /** Returns whether a payment was sent, but no verdict on it was read. */
  public boolean isUnanswered(int payment) {
    return outcomeCodes[payment] == 0 && firstSendMicros[payment] != NEVER;
  }

  long getFirstSendMicros(int payment) {
    return firstSendMicros[payment];
  }

  long getFirstDeliveryMicros(int payment) {
    return firstDeliveryMicros[payment];
  }

  /** Returns the first delivery by a client that waited for the verdict. */
  long getFirstAwaitedDeliveryMicros(int payment) {
    return firstAwaitedDeliveryMicros[payment];
  }

  long getFirstVerdictMicros(int payment) {
    return firstVerdictMicros[payment];
  }

  private void addUpload(UploadLog log, int request, int upload) {
    int payment = log.getSchedule().getPayment(upload);
    keepMinimum(firstSendMicros, payment, log.getStartMicros(request));
    keepMinimum(firstDeliveryMicros, payment, log.getDeliveryMicros(request));
    if (log.isAnswered(upload)) {
      keepMinimum(firstAwaitedDeliveryMicros, payment, log.getDeliveryMicros(request));
      keepMinimum(firstVerdictMicros, payment, log.getEndMicros(upload));
    }
  }

  private static void keepMinimum(long[] values, int index, long candidate) {
    values[index] = Math.min(values[index], candidate);
  }
}
