package org.offpay.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.bench.TestWorkloads.createWorkload;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.bench.report.Report;
import org.offpay.bench.report.TrafficStatistics;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {300, 2_001, 17_000})
  void findHighestRate_anyCapacity_isWithinFivePercent(double capacity) throws Exception {
    Report report = search(capacity, List.of());

    assertThat(report.workload().getMeanUploadsPerSecond()).isBetween(capacity / 1.05, capacity);
  }

  @Test
  void findHighestRate_violationUnderOverload_failsTheSearch() throws Exception {
    assertThat(search(5_000, List.of("check 1")).hasPassed()).isFalse();
  }

  private static Report search(double capacity, List<String> overloadViolations) throws Exception {
    return RateSearch.findHighestRate(
        createWorkload(""),
        workload -> {
          boolean isOverloaded = workload.getMeanUploadsPerSecond() > capacity;
          TrafficStatistics statistics = new TrafficStatistics(1);
          statistics.recordVerdicts(0, isOverloaded ? 900_000 : 10_000, 1);
          return TestReports.createReport(
              workload, isOverloaded ? overloadViolations : List.of(), statistics);
        },
        new Progress(line -> {}));
  }
}
