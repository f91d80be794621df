package org.offpay.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.offpay.bench.report.Report;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.Workload.Phase;
import org.offpay.bench.workload.WorkloadParser;

/** Scales a workload's upload rates to the highest that keep p99 within the limit. */
public final class RateSearch {
  private static final double MAX_P99_MILLIS = 250;
  private static final double STEP_FACTOR = 1.6;
  private static final double RESOLUTION_FACTOR = 1.05;
  private static final int MAX_TRIAL_COUNT = 14;

  /** Runs a complete benchmark. */
  public interface TrialRunner {
    Report runTrial(Workload workload) throws IOException, InterruptedException;
  }

  private record Trial(
      @JsonProperty("scheduled_uploads_per_s") double scheduledRate,
      @JsonProperty("p99_ms") double p99Millis,
      boolean sustained) {}

  private RateSearch() {}

  /**
   * Returns the report of the highest sustained rate, or of the last trial if none was sustained. A
   * trial that fails a check ends the search, and its report is the result.
   */
  public static Report findHighestRate(Workload workload, TrialRunner runner, Progress progress)
      throws IOException, InterruptedException {
    if (workload.getMeanUploadsPerSecond() == 0) {
      throw new IllegalArgumentException(
          "the rate search needs a phase with uploads_per_s above 0");
    }
    List<Trial> trials = new ArrayList<>();
    double sustainedRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    double rate = workload.getMeanUploadsPerSecond();
    Report result = null;
    do {
      Report report = runner.runTrial(scaleRates(workload, rate));
      double p99Millis = report.traffic().uploadLatencyMs().p99();
      Trial trial = new Trial(rate, p99Millis, report.hasPassed() && p99Millis <= MAX_P99_MILLIS);
      trials.add(trial);
      progress.reportStep("trial at " + Math.round(rate) + " uploads/s: p99 " + p99Millis + " ms");
      if (result == null || sustainedRate == 0 || trial.sustained || !report.hasPassed()) {
        result = report;
      }
      if (trial.sustained) {
        sustainedRate = rate;
      } else {
        failedRate = rate;
      }
      rate = chooseNextRate(sustainedRate, failedRate);
    } while (result.hasPassed()
        && failedRate > sustainedRate * RESOLUTION_FACTOR
        && trials.size() < MAX_TRIAL_COUNT);
    progress.reportStep("highest sustained rate: " + Math.round(sustainedRate) + " uploads/s");
    return result.withDetail("sustained_uploads_per_s", sustainedRate).withDetail("trials", trials);
  }

  private static double chooseNextRate(double sustainedRate, double failedRate) {
    if (Double.isInfinite(failedRate)) {
      return sustainedRate * STEP_FACTOR;
    }
    return sustainedRate == 0 ? failedRate / STEP_FACTOR : Math.sqrt(sustainedRate * failedRate);
  }

  private static Workload scaleRates(Workload workload, double meanRate) {
    double factor = meanRate / workload.getMeanUploadsPerSecond();
    List<Phase> phases =
        workload.phases().stream()
            .map(phase -> new Phase(phase.durationSeconds(), phase.uploadsPerSecond() * factor))
            .toList();
    return WorkloadParser.replaceFields(workload, Map.of("phases", phases));
  }
}
