package org.offpay.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.offpay.bench.cluster.ClusterMeter.NodeFootprint;
import org.offpay.bench.cluster.TargetCluster;
import org.offpay.bench.group.GeneratorId;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.history.History;
import org.offpay.bench.load.PlanRunner;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.plan.Planner;
import org.offpay.bench.report.Report;
import org.offpay.bench.setup.ClusterFixture;
import org.offpay.bench.setup.GeneratorWallets;
import org.offpay.bench.workload.PaymentKind;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.WorkloadParser;

/**
 * Repeats issue, spend, expire and retire on the same wallets, with every check, to show whether
 * the nodes' memory and disk stay flat.
 */
public final class GenerationsBenchmark {
  private static final Duration RETENTION = Duration.ofSeconds(5);

  /** Lets the nodes delete what has retired. */
  private static final Duration RETIREMENT_DELAY = RETENTION.plusSeconds(10);

  private static final int MAX_SECONDS_TO_EXPIRY = 30;

  /** The nodes' footprint while every allowance is live, and after all have retired. */
  private record Generation(
      long newPaymentCount,
      @JsonProperty("p99_ms") double p99Millis,
      NodeFootprint issued,
      NodeFootprint retired) {}

  private final Workload workload;
  private final int generationCount;
  private final Progress progress;
  private final List<Generation> generations = new ArrayList<>();
  private Plan plan;

  /** Plans the first generation, or refuses the workload. */
  public GenerationsBenchmark(Workload workload, int generationCount, Progress progress) {
    checkWorkload(workload);
    this.workload = workload;
    this.generationCount = generationCount;
    this.progress = progress;
    plan = Planner.createPlan(workload);
  }

  /** Returns the report of the last generation, or of the first one that fails a check. */
  public Report run(TargetCluster target) throws IOException, InterruptedException {
    try (ClusterFixture fixture =
        new ClusterFixture(target, GeneratorId.createSingle(), progress)) {
      long[] balances = plan.computeDeposits(generationCount);
      GeneratorWallets wallets = fixture.createWallets(plan, balances, RETENTION);
      NodeFootprint funded = fixture.getMeter().measureNodeFootprint();
      while (true) {
        History history = History.create(plan, wallets.getIds(), balances);
        Report report = runGeneration(fixture, new PlanRunner(fixture, wallets, history));
        if (!report.hasPassed() || generations.size() == generationCount) {
          return report.withDetail("funded", funded).withDetail("generations", generations);
        }
        balances =
            history.finalReads().listReads().stream().mapToLong(BalanceRead::balance).toArray();
        long seed = workload.seed() + generations.size();
        plan = Planner.createPlan(WorkloadParser.replaceFields(workload, Map.of("seed", seed)));
      }
    }
  }

  private Report runGeneration(ClusterFixture fixture, PlanRunner runner)
      throws IOException, InterruptedException {
    CompletableFuture<NodeFootprint> issued = new CompletableFuture<>();
    Report report =
        runner.run(() -> issued.complete(fixture.getMeter().measureNodeFootprint())).report();
    Thread.sleep(RETIREMENT_DELAY.toMillis());
    Generation generation =
        new Generation(
            report.traffic().newPaymentCount(),
            report.traffic().uploadLatencyMs().p99(),
            issued.join(),
            fixture.getMeter().measureNodeFootprint());
    generations.add(generation);
    progress.reportStep("generation " + generations.size() + " retired: " + generation.retired);
    return report;
  }

  private static void checkWorkload(Workload workload) {
    Map<PaymentKind, Double> invalid = workload.invalidFractions();
    if (workload.expiringAllowances().fraction() < 1
        || workload.expiringAllowances().atSeconds() + workload.expiryMarginSeconds()
            > workload.getDurationSeconds() + MAX_SECONDS_TO_EXPIRY
        || workload.allowanceIssuesPerSecond() > 0
        || workload.synchronization().topUpFraction() > 0
        || workload.synchronization().sellerFraction() > 0
        || workload.history().liveAllowances() > 0
        || invalid.getOrDefault(PaymentKind.OVERSPEND, 0.0) > 0
        || invalid.getOrDefault(PaymentKind.SERIAL_CONFLICT, 0.0) > 0) {
      throw new IllegalArgumentException(
          "in each generation every allowance must expire and no wallet may be blocked: set"
              + " expiring_allowances.fraction to 1, its at_s plus expiry_margin_s to at most "
              + MAX_SECONDS_TO_EXPIRY
              + " s after the last phase, and allowance_issues_per_s,"
              + " synchronization.top_up_fraction, synchronization.seller_fraction, history.live_allowances, invalid_fractions.overspend"
              + " and invalid_fractions.serial_conflict to 0");
    }
  }
}
