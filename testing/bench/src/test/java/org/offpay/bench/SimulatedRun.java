package org.offpay.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.offpay.bench.check.HistoryChecker;
import org.offpay.bench.check.LedgerModel;
import org.offpay.bench.check.RunConditions;
import org.offpay.bench.check.VerdictSignatures;
import org.offpay.bench.check.ViolationCollector;
import org.offpay.bench.history.AllowanceLog.Issue;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.SnapshotRead;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.plan.PaymentTable;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.plan.Planner;
import org.offpay.bench.plan.UploadSchedule;
import org.offpay.bench.workload.Workload;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Signature;
import org.offpay.protocol.Verdict;

/**
 * Records the history that a correct, sequential bank gives a plan. A test overrides one method to
 * make the bank defective.
 */
public class SimulatedRun {
  public static final long START_MICROS = 100_000_000;
  public static final long END_MICROS = START_MICROS + 200_000_000;
  private static final long MARGIN_MICROS = 3_000_000;
  public static final Signature VALID_SIGNATURE = new Signature(new byte[Signature.LENGTH]);

  public final History history;
  protected final Plan plan;
  protected final PaymentTable payments;
  protected final long[] balances;
  protected final long[] escrows;
  private final long[] unspentAmounts;
  private final long expiryMicros;
  private final Map<Integer, Outcome> outcomes = new HashMap<>();
  private final Set<List<Integer>> decidedSerials = new HashSet<>();
  private int nextRead;
  private boolean isExpired;

  public SimulatedRun(Workload workload) {
    this(Planner.createPlan(workload));
  }

  public SimulatedRun(Plan plan) {
    this.plan = plan;
    Workload workload = plan.workload();
    payments = plan.payments();
    balances = plan.computeDeposits(1);
    escrows = new long[balances.length];
    unspentAmounts = new long[plan.allowances().size()];
    expiryMicros = START_MICROS + HistoryClock.toMicros(workload.expiringAllowances().atSeconds());
    history =
        History.create(plan, LongStream.range(0, balances.length).toArray(), balances.clone());
  }

  public SimulatedRun simulate() {
    issueAllowances();
    createPackets();
    UploadLog log = history.addUploadLog(plan.timedUploads());
    for (int request = 0; request < plan.timedUploads().getRequestCount(); request++) {
      long micros = START_MICROS + plan.timedUploads().getSendMicros(request);
      advanceTime(micros);
      serveRequest(log, request, micros);
    }
    advanceTime(END_MICROS);
    for (int wallet = 0; wallet < balances.length; wallet++) {
      history.finalReads().recordRead(wallet, readWallet(wallet, END_MICROS));
    }
    history.snapshots().add(takeSnapshot());
    return this;
  }

  public LedgerModel createModel(RunConditions.Downtime... downtimes) {
    return new LedgerModel(
        history, new RunConditions(0, MARGIN_MICROS, END_MICROS, List.of(downtimes)));
  }

  public List<String> findViolations(RunConditions.Downtime... downtimes) {
    return checkHistory(downtimes).listMessages();
  }

  public ViolationCollector checkHistory(RunConditions.Downtime... downtimes) {
    ViolationCollector violations = new ViolationCollector();
    LedgerModel model = simulate().createModel(downtimes);
    VerdictSignatures signatures =
        new VerdictSignatures(history, verdict -> verdict.signature().equals(VALID_SIGNATURE));
    signatures.verifyAhead(model.getResults()).join();
    new HistoryChecker(model, wallet -> true).checkHistory(signatures, violations);
    HistoryChecker.checkSnapshots(history.snapshots(), history.sumDeposits(), violations);
    return violations;
  }

  /** Returns how long after their expiry margin allowances still settle payments. */
  protected long getExpiryDelayMicros() {
    return 0;
  }

  protected Outcome decide(int payment) {
    return switch (payments.getKind(payment)) {
      case FORGED -> Outcome.FORGED;
      case TAMPERED, GARBAGE -> Outcome.TAMPERED;
      case EXPIRED -> Outcome.EXPIRED;
      case VALID, OVERSPEND, SERIAL_CONFLICT -> decideOnShard(payment);
    };
  }

  protected void moveMoney(int payment) {
    unspentAmounts[payments.getAllowance(payment)] -= payments.getAmount(payment);
    escrows[plan.getPayer(payment)] -= payments.getAmount(payment);
    balances[payments.getPayee(payment)] += payments.getAmount(payment);
  }

