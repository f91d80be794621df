package org.offpay.bench.check;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.offpay.bench.plan.PaymentTable;
import org.offpay.bench.workload.PaymentKind;
import org.offpay.protocol.Outcome;

/** Checks 3 and 4 across the payments of one allowance: their outcomes fit some serial order. */
final class AllowanceCheck {
  private final LedgerModel model;
  private final PaymentTable payments;
  private final ViolationCollector violations;

  AllowanceCheck(LedgerModel model, ViolationCollector violations) {
    this.model = model;
    this.payments = model.history.plan().payments();
    this.violations = violations;
  }

  void checkAllowances() {
    for (int allowance = 0; allowance < model.history.plan().allowances().size(); allowance++) {
      long excess = -model.getUnspentAmount(allowance);
      if (excess > 0) {
        violations.add(
            Check.ESCROW,
            "the receipts of allowance %s exceed its ceiling by %d"
                .formatted(model.history.allowances().getIssue(allowance).id(), excess));
      }
    }
    checkRejections(collectSettledConflictSerials());
  }

  private LongSet collectSettledConflictSerials() {
    LongSet settledSerials = new LongOpenHashSet();
    for (int payment = 0; payment < payments.size(); payment++) {
      if (payments.getKind(payment) == PaymentKind.SERIAL_CONFLICT
          && model.isDebited(payment)
          && !settledSerials.add(computeSerialKey(payment))) {
        report(payment, "settled, as did another payment with its serial");
      }
    }
    return settledSerials;
  }

  private void checkRejections(LongSet settledSerials) {
    for (int payment = 0; payment < payments.size(); payment++) {
      if (!payments.getKind(payment).isIntact()) {
        continue;
      }
      Outcome outcome = model.results.findOutcome(payment);
      if (outcome == Outcome.SERIAL_CONFLICT
          && !settledSerials.contains(computeSerialKey(payment))) {
        report(payment, "got SERIAL_CONFLICT, but no payment with its serial settled");
      }
      if (outcome == Outcome.OVERSPEND
          && payments.getAmount(payment)
              <= model.getUnspentAmount(payments.getAllowance(payment))) {
        report(payment, "got OVERSPEND, but the unspent escrow covers it");
      }
    }
  }

  private long computeSerialKey(int payment) {
    return ((long) payments.getAllowance(payment) << Integer.SIZE)
        | payments.getSerialOffset(payment);
  }

  private void report(int payment, String defect) {
    violations.add(Check.REJECTION, model.describePayment(payment) + " " + defect);
  }
}
