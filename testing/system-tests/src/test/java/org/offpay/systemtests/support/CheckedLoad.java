package org.offpay.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.offpay.bench.BackgroundTasks.Task;
import org.offpay.bench.Benchmark;
import org.offpay.bench.Progress;
import org.offpay.bench.cluster.TargetCluster;
import org.offpay.bench.report.Report;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.WorkloadParser;
import org.offpay.localcluster.LocalCluster;

/** The benchmark's traffic and history checks, at a rate that 2 cores sustain. */
public final class CheckedLoad {
  private static final String WORKLOAD =
      """
      {"wallet_count": 2000, "payer_count": 1000, "payee_count": 50, "copies": {"min": 1, "max": 5},
       "balance_reads_per_s": 50, "allowance_issues_per_s": 5,
       "datagram_fraction": 0.5, "uplink": {"datagram_loss_fraction": 0.02},
       "phases": [{"duration_s": DURATION, "uploads_per_s": 500}]}
      """;

  private CheckedLoad() {}

  /** Starts {@code task} together with the load, and asserts every check once both have ended. */
  public static void runWithLoad(LocalCluster cluster, int durationSeconds, Task task)
      throws IOException, InterruptedException {
    Workload workload =
        WorkloadParser.parse(WORKLOAD.replace("DURATION", String.valueOf(durationSeconds)));
    Report report =
        new Benchmark(workload, new Progress(line -> {}))
            .run(TargetCluster.attach(cluster), task)
            .report();
    assertThat(report.violations()).isEmpty();
  }
}
