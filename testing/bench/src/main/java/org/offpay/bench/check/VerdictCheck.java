package org.offpay.bench.check;

import static org.offpay.bench.check.RunConditions.DEADLINE_TOLERANCE_MICROS;
import static org.offpay.bench.check.RunConditions.SETTLEMENT_TIMEOUT_MICROS;

import java.util.stream.IntStream;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.plan.PaymentTable;
import org.offpay.bench.workload.PaymentKind;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;

/** Checks 1 to 3 for single payments: every copy gets one authentic, correct and timely verdict. */
final class VerdictCheck {
  private final LedgerModel model;
  private final PaymentResults results;
  private final PaymentTable payments;
  private final VerdictSignatures signatures;
  private final ViolationCollector violations;
  private final DelayCollector delays;

  VerdictCheck(LedgerModel model, VerdictSignatures signatures, ViolationCollector violations) {
    this.model = model;
    this.results = model.results;
    this.payments = model.history.plan().payments();
    this.signatures = signatures;
    this.violations = violations;
    delays = new DelayCollector(model);
  }

  void checkVerdicts() {
    IntStream.range(0, payments.size()).parallel().forEach(this::checkFirstVerdict);
    delays.listDelays().forEach(violations::addDelay);
    for (UploadLog log : model.history.uploadLogs()) {
      log.forEachUpload((request, upload) -> checkAnswered(log, request, upload));
      log.getDivergentVerdicts()
          .forEach((upload, verdict) -> checkDivergent(log, upload, Verdict.decode(verdict)));
    }
  }

  private void checkAnswered(UploadLog log, int request, int upload) {
    if (!log.isAnswered(upload) && !log.getSchedule().isHangup(request)) {
      report(Check.SETTLEMENT, log.getSchedule().getPayment(upload), "has a copy with no verdict");
    }
  }

  private void checkFirstVerdict(int payment) {
    byte[] encodedVerdict = model.history.verdicts().findFirstVerdict(payment);
    if (encodedVerdict == null) {
      return;
    }
    Verdict verdict = Verdict.decode(encodedVerdict);
    checkAuthenticity(payment, verdict, signatures.verifyFirstVerdict(payment, verdict));
    if (!isOutcomePermitted(payment, verdict)) {
      boolean isValid = payments.getKind(payment) == PaymentKind.VALID;
      Check check = isValid ? Check.SETTLEMENT : Check.REJECTION;
      if (verdict.outcome() == Outcome.EXPIRED && canExpireIfLost(payment)) {
        delays.addExpiry(check, payment, "got EXPIRED");
      } else {
        report(check, payment, "got " + verdict.outcome());
      }
    } else if (verdict.isReceipt()) {
      checkSettlementTime(payment, model.conditions.toHistoryMicros(verdict.decidedAtMillis()));
    }
  }

  /**
   * A client that waits must get the receipt in time. The ledger must decide in time without it.
   */
  private void checkSettlementTime(int payment, long decisionMicros) {
    long deliveryMicros = results.getFirstAwaitedDeliveryMicros(payment);
    long verdictMicros = results.getFirstVerdictMicros(payment);
    boolean isReceiptLate = verdictMicros > computeSettlementDeadline(payment, deliveryMicros);
    if (isReceiptLate) {
      double seconds = HistoryClock.toSeconds(verdictMicros - deliveryMicros);
      delays.addDelay(
          Check.RECEIPT_ARRIVAL,
          payment,
          "got its receipt " + seconds + " s after delivery",
          verdictMicros);
    }
    if (decisionMicros > results.getDecisionDeadlineMicros(payment)) {
      double seconds =
          HistoryClock.toSeconds(decisionMicros - results.getFirstRetentionMicros(payment));
      delays.addDelay(
          Check.SETTLEMENT,
          payment,
          "was decided " + seconds + " s after delivery",
          decisionMicros);
    } else if (!isReceiptLate) {
      if (verdictMicros - deliveryMicros > SETTLEMENT_TIMEOUT_MICROS) {
        violations.countExemption(Exemption.OUTAGE);
      } else if (results.getAwaitedEndMicros(payment, decisionMicros)
              - results.getFirstUnseenRefusalMicros(payment)
          > SETTLEMENT_TIMEOUT_MICROS) {
        violations.countExemption(Exemption.UNSEEN_REFUSAL);
      } else if (decisionMicros - results.getFirstSendMicros(payment) > SETTLEMENT_TIMEOUT_MICROS) {
        violations.countExemption(classifyDelay(payment, decisionMicros));
      }
    }
  }

  private Exemption classifyDelay(int payment, long decisionMicros) {
    long acceptanceMicros = results.getFirstAcceptanceMicros(payment);
    if (decisionMicros - acceptanceMicros <= SETTLEMENT_TIMEOUT_MICROS) {
      return Exemption.REFUSAL;
    }
    if (decisionMicros <= computeSettlementDeadline(payment, acceptanceMicros)) {
      return Exemption.OUTAGE;
    }
    return results.getFirstRetentionMicros(payment) == acceptanceMicros
        ? Exemption.GATEWAY_DOWN
        : Exemption.GATEWAY_LOSS;
  }

