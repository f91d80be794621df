package org.offpay.bench.group;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.offpay.bench.plan.PayeeShare;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.Workload.Phase;
import org.offpay.bench.workload.Workload.SettledHistory;
import org.offpay.bench.workload.WorkloadParser;
import org.offpay.protocol.Protocol;

/** One of the {@code count} load generators that share the run {@code runId}. */
public record GeneratorId(String runId, int index, int count) {
  private static final int MAX_COUNT = 256;

  public GeneratorId {
    if (!runId.matches("[\\w.-]{1,32}")) {
      throw new IllegalArgumentException(
          "the run id must be 1 to 32 letters, digits, '_', '.' or '-', but is '" + runId + "'");
    }
    Protocol.requireRange("the generator count", count, 1, MAX_COUNT);
    Protocol.requireRange("the generator index", index, 0, count - 1);
  }

  /** Returns the id of a generator that runs alone, under a new run id. */
  public static GeneratorId createSingle() {
    return new GeneratorId(Long.toHexString(ThreadLocalRandom.current().nextLong()), 0, 1);
  }

  /** The first generator also sets the policy and takes the snapshots. */
  public boolean isFirst() {
    return index == 0;
  }

  /** Returns this generator's part of a workload: its own payers, and its {@link PayeeShare}. */
  public Workload computeShare(Workload workload) {
    if (count == 1) {
      return workload;
    }
    int payeeCount = workload.payeeCount();
    Protocol.requireRange(
        "with " + count + " generators, payer_count",
        workload.payerCount(),
        count,
        workload.walletCount() - payeeCount);
    List<Phase> phases =
        workload.phases().stream()
            .map(phase -> new Phase(phase.durationSeconds(), phase.uploadsPerSecond() / count))
            .toList();
    SettledHistory history = workload.history();
    int ownPayeeCount = computePayeeShare(workload).weights().length;
    return WorkloadParser.replaceFields(
        workload,
        Map.of(
            "seed",
            workload.seed() * MAX_COUNT + index,
            "wallet_count",
            divideCount(workload.walletCount() - payeeCount) + ownPayeeCount,
            "payee_count",
            ownPayeeCount,
            "payer_count",
            divideCount(workload.payerCount()),
            "phases",
            phases,
            "balance_reads_per_s",
            workload.balanceReadsPerSecond() / count,
            "allowance_issues_per_s",
            workload.allowanceIssuesPerSecond() / count,
            "history",
            new SettledHistory(
                divideCount(history.settledPayments()),
                history.replayFraction(),
                divideCount(history.liveAllowances()))));
  }

  public PayeeShare computePayeeShare(Workload workload) {
    return PayeeShare.ofGenerator(workload, index, count);
  }

  private int divideCount(int total) {
    return (total + index) / count;
  }
}
