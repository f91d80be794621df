package org.offpay.bench.check;

import static org.offpay.bench.history.HistoryClock.NEVER;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.history.History;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.plan.UploadSchedule;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;

/** The uploads of a history folded per payment. The time of an absent event is NEVER. */
public final class PaymentResults {
  private final History history;
  private final RunConditions conditions;
  private final long[] allowanceDeadlineMicros;
  private final long[] firstSendMicros;
  private final long[] firstAcceptanceMicros;
  private final long[] firstRetentionMicros;
  private final long[] decisionDeadlineMicros;
  private final long[] firstAwaitedDeliveryMicros;
  private final long[] firstVerdictMicros;
  private final byte[] outcomeCodes;
  private final Map<Integer, Long> firstPendingMicrosByPayment = new HashMap<>();
  private final Map<Integer, Long> lateSettlementMicrosByPayment = new HashMap<>();

  PaymentResults(History history, RunConditions conditions, long[] allowanceDeadlineMicros) {
    this.allowanceDeadlineMicros = allowanceDeadlineMicros;
    this.history = history;
    this.conditions = conditions;
    outcomeCodes = new byte[history.plan().payments().size()];
    firstSendMicros = new long[outcomeCodes.length];
    Arrays.fill(firstSendMicros, NEVER);
    firstAcceptanceMicros = firstSendMicros.clone();
    firstRetentionMicros = firstSendMicros.clone();
    decisionDeadlineMicros = firstSendMicros.clone();
    firstAwaitedDeliveryMicros = firstSendMicros.clone();
    firstVerdictMicros = firstSendMicros.clone();
    for (UploadLog log : history.uploadLogs()) {
      log.forEachUpload((request, upload) -> addUpload(log, request, upload));
      log.listSends().forEach(send -> addSend(log.getSchedule(), send));
      log.getPendingMicrosByUpload()
          .forEach(
              (upload, micros) ->
                  firstPendingMicrosByPayment.merge(
                      log.getSchedule().getPayment(upload), micros, Math::min));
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

  long getFirstAcceptanceMicros(int payment) {
    return firstAcceptanceMicros[payment];
  }

  /** Returns the first acceptance by a gateway that no fault may have made lose the packet. */
  long getFirstRetentionMicros(int payment) {
    return firstRetentionMicros[payment];
  }

  /** Returns the first attempt that got {@code pending}, if the payment's allowance expires. */
  long getFirstPendingMicros(int payment) {
    return firstPendingMicrosByPayment.getOrDefault(payment, NEVER);
  }

  /** Returns when the gateways that accepted a payment must have had it decided. */
  long getDecisionDeadlineMicros(int payment) {
    return decisionDeadlineMicros[payment];
  }

  /** Returns whether {@code shard} holds the payer or the payee of an intact payment. */
  boolean isShardInvolved(int payment, int shard) {
    Plan plan = history.plan();
    return history.getWalletId(plan.getPayer(payment)).shard() == shard
        || history.getWalletId(plan.payments().getPayee(payment)).shard() == shard;
  }

  /** Returns the first delivery by a client that waited for the verdict. */
  long getFirstAwaitedDeliveryMicros(int payment) {
    return firstAwaitedDeliveryMicros[payment];
  }

  long getFirstVerdictMicros(int payment) {
    return firstVerdictMicros[payment];
  }

  /** Returns whether a payment went to a paused gateway that had resumed by its first verdict. */
  boolean isSentToPausedGateway(int payment) {
    Long micros = lateSettlementMicrosByPayment.get(payment);
    return micros != null && micros <= firstVerdictMicros[payment];
  }

  private void addSend(UploadSchedule schedule, UploadLog.Send send) {
    int endUpload = schedule.getEndUpload(send.request());
    for (int upload = schedule.getFirstUpload(send.request()); upload < endUpload; upload++) {
      int payment = schedule.getPayment(upload);
      if (history.plan().isExpiringPayment(payment)) {
        long deadlineMicros =
            allowanceDeadlineMicros[history.plan().payments().getAllowance(payment)];
        long micros =
            conditions.findEarliestLateSettlement(send.gateway(), deadlineMicros, send.micros());
        if (micros != NEVER) {
          lateSettlementMicrosByPayment.merge(payment, micros, Math::min);
        }
      }
    }
  }

  private void addUpload(UploadLog log, int request, int upload) {
    int payment = log.getSchedule().getPayment(upload);
    keepMinimum(firstSendMicros, payment, log.getStartMicros(request));
    for (UploadLog.Acceptance acceptance : log.listAcceptances(request, upload)) {
      addAcceptance(payment, acceptance.gateway(), acceptance.micros());
    }
    if (log.isAnswered(upload)) {
      keepMinimum(firstAwaitedDeliveryMicros, payment, log.getDeliveryMicros(request));
      keepMinimum(firstVerdictMicros, payment, log.getEndMicros(upload));
    }
  }

  private void addAcceptance(int payment, int gateway, long acceptanceMicros) {
    if (history.plan().payments().getKind(payment).isIntact()
        && isBeforeDeadline(payment, acceptanceMicros)) {
      long deadlineMicros =
          conditions.computeGatewayDeadline(
              acceptanceMicros, gateway, shard -> isShardInvolved(payment, shard));
      keepMinimum(firstAcceptanceMicros, payment, acceptanceMicros);
      keepMinimum(
          firstRetentionMicros, payment, deadlineMicros == NEVER ? NEVER : acceptanceMicros);
      keepMinimum(decisionDeadlineMicros, payment, deadlineMicros);
    }
  }

  /** A gateway withholds a later packet while expiry is held, and promises nothing for it. */
  private boolean isBeforeDeadline(int payment, long micros) {
    int allowance = history.plan().payments().getAllowance(payment);
    return micros < allowanceDeadlineMicros[allowance];
  }

  private static void keepMinimum(long[] values, int index, long candidate) {
    values[index] = Math.min(values[index], candidate);
  }
}
