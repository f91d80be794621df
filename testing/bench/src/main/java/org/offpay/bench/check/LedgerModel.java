package org.offpay.bench.check;

import static org.offpay.bench.check.RunConditions.DEADLINE_TOLERANCE_MICROS;
import static org.offpay.bench.history.HistoryClock.NEVER;

import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.offpay.bench.history.AllowanceLog;
import org.offpay.bench.history.History;
import org.offpay.bench.plan.AllowanceTable;
import org.offpay.bench.plan.PaymentTable;
import org.offpay.bench.workload.PaymentKind;
import org.offpay.protocol.Verdict;

/** The ledger as recomputed from deposits, allowances and receipts. */
public final class LedgerModel {
  final History history;
  final RunConditions conditions;
  final PaymentResults results;
  private final PaymentTable payments;
  private final AllowanceTable allowances;
  private final long[] spentAmounts;
  private final long[] deadlineMicros;

  /** Folds the uploads that {@code history} holds now. */
  public LedgerModel(History history, RunConditions conditions) {
    this.history = history;
    this.conditions = conditions;
    payments = history.plan().payments();
    allowances = history.plan().allowances();
    spentAmounts = new long[allowances.size()];
    deadlineMicros = new long[allowances.size()];
    for (int allowance = 0; allowance < allowances.size(); allowance++) {
      deadlineMicros[allowance] =
          conditions.toHistoryMicros(
              history.allowances().getIssue(allowance).uploadDeadlineMillis());
    }
    results = new PaymentResults(history, conditions);
    for (int payment = 0; payment < payments.size(); payment++) {
      if (isDebited(payment)) {
        spentAmounts[payments.getAllowance(payment)] += payments.getAmount(payment);
      }
    }
  }

  public PaymentResults getResults() {
    return results;
  }

  public long getExpiryMarginMicros() {
    return conditions.expiryMarginMicros();
  }

  public long getBankClockOffsetMicros() {
    return conditions.bankClockOffsetMicros();
  }

  /** Passes every movement of money that happened, or may have happened, to {@code consumer}. */
  public void forEachMovement(Consumer<Movement> consumer) {
    forEachMovement(payment -> false, consumer);
  }

  /**
   * Like {@link #forEachMovement(Consumer)}, where the selected unanswered payments have settled.
   */
  void forEachMovement(IntPredicate isUnansweredSettled, Consumer<Movement> consumer) {
    long[] deposits = history.deposits();
    for (int wallet = 0; wallet < deposits.length; wallet++) {
      consumer.accept(Movement.ofDeposit(wallet, deposits[wallet]));
    }
    for (int allowance = 0; allowance < allowances.size(); allowance++) {
      addAllowanceMovements(allowance, consumer);
    }
    for (int payment = 0; payment < payments.size(); payment++) {
      if (isDebited(payment)) {
        addPaymentMovements(payment, results.getFirstVerdictMicros(payment), consumer);
      } else if (results.isUnanswered(payment) && payments.getKind(payment).isIntact()) {
        addPaymentMovements(payment, isUnansweredSettled.test(payment) ? 0 : NEVER, consumer);
      }
    }
  }

  /** Returns whether a payment whose verdict nobody read must settle nevertheless. */
  boolean mustSettleUnanswered(int payment) {
    return results.isUnanswered(payment)
        && payments.getKind(payment) == PaymentKind.VALID
        && ((isDeliveredBeforeDeadline(payment) && !isCutOffForMargin(payment))
            || (results.isKeptIfRefused(payment) && !history.plan().isExpiringPayment(payment)));
  }

  /** Returns the time in a payment's receipt, also one newer than this model, or NEVER. */
  public long findSettlementMicros(int payment) {
    byte[] encoded = history.verdicts().findFirstVerdict(payment);
    Verdict verdict = encoded == null ? null : Verdict.decode(encoded);
    return verdict != null && verdict.isReceipt()
        ? conditions.toHistoryMicros(verdict.decidedAtMillis())
        : NEVER;
  }

  /** Returns whether an intact payment has a receipt. */
  boolean isDebited(int payment) {
    return results.isSettled(payment) && payments.getKind(payment).isIntact();
  }

  long getUnspentAmount(int allowance) {
    return allowances.getCeiling(allowance) - spentAmounts[allowance];
  }

  public long getAllowanceDeadlineMicros(int allowance) {
    return deadlineMicros[allowance];
  }

  long getUploadDeadlineMicros(int payment) {
    return deadlineMicros[payments.getAllowance(payment)];
  }

  /** Returns when a shard without a lag starts to reject {@code payment}. */
  long getExpiryMicros(int payment) {
    return getUploadDeadlineMicros(payment) + conditions.expiryMarginMicros();
  }

  /** A payment that got {@code pending} is on a node too, so no gateway's fault cuts it off. */
  boolean isCutOffForMargin(int payment) {
    long submissionMicros = results.getSubmissionMicros(payment);
    return results.getFirstPendingMicros(payment) > getUploadDeadlineMicros(payment)
        && submissionMicros != NEVER
        && submissionMicros > getExpiryMicros(payment) - DEADLINE_TOLERANCE_MICROS;
  }

  /** An attempt that a gateway may have lost is no delivery, unless it got {@code pending}. */
  boolean isDeliveredBeforeDeadline(int payment) {
    return isBeforeDeadline(
        payment,
        Math.min(results.getFirstRetentionMicros(payment), results.getFirstPendingMicros(payment)));
  }

  /** Only a margin that is shorter than the tolerance moves the deadline. */
  boolean isBeforeDeadline(int payment, long micros) {
    return micros
        < Math.min(
            getUploadDeadlineMicros(payment), getExpiryMicros(payment) - DEADLINE_TOLERANCE_MICROS);
  }

  String describePayment(int payment) {
    PaymentKind kind = payments.getKind(payment);
    return kind
        + (kind.isIntact() ? " payment " : " packet ")
        + history.packets().getSubject(payment);
  }

  private void addAllowanceMovements(int allowance, Consumer<Movement> consumer) {
    if (!history.allowances().isIssued(allowance)) {
      return;
    }
    int wallet = allowances.getWallet(allowance);
    long ceiling = allowances.getCeiling(allowance);
    AllowanceLog.Issue issue = history.allowances().getIssue(allowance);
    consumer.accept(
        new Movement(wallet, -ceiling, ceiling, issue.startMicros(), issue.endMicros()));
    long unspent = getUnspentAmount(allowance);
    long releaseMicros =
        deadlineMicros[allowance] + conditions.expiryMarginMicros() - DEADLINE_TOLERANCE_MICROS;
    consumer.accept(new Movement(wallet, unspent, -unspent, releaseMicros, NEVER));
  }

  private void addPaymentMovements(int payment, long latestMicros, Consumer<Movement> consumer) {
    long amount = payments.getAmount(payment);
    long earliestMicros = results.getFirstSendMicros(payment);
    consumer.accept(
        new Movement(history.plan().getPayer(payment), 0, -amount, earliestMicros, latestMicros));
    consumer.accept(
        new Movement(payments.getPayee(payment), amount, 0, earliestMicros, latestMicros));
  }
}
