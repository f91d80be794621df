package org.offpay.bench.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;
import static org.offpay.bench.TestWorkloads.createWorkload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.bench.TestReports;
import org.offpay.bench.check.Check;
import org.offpay.bench.check.Delay;
import org.offpay.bench.check.ServerLayout;
import org.offpay.bench.cluster.ExternalFaults;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.history.SnapshotRead;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.report.Report;
import org.offpay.bench.report.TrafficStatistics;

/**
 * Two generators, each with a clock error of up to 5 ms and 500 in its own wallets. Each credits 7
 * to one payee, who starts with 100, between 1,000 and 1,010 ms.
 */
class ResultMergerTest {
  private static final long UNIX_MICROS = 1_800_000_000_000_000L;

  @TempDir Path directory;
  private long excusedDiscardCount;
  private long discardedCount;

  @ParameterizedTest
  @CsvSource({
    "1019000, 100, 114, 1100, ''",
    "1021000, 114, 114, 1100, ''",
    "1021000, 107, 114, 1100, check 5",
    "989000, 107, 114, 1100, check 5",
    "1021000, 114, 107, 1100, check 7",
    "1021000, 114, 114, 1200, check 6",
  })
  void mergeReports_sharedPayee_isCheckedWithinTheClockMargin(
      long readMicros, long readBalance, long finalBalance, long snapshotTotal, String failedCheck)
      throws IOException {
    List<BalanceRead> reads =
        List.of(new BalanceRead(0, 0, readMicros, readMicros, readBalance, 0));
    List<Path> reports =
        List.of(
            writePart(1, reads, finalBalance, 0),
            writePart(0, List.of(), finalBalance, snapshotTotal));

    Report merged = ResultMerger.readParts(reports).mergeReports(List.of());

    assertThat(merged.violations())
        .hasSize(failedCheck.isEmpty() ? 0 : 1)
        .allMatch(text -> text.startsWith(failedCheck));
  }

  @Test
  void mergeReports_twoGenerators_addsTheirHistograms() throws IOException {
    Report merged =
        ResultMerger.readParts(List.of(writePart(0), writePart(1))).mergeReports(List.of());

    assertThat(merged.traffic().uploadCount()).isEqualTo(200);
    assertThat(merged.details())
        .containsEntry("setup_ticket_count", 128L)
        .containsEntry(Report.UPLOAD_DEADLINES, Map.of("allowance-0", 0, "allowance-1", 1));
    assertThat(merged.traffic().uploadLatencyMs().p50()).isCloseTo(10, within(0.1));
    assertThat(merged.traffic().uploadLatencyMs().p99()).isCloseTo(20, within(0.1));
  }

  @ParameterizedTest
  @CsvSource({
    "power_loss, gateway-1, 1, 20, gateway_loss",
    "power_loss, gateway-1, 5, 20, ''",
    "power_loss, gateway-0, 1, 20, ''",
    "partition, gateway-1, 1, 20, gateway_down",
    "partition, gateway-1, 1, 5, ''",
    "stutter, gateway-1, 1, 20, ''",
    "kill, node-0 node-1, 1, 20, outage",
    "kill, node-0, 1, 20, ''",
  })
  void mergeReports_paymentDecidedAfter45Seconds_passesOnlyIfAnExternalFaultExcusesIt(
      String action, String servers, int startSecond, int endSecond, String exemption)
      throws IOException {
    Delay delay =
        new Delay(
            Check.SETTLEMENT,
            "late",
            0,
            0,
            List.of(new UploadLog.Acceptance(1, UNIX_MICROS)),
            List.of(),
            UNIX_MICROS + 45_000_000);
    String periods =
        Stream.of(servers.split(" "))
            .map(
                server ->
                    "{\"server\": \"%s\", \"start_us\": %d, \"end_us\": %d}"
                        .formatted(
                            server,
                            UNIX_MICROS + startSecond * 1_000_000L,
                            UNIX_MICROS + endSecond * 1_000_000L))
            .collect(Collectors.joining(","));
    Path file =
        Files.writeString(
            directory.resolve("faults"),
            "[{\"action\": \"%s\", \"servers\": [%s]}]".formatted(action, periods));
    ResultMerger merger =
        ResultMerger.readParts(List.of(writePart(0), writePart(1, List.of(), 114, 1100, delay)));

    Report merged = merger.mergeReports(ExternalFaults.readFile(file));

    assertThat(merger.mergeReports(List.of()).violations()).containsExactly("check 1: late");
    assertThat(merged.faults().get(0).atSeconds()).isEqualTo(startSecond);
    if (exemption.isEmpty()) {
      assertThat(merged.violations()).containsExactly("check 1: late");
    } else {
      assertThat(merged.violations()).isEmpty();
      assertThat(merged.listExemptedCounts()).containsEntry(exemption, 1L);
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "6, 0"})
  void mergeReports_eachGeneratorExcusesThreeDiscards_needsSixCountedOnes(
      long countedDiscards, int expectedViolationCount) throws IOException {
    excusedDiscardCount = 3;
    discardedCount = countedDiscards;

    Report merged =
        ResultMerger.readParts(List.of(writePart(0), writePart(1))).mergeReports(List.of());

    assertThat(merged.violations())
        .hasSize(expectedViolationCount)
        .allMatch(text -> text.startsWith("check 7: 6 refused payments are missing"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{} | expected an array",
        "[{'action': 'kill'}] | needs an action and servers",
        "[{'action': 'kill', 'servers': [{'server': 'node-0', 'start_us': 5, 'end_us': 6}]}] | Unix times in microseconds",
        "[{'action': 'kill', 'server': 'node-0'}] | server",
      })
  void readFile_malformedFaults_namesTheCause(String json, String cause) throws IOException {
    Path file = Files.writeString(directory.resolve("faults"), json.replace('\'', '"'));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ExternalFaults.readFile(file))
        .withMessageContaining(cause);
  }

