package org.offpay.bench.check;

import static org.offpay.bench.check.RunConditions.DEADLINE_TOLERANCE_MICROS;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.history.History;
import org.offpay.bench.history.SnapshotRead;

/** Applies the checks to the history of one load generator. */
public final class HistoryChecker {
  private final LedgerModel model;
  private final History history;
  private final IntPredicate isExclusiveWallet;

  /**
   * Creates a checker.
   *
   * @param isExclusiveWallet false for a wallet that other generators also pay; its reads can only
   *     be checked after the histories are merged
   */
  public HistoryChecker(LedgerModel model, IntPredicate isExclusiveWallet) {
    this.model = model;
    this.history = model.history;
    this.isExclusiveWallet = isExclusiveWallet;
  }

  /** Applies check 6. */
  public static void checkSnapshots(
      List<SnapshotRead> snapshots, long depositTotal, ViolationCollector violations) {
    for (SnapshotRead snapshot : snapshots) {
      if (snapshot.balanceTotal() + snapshot.escrowTotal() != depositTotal) {
        violations.add(
            Check.SNAPSHOT,
            "a snapshot has balances of %d and escrow of %d, but deposits are %d"
                .formatted(snapshot.balanceTotal(), snapshot.escrowTotal(), depositTotal));
      }
    }
  }

  /** Applies every check except 6, which needs the deposits of all generators. */
  public void checkHistory(VerdictSignatures signatures, ViolationCollector violations) {
    new VerdictCheck(model, signatures, violations).checkVerdicts();
    new AllowanceCheck(model, violations).checkAllowances();
    ReadCheck readCheck = createReadCheck(history.timedReads().listReads());
    model.forEachMovement(readCheck);
    readCheck.reportViolations(Check.READ, history.walletIds(), violations);
    compareFinalLedger().reportViolations(history.walletIds(), violations);
  }

  /** Checks that {@code reads} reflect the delivered payments whose every copy hung up. */
  public void checkUnansweredPayments(List<BalanceRead> reads, ViolationCollector violations) {
    checkReads(reads, model::mustSettleUnanswered, violations);
  }

  /**
   * Like {@link #checkUnansweredPayments} once the payments have been uploaded again. Their
   * receipts then tell which were missing from {@code reads}, which started at {@code readMicros}.
   */
  public void reportMissingPayments(
      List<BalanceRead> reads, long readMicros, ViolationCollector violations) {
    IntPredicate isMissing =
        payment -> model.findSettlementMicros(payment) > readMicros - DEADLINE_TOLERANCE_MICROS;
    checkReads(
        reads,
        payment -> model.mustSettleUnanswered(payment) && !isMissing.test(payment),
        violations);
    DelayCollector delays = new DelayCollector(model);
    IntStream.range(0, history.plan().payments().size())
        .filter(model::mustSettleUnanswered)
        .filter(isMissing)
        .forEach(
            payment ->
                delays.addDelay(
                    Check.FINAL_LEDGER,
                    payment,
                    "was not in the ledger before it was uploaded again",
                    readMicros));
    for (Delay delay : delays.listDelays()) {
      if (delay.findExemption(model.conditions).isEmpty()
          && !(delay.isExcusableByDiscard(model.conditions) && violations.tryCountDiscard())) {
        violations.addDelay(delay);
      }
    }
  }

  private void checkReads(
      List<BalanceRead> reads, IntPredicate isUnansweredSettled, ViolationCollector violations) {
    ReadCheck readCheck = createReadCheck(reads);
    model.forEachMovement(isUnansweredSettled, readCheck);
    readCheck.reportViolations(Check.FINAL_LEDGER, history.walletIds(), violations);
  }

  public FinalLedgerCheck compareFinalLedger() {
    FinalLedgerCheck check =
        new FinalLedgerCheck(history.finalReads().listReads(), isExclusiveWallet);
    model.forEachMovement(check);
    return check;
  }

  private ReadCheck createReadCheck(List<BalanceRead> reads) {
    return new ReadCheck(
        reads.stream().filter(read -> isExclusiveWallet.test(read.wallet())).toList());
  }
}