  private long computeSettlementDeadline(int payment, long deliveryMicros) {
    return model.conditions.computeSettlementDeadline(
        deliveryMicros, shard -> results.isShardInvolved(payment, shard));
  }

  private void checkAuthenticity(int payment, Verdict verdict, boolean isSignatureValid) {
    Check check = verdict.isReceipt() ? Check.RECEIPT : Check.REJECTION;
    if (!verdict.subject().equals(model.history.packets().getSubject(payment))) {
      report(check, payment, "got a verdict on " + verdict.subject());
    }
    if (!isSignatureValid) {
      report(check, payment, "got a verdict whose signature does not verify");
    }
  }

  /** A rejection may be signed again under a newer key, and any payment may retire. */
  private void checkDivergent(UploadLog log, int upload, Verdict verdict) {
    int payment = log.getSchedule().getPayment(upload);
    checkAuthenticity(payment, verdict, signatures.verifyVerdict(verdict));
    Outcome firstOutcome = results.findOutcome(payment);
    if (verdict.outcome() == firstOutcome) {
      if (verdict.isReceipt()) {
        report(Check.RECEIPT, payment, "got receipts that differ");
      }
    } else if (firstOutcome == Outcome.RETIRED
        ? verdict.outcome() != Outcome.EXPIRED
        : verdict.outcome() != Outcome.RETIRED || !canRetire(payment, log.getEndMicros(upload))) {
      report(Check.REJECTION, payment, "got both " + firstOutcome + " and " + verdict.outcome());
    }
  }

  private boolean isOutcomePermitted(int payment, Verdict verdict) {
    PaymentKind kind = payments.getKind(payment);
    return switch (verdict.outcome()) {
      case TAMPERED -> kind == PaymentKind.TAMPERED || kind == PaymentKind.GARBAGE;
      case FORGED -> kind == PaymentKind.FORGED;
      case OVERSPEND -> kind == PaymentKind.OVERSPEND;
      case SERIAL_CONFLICT -> kind == PaymentKind.SERIAL_CONFLICT;
      case UNKNOWN_PAYEE -> false;
      case RETIRED -> canRetire(payment, results.getFirstVerdictMicros(payment));
      case EXPIRED -> kind == PaymentKind.EXPIRED || (kind.isIntact() && canExpire(payment));
      case SETTLED -> kind != PaymentKind.EXPIRED && kind.isIntact() && canSettle(payment, verdict);
    };
  }

  private boolean canSettle(int payment, Verdict receipt) {
    long decisionMicros =
        Math.max(
            results.getFirstSendMicros(payment),
            model.conditions.toHistoryMicros(receipt.decidedAtMillis()));
    long excessMicros = decisionMicros - model.getExpiryMicros(payment) - DEADLINE_TOLERANCE_MICROS;
    if (excessMicros <= 0) {
      return true;
    }
    int shard = model.history.getWalletId(model.history.plan().getPayer(payment)).shard();
    boolean isExempted =
        excessMicros <= model.conditions.computeMaxExpiryLag(shard, decisionMicros);
    if (isExempted) {
      violations.countExemption(Exemption.EXPIRY_LAG);
    }
    return isExempted;
  }

  private boolean canExpire(int payment) {
    if (!isPastMargin(payment, results.getFirstVerdictMicros(payment))) {
      return false;
    }
    if (model.isDeliveredBeforeDeadline(payment)) {
      if (!model.isCutOffForMargin(payment)) {
        return false;
      }
      violations.countExemption(Exemption.MARGIN_EXCEEDED);
    } else if (model.isBeforeDeadline(payment, results.getFirstAcceptanceMicros(payment))) {
      violations.countExemption(Exemption.GATEWAY_LOSS);
    } else if (model.isBeforeDeadline(payment, results.getFirstUnseenRefusalMicros(payment))) {
      violations.countExemption(Exemption.UNSEEN_REFUSAL);
    }
    return true;
  }

  /** Returns whether a payment could expire if every gateway that accepted it had lost it. */
  private boolean canExpireIfLost(int payment) {
    return payments.getKind(payment).isIntact()
        && !model.isBeforeDeadline(payment, results.getFirstPendingMicros(payment))
        && isPastMargin(payment, results.getFirstVerdictMicros(payment));
  }

  private boolean canRetire(int payment, long verdictMicros) {
    return payments.getKind(payment).isIntact()
        && isPastMargin(payment, verdictMicros - model.conditions.retentionMicros());
  }

  private boolean isPastMargin(int payment, long micros) {
    return micros >= model.getExpiryMicros(payment) - DEADLINE_TOLERANCE_MICROS;
  }

  private void report(Check check, int payment, String defect) {
    violations.add(check, model.describePayment(payment) + " " + defect);
  }
}