  protected void releaseEscrow(int wallet, long amount) {
    escrows[wallet] -= amount;
    balances[wallet] += amount;
  }

  /** Returns the verdict on one copy, or null to give none. */
  protected Verdict answerUpload(int payment, int upload) {
    Outcome outcome = outcomes.computeIfAbsent(payment, this::decideAndApply);
    return new Verdict(history.packets().getSubject(payment), outcome, 0, 1, VALID_SIGNATURE);
  }

  protected long getLatencyMicros() {
    return 1_000;
  }

  protected BalanceRead readWallet(int wallet, long micros) {
    return new BalanceRead(wallet, 0, micros, micros + 100, balances[wallet], escrows[wallet]);
  }

  protected SnapshotRead takeSnapshot() {
    return new SnapshotRead(
        END_MICROS, END_MICROS, Arrays.stream(balances).sum(), Arrays.stream(escrows).sum());
  }

  private Outcome decideAndApply(int payment) {
    Outcome outcome = decide(payment);
    if (outcome == Outcome.SETTLED) {
      moveMoney(payment);
    }
    return outcome;
  }

  private Outcome decideOnShard(int payment) {
    int allowance = payments.getAllowance(payment);
    List<Integer> serial = List.of(allowance, payments.getSerialOffset(payment));
    if (decidedSerials.contains(serial)) {
      return Outcome.SERIAL_CONFLICT;
    }
    if (isExpired && plan.allowances().isExpiring(allowance)) {
      return Outcome.EXPIRED;
    }
    decidedSerials.add(serial);
    return payments.getAmount(payment) > unspentAmounts[allowance]
        ? Outcome.OVERSPEND
        : Outcome.SETTLED;
  }

  private void issueAllowances() {
    for (int allowance = 0; allowance < unspentAmounts.length; allowance++) {
      unspentAmounts[allowance] = plan.allowances().getCeiling(allowance);
      balances[plan.allowances().getWallet(allowance)] -= unspentAmounts[allowance];
      escrows[plan.allowances().getWallet(allowance)] += unspentAmounts[allowance];
      long millis =
          (plan.allowances().isExpiring(allowance) ? expiryMicros : 2 * END_MICROS) / 1000;
      history
          .allowances()
          .recordIssue(
              allowance, new Issue(new AllowanceId(0, allowance), 0, millis, millis, 1, 2));
    }
  }

  private void createPackets() {
    for (int payment = 0; payment < payments.size(); payment++) {
      PaymentId id = new PaymentId(ByteBuffer.allocate(PaymentId.LENGTH).putInt(payment).array());
      byte[] packet =
          Arrays.copyOf(new PacketHeader(1, id, 0).encode(), PacketHeader.PACKET_LENGTH);
      history.packets().putPacket(plan.firstPackets()[payment], packet);
    }
  }

  private void advanceTime(long micros) {
    for (; nextRead < plan.readWallets().length; nextRead++) {
      long readMicros =
          START_MICROS + HistoryClock.toMicros(nextRead / plan.workload().balanceReadsPerSecond());
      if (readMicros >= micros) {
        break;
      }
      history
          .timedReads()
          .recordRead(nextRead, readWallet(plan.readWallets()[nextRead], readMicros));
    }
    if (!isExpired && micros > expiryMicros + MARGIN_MICROS + getExpiryDelayMicros()) {
      isExpired = true;
      for (int allowance = 0; allowance < unspentAmounts.length; allowance++) {
        if (plan.allowances().isExpiring(allowance)) {
          releaseEscrow(plan.allowances().getWallet(allowance), unspentAmounts[allowance]);
        }
      }
    }
  }

  protected void serveRequest(UploadLog log, int request, long micros) {
    UploadSchedule schedule = log.getSchedule();
    log.recordStart(request, micros);
    log.recordDelivery(request, micros);
    log.recordAcceptance(request, 0, micros);
    int endUpload = schedule.getEndUpload(request);
    for (int upload = schedule.getFirstUpload(request); upload < endUpload; upload++) {
      Verdict verdict = answerUpload(schedule.getPayment(upload), upload);
      boolean isRead = verdict != null && !schedule.isHangup(request);
      log.recordEnd(upload, 0, micros + getLatencyMicros(), isRead ? verdict.encode() : null);
    }
  }
}
