package org.offpay.bench;

import java.util.List;
import java.util.Map;
import org.offpay.bench.report.Report;
import org.offpay.bench.report.ResourceFigures;
import org.offpay.bench.report.ServerActivity;
import org.offpay.bench.report.TrafficStatistics;
import org.offpay.bench.workload.Workload;

/** Reports without resource figures, for tests. */
public final class TestReports {
  private TestReports() {}

  public static Report createReport(
      Workload workload, List<String> violations, TrafficStatistics statistics) {
    ResourceFigures resources =
        new ResourceFigures(0, 0, 0, 0, 0, 0, List.of(), ServerActivity.NONE, null);
    return new Report(
        workload, violations, 0, 0, List.of(), resources, statistics.computeFigures(), Map.of());
  }
}
