package org.offpay.bench.load;

import static java.util.Objects.requireNonNull;
import static org.offpay.bench.check.RunConditions.SETTLEMENT_TIMEOUT_MICROS;
import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;

import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.offpay.bench.check.Check;
import org.offpay.bench.check.HistoryChecker;
import org.offpay.bench.check.LedgerModel;
import org.offpay.bench.check.RunConditions;
import org.offpay.bench.check.VerdictSignatures;
import org.offpay.bench.check.ViolationCollector;
import org.offpay.bench.history.BalanceRead;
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
    AtomicReference<BankKeys> keys = new AtomicReference<>(fixture.getConnection().fetchKeys());
    VerdictSignatures signatures =
        new VerdictSignatures(
            history,
            verdict ->
                requireNonNull(keys.get()).verifySignature(NativeCryptoProvider.INSTANCE, verdict));
    CompletableFuture<Void> verification = signatures.verifyAhead(model.getResults());
    collectUnreadVerdicts();

    readFinalLedger(expiryMicros);
    if (fixture.getGenerator().isFirst()) {
      history.snapshots().add(fixture.takeSnapshot());
    }
    // A gateway may have learned of a new key since.
    keys.set(fixture.getConnection().fetchKeys());
    fixture.measureStep(
        "checking payments",
        plan.payments().size(),
        () -> {
          verification.join();
          createChecker().checkHistory(signatures, context.violations());
        });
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
    if (isTrueForAny("unanswered", payments.length > 0)) {
      fixture.measureStep(
          "checking payments whose verdict no client read",
          payments.length,
          () -> checkAndUpload(payments));
    }
  }

  private void checkAndUpload(int[] payments) throws InterruptedException {
    OptionalLong failedReadMicros = waitForSettlement(payments);
    long discardedCount =
        failedReadMicros.isPresent() ? (long) fixture.getMeter().countDiscardedPackets() : 0;
    context.violations().allowDiscards(discardedCount);
    UploadOperation.uploadOnce(fixture.getConnection().getPublicClient(), history, payments);
    failedReadMicros.ifPresent(
        micros ->
            createChecker()
                .reportMissingPayments(history.hangupReads(), micros, context.violations()));
    model = new LedgerModel(history, conditions);
  }

  /**
   * Reads the wallets of {@code payments} until they reflect them. After the {@link
   * SettlementDeadline}, returns when the last reads started.
   */
  private OptionalLong waitForSettlement(int[] payments) throws InterruptedException {
    BitSet wallets = new BitSet();
    for (int payment : payments) {
      if (plan.payments().getKind(payment).isIntact()) {
        wallets.set(plan.getPayer(payment));
        wallets.set(plan.payments().getPayee(payment));
      }
    }
    boolean hasRefusals =
        history.uploadLogs().stream().anyMatch(log -> !log.listRefusals().isEmpty());
    SettlementDeadline deadline =
        new SettlementDeadline(
            HistoryClock.getMicros(),
            hasRefusals
                ? fixture.getMeter().measureOverflowBytes()
                : new DoubleSummaryStatistics());
    for (int round = 0; ; round++) {
      long roundMicros = HistoryClock.getMicros();
      // Check 1 times the hang-ups that were not refused by their receipts.
      if (deadline.isExtendable()) {
        deadline.recordOverflowBytes(
            roundMicros, fixture.getMeter().measureOverflowBytes().getSum());
      }
      ReadLog log = ReadLog.createForAllWallets(plan.activeWalletCount());
      fixture.readLedger(history.walletIds(), log);
      List<BalanceRead> reads =
          log.listReads().stream().filter(read -> wallets.get(read.wallet())).toList();
      ViolationCollector violations = new ViolationCollector();
      createChecker().checkUnansweredPayments(reads, violations);
      if (!isTrueForAny(
          "unsettled-" + round, !violations.isEmpty() && roundMicros <= deadline.getMicros())) {
        history.hangupReads().addAll(reads);
        return violations.isEmpty() ? OptionalLong.empty() : OptionalLong.of(roundMicros);
      }
      HistoryClock.sleepUntil(roundMicros + MICROS_PER_SECOND);
    }
  }

  /** Waits for all generators, which must read the ledger together. */
  private boolean isTrueForAny(String step, boolean value) throws InterruptedException {
    return fixture.getGroup().exchangeMaximum(step, value ? 1 : 0) > 0;
  }

  /** Reads every wallet, and again while the escrow of expiring payers is being returned. */
  private void readFinalLedger(long expiryMicros) throws InterruptedException {
    boolean hasExpiringPayers = plan.workload().expiringAllowances().fraction() > 0;
    if (hasExpiringPayers && expiryMicros < HistoryClock.getMicros() + SETTLEMENT_TIMEOUT_MICROS) {
      HistoryClock.sleepUntil(expiryMicros + MICROS_PER_SECOND);
    }
    fixture.measureStep(
        "reading the final ledger",
        plan.activeWalletCount(),
        () -> fixture.readLedger(history.walletIds(), history.finalReads()));
    long deadlineMicros = HistoryClock.getMicros() + SETTLEMENT_TIMEOUT_MICROS;
    for (int round = 0;
        hasExpiringPayers
            && isTrueForAny(
                "unreleased-" + round,
                HistoryClock.getMicros() < deadlineMicros && hasMismatchedExpiringPayer());
        round++) {
      HistoryClock.sleepUntil(HistoryClock.getMicros() + MICROS_PER_SECOND);
      fixture.readLedger(history.walletIds(), history.finalReads());
    }
  }

  private boolean hasMismatchedExpiringPayer() {
    return createChecker()
        .compareFinalLedger()
        .findMismatchedWallets()
        .anyMatch(
            wallet ->
                wallet < plan.workload().payerCount() && plan.allowances().isExpiring(wallet));
  }

  private HistoryChecker createChecker() {
    return new HistoryChecker(model, context::isExclusiveWallet);
  }
}
