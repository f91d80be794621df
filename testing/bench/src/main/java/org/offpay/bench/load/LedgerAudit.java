package org.offpay.bench.load;

import static org.offpay.bench.check.RunConditions.SETTLEMENT_TIMEOUT_MICROS;
import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;

import java.util.BitSet;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.offpay.bench.check.Check;
import org.offpay.bench.check.HistoryChecker;
import org.offpay.bench.check.LedgerModel;
import org.offpay.bench.check.RunConditions;
import org.offpay.bench.check.ViolationCollector;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.ReadLog;
import org.offpay.bench.http.UploadOperation;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.setup.ClusterFixture;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.protocol.keys.BankKeys;

/** Completes a history after the load, with the final ledger and a snapshot, and checks it. */
final class LedgerAudit {
  private final RunContext context;
  private final ClusterFixture fixture;
  private final History history;
  private final Plan plan;
  private final RunConditions conditions;
  private LedgerModel model;

  LedgerAudit(RunContext context, RunConditions conditions) {
    this.context = context;
    this.conditions = conditions;
    fixture = context.fixture();
    history = context.history();
    plan = history.plan();
    model = new LedgerModel(history, conditions);
  }

  /** Adds the violations to the context, and returns the ledger that the receipts imply. */
  LedgerModel auditLedger(long expiryMicros) throws InterruptedException {
    context.runStep(Check.FINAL_LEDGER, () -> completeAndCheck(expiryMicros));
    return model;
  }

  private void completeAndCheck(long expiryMicros) throws InterruptedException {
    collectUnreadVerdicts();
    fixture.getGroup().waitForAll("drained");
    readFinalLedger(expiryMicros);
    if (fixture.getGenerator().isFirst()) {
      history.snapshots().add(fixture.takeSnapshot());
    }
    context.reportStep("checking the history");
    BankKeys keys = fixture.getConnection().fetchKeys();
    createChecker()
        .checkHistory(
            verdict -> keys.verifySignature(NativeCryptoProvider.INSTANCE, verdict),
            context.violations());
    if (fixture.getGenerator().count() == 1) {
      long depositTotal = history.sumDeposits();
      HistoryChecker.checkSnapshots(history.snapshots(), depositTotal, context.violations());
    }
  }

  private void collectUnreadVerdicts() throws InterruptedException {
    int[] payments =
        IntStream.range(0, plan.payments().size())
            .filter(model.getResults()::isUnanswered)
            .toArray();
    if (payments.length > 0) {
      context.reportStep("checking payments whose verdict no client read: " + payments.length);
      OptionalLong failedReadMicros = waitForSettlement(payments);
      UploadOperation.uploadOnce(fixture.getConnection().getPublicClient(), history, payments);
      failedReadMicros.ifPresent(
          micros ->
              createChecker()
                  .reportMissingPayments(history.hangupReads(), micros, context.violations()));
      model = new LedgerModel(history, conditions);
    }
  }

  /**
   * Reads the wallets of {@code payments} until they reflect them. After the timeout, returns when
   * the last reads started.
   */
  private OptionalLong waitForSettlement(int[] payments) throws InterruptedException {
    BitSet wallets = new BitSet();
    for (int payment : payments) {
      if (plan.payments().getKind(payment).isIntact()) {
        wallets.set(plan.getPayer(payment));
        wallets.set(plan.payments().getPayee(payment));
      }
    }
    long deadlineMicros = HistoryClock.getMicros() + SETTLEMENT_TIMEOUT_MICROS;
    while (true) {
      long roundMicros = HistoryClock.getMicros();
      boolean isLastRound = roundMicros > deadlineMicros;
      ViolationCollector violations = new ViolationCollector();
      ReadLog reads = ReadLog.createForAllWallets(plan.activeWalletCount());
      context.wallets().readBalances(wallets.stream().toArray(), reads);
      createChecker().checkUnansweredPayments(reads.listReads(), violations);
      if (isLastRound || violations.isEmpty()) {
        history.hangupReads().addAll(reads.listReads());
        return violations.isEmpty() ? OptionalLong.empty() : OptionalLong.of(roundMicros);
      }
      HistoryClock.sleepUntil(roundMicros + MICROS_PER_SECOND);
    }
  }

  /** Reads every wallet once, and expiring payers again while their escrow is being returned. */
  private void readFinalLedger(long expiryMicros) throws InterruptedException {
    boolean hasExpiringPayers = plan.workload().expiringAllowances().fraction() > 0;
    if (hasExpiringPayers && expiryMicros < HistoryClock.getMicros() + SETTLEMENT_TIMEOUT_MICROS) {
      HistoryClock.sleepUntil(expiryMicros + MICROS_PER_SECOND);
    }
    context.reportStep("reading the final ledger: " + plan.activeWalletCount());
    context.wallets().readAllBalances(history.finalReads());
    long deadlineMicros = HistoryClock.getMicros() + SETTLEMENT_TIMEOUT_MICROS;
    while (hasExpiringPayers && HistoryClock.getMicros() < deadlineMicros) {
      int[] payers =
          createChecker()
              .compareFinalLedger()
              .findMismatchedWallets()
              .filter(wallet -> wallet < plan.workload().payerCount())
              .filter(plan.allowances()::isExpiring)
              .toArray();
      if (payers.length == 0) {
        return;
      }
      HistoryClock.sleepUntil(HistoryClock.getMicros() + MICROS_PER_SECOND);
      context.wallets().readBalances(payers, history.finalReads());
    }
  }

  private HistoryChecker createChecker() {
    return new HistoryChecker(model, context::isExclusiveWallet);
  }
}
