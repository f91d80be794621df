package org.offpay.simulator.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.simulator.report.HtmlReport;
import org.offpay.simulator.report.Summary;

class RunResultTest {
  private static final RunDescription RUN =
      new RunDescription("run", 2, 3600, Map.of("Schedule", "<script>"));

  @Test
  void mergeResults_paymentUploadedInAnotherPartition_joinsItsTraces() throws IOException {
    SimulationResult merged =
        SimulationResult.mergeResults(
            List.of(
                createResult(RUN, 0, List.of(new PaymentTrace(8, 60, 3600, 3600, 1))),
                createResult(
                    RUN,
                    1,
                    List.of(new PaymentTrace(8, PaymentTrace.NEVER, 660, PaymentTrace.NEVER, 2)))));

    Summary summary = Summary.of(merged);

    assertThat(summary.settlementMinutes().max()).isEqualTo(10);
    assertThat(summary.notificationMinutes().max()).isEqualTo(59);
    assertThat(summary.copiesPerPayment().mean()).isEqualTo(3);
    assertThat(summary.deliveryRatio()).isOne();
    assertThat(summary.notificationRatio()).isZero();
    assertThat(summary.stormUploadCount()).isEqualTo(14);
    assertThat(HtmlReport.renderPage(merged, summary))
        .contains("<svg", "&lt;script>")
        .doesNotContain("<script", "http", "NaN", "{{");
  }

  @Test
  void mergeResults_notExactlyTheRunsPartitions_namesTheCause() {
    SimulationResult first = createResult(RUN, 0, List.of());
    SimulationResult foreign =
        createResult(new RunDescription("other", 2, 3600, Map.of()), 1, List.of());

    assertThatThrownBy(() -> SimulationResult.mergeResults(List.of(first)))
        .hasMessageContaining("[1] are missing");
    assertThatThrownBy(() -> SimulationResult.mergeResults(List.of(first, first)))
        .hasMessageContaining("more than one result");
    assertThatThrownBy(() -> SimulationResult.mergeResults(List.of(first, foreign)))
        .hasMessageContaining("different runs");
  }

  @Test
  void writeFile_oneOf950Partitions_isSmallAndKeepsExactCounters(@TempDir Path directory)
      throws IOException {
    Random random = new Random(1);
    List<PaymentTrace> traces =
        Stream.generate(
                () ->
                    new PaymentTrace(
                        random.nextLong(1L << 48),
                        random.nextInt(259_200),
                        random.nextInt(259_200),
                        random.nextInt(259_200),
                        random.nextInt(40)))
            .limit(60_000)
            .toList();
    SimulationResult result =
        createResult(new RunDescription("run", 950, 259_200, Map.of()), 0, traces);
    result.counters().put(Counter.PAYER_RECEIPT_CHECKSUM, Long.MAX_VALUE - 1);
    Path file = directory.resolve("result");

    result.writeFile(file);

    assertThat(Files.size(file)).isLessThan(50_000);
    SimulationResult read = SimulationResult.readFile(file);
    assertThat(read.counters()).isEqualTo(result.counters());
    assertThat(read.payments())
        .hasSizeBetween(1000, 2000)
        .isEqualTo(
            traces.stream().filter(trace -> trace.isInSample(read.samplingInterval())).toList());
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "SELLER_RECORDS",
        "HONEST_PAYMENTS",
        "MISMATCHED_PAYERS",
        "MISMATCHED_STALLS",
        "TRANSIT_AMOUNT_AT_BANK",
        "PAYER_RECEIPTS",
        "PAYER_RECEIPT_CHECKSUM",
        "DIVERGENT_VERDICTS",
        "UNDECIDED_PACKETS",
        "SNAPSHOT_FUNDS"
      })
  void auditRun_counterOffByOne_fails(Counter counter) {
    SimulationResult result = createResult(RUN, 0, List.of());
    assertThat(Summary.of(result).passed()).isTrue();

    result.counters().put(counter, 1L);

    assertThat(Summary.of(result).passed()).isFalse();
  }

  private static SimulationResult createResult(
      RunDescription run, int partitionIndex, List<PaymentTrace> traces) {
    StormRecorder storm = new StormRecorder();
    storm.recordAnswer(System.nanoTime() - TimeUnit.SECONDS.toNanos(partitionIndex), 7);
    return new SimulationResult(
        run,
        List.of(partitionIndex),
        1,
        new Metrics().readCounters(),
        1,
        traces,
        new Random(1).longs(422, 0, 1_000_000).toArray(),
        storm.createResult());
  }
}
