package org.offpay.bench;

import java.io.IOException;
import org.offpay.bench.BackgroundTasks.Task;
import org.offpay.bench.cluster.TargetCluster;
import org.offpay.bench.group.GeneratorId;
import org.offpay.bench.history.History;
import org.offpay.bench.load.PlanRunner;
import org.offpay.bench.load.RunResult;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.plan.Planner;
import org.offpay.bench.setup.ClusterFixture;
import org.offpay.bench.setup.GeneratorWallets;
import org.offpay.bench.workload.Workload;

/** The end-to-end benchmark: a workload through the gateways, with every check. */
public final class Benchmark {
  private final GeneratorId generator;
  private final Progress progress;
  private final Plan plan;

  /** Plans this generator's share of {@code workload}, or refuses it. Needs no cluster. */
  public Benchmark(Workload workload, GeneratorId generator, Progress progress) {
    this.generator = generator;
    this.progress = progress;
    plan =
        Planner.createPlan(generator.computeShare(workload), generator.computePayeeShare(workload));
  }

  /** Plans a run with a single generator. */
  public Benchmark(Workload workload, Progress progress) {
    this(workload, GeneratorId.createSingle(), progress);
  }

  public RunResult run(TargetCluster target) throws IOException, InterruptedException {
    return run(target, () -> {});
  }

  /**
   * Runs once on new wallets. {@code concurrentTask} starts on its own thread with the timed load,
   * and the checks wait for its end. Nothing else may deposit or withdraw meanwhile.
   */
  public RunResult run(TargetCluster target, Task concurrentTask)
      throws IOException, InterruptedException {

    try (ClusterFixture fixture = new ClusterFixture(target, generator, progress)) {
      long[] deposits = plan.computeDeposits(1);
      GeneratorWallets wallets = fixture.createWallets(plan, deposits, null);
      History history = History.create(plan, wallets.getIds(), deposits);
      return new PlanRunner(fixture, wallets, history).run(concurrentTask);
    }
  }
}