  @Test
  void readParts_generatorMissing_isRefused() throws IOException {
    List<Path> reports = List.of(writePart(0), writePart(0));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ResultMerger.readParts(reports))
        .withMessageContaining("one report of each of the 2 generators");
  }

  @Test
  void mergeHistories_sharedPayee_hasOneDepositAndWidenedReads() throws IOException {
    String deposit = "{\"type\":\"deposit\",\"wallet\":\"0000000000000009\",\"amount\":100}";
    String read = "{\"type\":\"read\",\"wallet\":\"0000000000000009\",";
    List<String> lines = List.of(deposit, read + "\"start_us\":50000,\"end_us\":60000}");
    Path output = directory.resolve("merged");

    ResultMerger.readParts(List.of(writePart(0), writePart(1)))
        .mergeHistories(
            List.of(
                Files.write(directory.resolve("a"), lines),
                Files.write(directory.resolve("b"), lines)),
            output);

    String widened = read + "\"start_us\":40000,\"end_us\":70000}";
    assertThat(Files.readAllLines(output)).containsExactly(deposit, widened, widened);
  }

  private Path writePart(int index) throws IOException {
    return writePart(index, List.of(), 114, 1100);
  }

  private Path writePart(
      int index, List<BalanceRead> reads, long finalBalance, long snapshotTotal, Delay... delays)
      throws IOException {
    TrafficStatistics statistics = new TrafficStatistics(10);
    statistics.countUploads(0, 100);
    statistics.recordVerdicts(0, 10_000L * (index + 1), 100);
    PayeeHistory payees =
        new PayeeHistory(
            new long[] {9},
            new long[] {100},
            new PayeeHistory.CreditSeries(new long[] {1000}, new long[] {7}),
            new PayeeHistory.CreditSeries(new long[] {1010}, new long[] {7}),
            reads,
            List.of(new BalanceRead(0, 0, 9_000_000, 9_000_000, finalBalance, 0)));
    Path reportFile = directory.resolve(index + ".json");
    new PartialResult(
            new GeneratorId("run", index, 2),
            5_000,
            TestReports.createReport(createWorkload(""), List.of(), statistics)
                .withDetail("setup_ticket_count", 64L)
                .withDetail(Report.EXEMPTED_COUNTS, Map.of("discard", excusedDiscardCount))
                .withDetail(Report.DISCARDED_PACKETS, discardedCount)
                .withDetail(Report.UPLOAD_DEADLINES, Map.of("allowance-" + index, index)),
            statistics,
            500,
            List.of(new SnapshotRead(0, 0, snapshotTotal, 0)),
            payees,
            new PartialResult.Findings(
                List.of(),
                List.of(delays),
                new ServerLayout(List.of(0, 1), List.of(List.of(0, 1, 2))),
                UNIX_MICROS))
        .writeBeside(reportFile);
    return reportFile;
  }
}
