package org.offpay.bench.check;

import static org.offpay.bench.history.HistoryClock.NEVER;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.history.History;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.plan.Plan;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;

/** The uploads of a history folded per payment. The time of an absent event is NEVER. */
public final class PaymentResults {
  private final History history;
  private final RunConditions conditions;

  private final long[] firstSendMicros;
  private final long[] firstAcceptanceMicros;
  private final long[] firstRetentionMicros;
  private final long[] decisionDeadlineMicros;
  private final long[] firstAwaitedDeliveryMicros;
  private final long[] firstVerdictMicros;
  private final byte[] outcomeCodes;
  private final Map<Integer, Long> unseenRefusalMicrosByPayment = new HashMap<>();
  private final BitSet overflowedPayments = new BitSet();
  private final BitSet awaitedPayments = new BitSet();
  private final Map<Integer, Long> firstPendingMicrosByPayment = new HashMap<>();
  private final Map<Integer, Long> submissionMicrosByPayment = new HashMap<>();

  PaymentResults(History history, RunConditions conditions) {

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

  /** Returns the first attempt without a response that its gateway may have refused. */
  long getFirstUnseenRefusalMicros(int payment) {
    return unseenRefusalMicrosByPayment.getOrDefault(payment, NEVER);
  }

  /**
   * Returns the arrival of the verdict if a client that may have missed a refusal waited for it.
   */
  long getAwaitedEndMicros(int payment, long decisionMicros) {
    return awaitedPayments.get(payment) ? firstVerdictMicros[payment] : decisionMicros;
  }

  /** Returns whether a gateway must keep the payment, or count it, even if it has refused it. */
  boolean isKeptIfRefused(int payment) {
    return overflowedPayments.get(payment);
  }

  long getFirstVerdictMicros(int payment) {
    return firstVerdictMicros[payment];
  }

  /**
   * Returns when a gateway that has kept a payment of an expiring allowance could first submit it.
   */
  long getSubmissionMicros(int payment) {
    return submissionMicrosByPayment.getOrDefault(payment, NEVER);
  }

  private void addUpload(UploadLog log, int request, int upload) {
    int payment = log.getSchedule().getPayment(upload);
    keepMinimum(firstSendMicros, payment, log.getStartMicros(request));
    for (UploadLog.Acceptance acceptance : log.listAcceptances(request, upload)) {
      addAcceptance(payment, acceptance.gateway(), acceptance.micros());
    }
    for (UploadLog.Acceptance attempt : log.listUnseenRefusals(request, upload)) {
      unseenRefusalMicrosByPayment.merge(payment, attempt.micros(), Math::min);
      if (log.isAnswered(upload)) {
        awaitedPayments.set(payment);
      }
      if (conditions.keepsRefusedPacket(attempt.micros(), attempt.gateway())) {
        overflowedPayments.set(payment);
      }
    }
    if (log.isAnswered(upload)) {
      keepMinimum(firstAwaitedDeliveryMicros, payment, log.getDeliveryMicros(request, upload));
      keepMinimum(firstVerdictMicros, payment, log.getEndMicros(upload));
    }
  }

  private void addAcceptance(int payment, int gateway, long acceptanceMicros) {
    if (history.plan().payments().getKind(payment).isIntact()) {
      long deadlineMicros =
          conditions.computeGatewayDeadline(
              acceptanceMicros, gateway, shard -> isShardInvolved(payment, shard));
      keepMinimum(firstAcceptanceMicros, payment, acceptanceMicros);
      keepMinimum(
          firstRetentionMicros, payment, deadlineMicros == NEVER ? NEVER : acceptanceMicros);
      keepMinimum(decisionDeadlineMicros, payment, deadlineMicros);
      if (deadlineMicros != NEVER && history.plan().isExpiringPayment(payment)) {
        submissionMicrosByPayment.merge(
            payment,
            conditions.computeSubmissionMicros(
                acceptanceMicros, gateway, shard -> isShardInvolved(payment, shard)),
            Math::min);
      }
    }
  }

  private static void keepMinimum(long[] values, int index, long candidate) {
    values[index] = Math.min(values[index], candidate);
  }
}
