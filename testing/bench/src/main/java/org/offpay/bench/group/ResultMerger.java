package org.offpay.bench.group;

import static org.offpay.bench.BenchmarkJson.MAPPER;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.offpay.bench.check.Check;
import org.offpay.bench.check.Delay;
import org.offpay.bench.check.Exemption;
import org.offpay.bench.check.FinalLedgerCheck;
import org.offpay.bench.check.HistoryChecker;
import org.offpay.bench.check.Movement;
import org.offpay.bench.check.ReadCheck;
import org.offpay.bench.check.RunConditions;
import org.offpay.bench.check.ViolationCollector;
import org.offpay.bench.cluster.ExternalFaults;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.report.Report;
import org.offpay.bench.report.Report.FaultFigures;
import org.offpay.bench.report.TrafficStatistics;
import org.offpay.protocol.WalletId;

/**
 * Combines the results of a run's generators. Each has checked its own wallets; the merge checks
 * the shared payees and the snapshots.
 */
public final class ResultMerger {
  private final List<PartialResult> parts;
  private final PartialResult first;

  /** The most by which the clocks of two generators can disagree. */
  private final long clockMarginMicros;

  ResultMerger(List<PartialResult> unorderedParts) {
    parts =
        unorderedParts.stream()
            .sorted(Comparator.comparingInt(part -> part.generator().index()))
            .toList();
    first = parts.get(0);
    checkCompleteness();
    clockMarginMicros =
        2 * parts.stream().mapToLong(PartialResult::maxClockErrorMicros).max().orElseThrow();
  }

  /** Reads the partial result beside each generator's report. */
  public static ResultMerger readParts(List<Path> reportFiles) throws IOException {
    List<PartialResult> parts = new ArrayList<>();
    for (Path reportFile : reportFiles) {
      parts.add(PartialResult.readBeside(reportFile));
    }
    return new ResultMerger(parts);
  }

  /** {@code externalFaults} have Unix times, and excuse delays as a workload's faults do. */
  public Report mergeReports(List<FaultFigures> externalFaults) {
    Report report = first.report();
    TrafficStatistics statistics = new TrafficStatistics(report.workload().getDurationSeconds());
    List<String> violations = new ArrayList<>();
    Map<String, Long> exemptedCounts = new TreeMap<>();
    double generatorCpuSeconds = 0;
    for (PartialResult part : parts) {
      statistics.add(part.statistics());
      violations.addAll(part.findings().violations());
      part.report()
          .listExemptedCounts()
          .forEach((name, count) -> exemptedCounts.merge(name, count, Long::sum));
      generatorCpuSeconds += part.report().resources().generatorCpuSeconds();
    }
    // A generator that failed may lack verdicts or final reads.
    if (violations.isEmpty()) {
      violations.addAll(checkSharedState().listMessages());
    }
    ViolationCollector delays = checkDelays(externalFaults);
    checkDiscards(exemptedCounts.getOrDefault("discard", 0L), delays);
    violations.addAll(delays.listMessages());
    delays
        .listExemptionCounts()
        .forEach((name, count) -> exemptedCounts.merge(name, count, Long::sum));
    List<FaultFigures> faults =
        externalFaults.isEmpty()
            ? report.faults()
            : ExternalFaults.shiftToHistoryFile(externalFaults, first.findings().loadStartMicros());
    Map<String, Object> details = mergeDetails();
    details.put(
        Report.CHECK_SECONDS,
        parts.stream().mapToDouble(part -> part.report().getCheckSeconds()).max().orElseThrow());
    details.put("generator_count", parts.size());
    details.put("clock_margin_us", clockMarginMicros);
    details.put(Report.EXEMPTED_COUNTS, exemptedCounts);
    if (!faults.isEmpty()) {
      details.put("shard_replicas", first.findings().layout().shardReplicas());
    }
    return new Report(
        report.workload(),
        violations,
        report.setupSeconds(),
        report.cryptoRooflineMicros(),
        faults,
        report.resources().withGeneratorCpuSeconds(generatorCpuSeconds),
        statistics.computeFigures(),
        details);
  }

  /**
   * Sums the counts and joins the deadlines. The other details are those of the first generator.
   */
  private Map<String, Object> mergeDetails() {
    Map<String, Object> details = new TreeMap<>(first.report().details());
    Map<Object, Object> deadlines = new HashMap<>();
    for (PartialResult part : parts) {
      part.report()
          .details()
          .forEach(
              (name, value) -> {
                if (name.equals(Report.UPLOAD_DEADLINES)) {
                  deadlines.putAll((Map<?, ?>) value);
                  details.put(name, deadlines);
                } else if (name.endsWith("_count") && !part.generator().isFirst()) {
                  details.merge(
                      name,
                      value,
                      (sum, count) -> ((Number) sum).longValue() + ((Number) count).longValue());
                }
              });
    }
    return details;
  }

  private ViolationCollector checkDelays(List<FaultFigures> externalFaults) {
    RunConditions conditions =
        new RunConditions(
            0, 0, 0, ExternalFaults.listDowntimes(externalFaults, first.findings().layout()));
    ViolationCollector violations = new ViolationCollector();
    for (PartialResult part : parts) {
      for (Delay delay : part.findings().delays()) {
        Optional<Exemption> exemption = delay.findExemption(conditions);
        if (exemption.isEmpty()) {
          violations.add(delay.check(), delay.message());
        } else if (delay.check() != Check.FINAL_LEDGER) {
          // A payment that was missing from the ledger was also decided late, and counts once.
          violations.countExemption(exemption.get());
        }
      }
    }
    return violations;
  }

  /** Each generator has excused up to the whole cluster's count of discarded packets. */
  private void checkDiscards(long missingCount, ViolationCollector violations) {
    long discardedCount =
        parts.stream().mapToLong(part -> part.report().getDiscardedCount()).max().orElseThrow();
    if (missingCount > discardedCount) {
      violations.add(
          Check.FINAL_LEDGER,
          "%d refused payments are missing, but the gateways counted %d discarded packets"
              .formatted(missingCount, discardedCount));
    }
  }

  /** Concatenates the generators' history files, whose times already share one origin. */
  public void mergeHistories(List<Path> inputFiles, Path outputFile) throws IOException {
    if (Set.copyOf(inputFiles).size() != parts.size()) {
      throw new IllegalArgumentException(
          "expected " + parts.size() + " distinct input histories, got " + inputFiles);
    }
    Set<String> payees =
        Arrays.stream(first.payees().walletIds())
            .mapToObj(id -> new WalletId(id).toString())
            .collect(Collectors.toSet());
    try (Writer output = Files.newBufferedWriter(outputFile)) {
      for (int index = 0; index < inputFiles.size(); index++) {
        try (BufferedReader input = Files.newBufferedReader(inputFiles.get(index))) {
          for (String line = input.readLine(); line != null; line = input.readLine()) {
            copyLine(line, payees, index == 0, output);
          }
        }
      }
    }
  }

  /** Widens the reads of payees by the clock margin, and keeps their other lines once. */
  private void copyLine(String line, Set<String> payees, boolean isFirstFile, Writer output)
      throws IOException {
    ObjectNode json = line.contains("\"wallet\"") ? (ObjectNode) MAPPER.readTree(line) : null;
    boolean isPayee = json != null && payees.contains(json.path("wallet").asText());
    if (json != null && isPayee && json.path("type").asText().equals("read")) {
      json.put("start_us", json.path("start_us").asLong() - clockMarginMicros);
      json.put("end_us", json.path("end_us").asLong() + clockMarginMicros);
      output.append(json.toString()).append('\n');
    } else if (!isPayee || isFirstFile) {
      output.append(line).append('\n');
    }
  }

  private ViolationCollector checkSharedState() {
    PayeeHistory payees = first.payees();
    List<BalanceRead> reads =
        parts.stream()
            .flatMap(part -> part.payees().widenReads(clockMarginMicros).stream())
            .toList();
    ReadCheck readCheck = new ReadCheck(reads);
    FinalLedgerCheck finalCheck = new FinalLedgerCheck(payees.finalReads(), payee -> true);
    Consumer<Movement> checks = readCheck.andThen(finalCheck);
    payees.forEachDeposit(checks);
    parts.forEach(part -> part.payees().forEachCredit(checks));

    ViolationCollector violations = new ViolationCollector();
    readCheck.reportViolations(Check.READ, payees.walletIds(), violations);
    finalCheck.reportViolations(payees.walletIds(), violations);
    long depositTotal =
        Arrays.stream(payees.deposits()).sum()
            + parts.stream().mapToLong(PartialResult::exclusiveDepositTotal).sum();
    HistoryChecker.checkSnapshots(first.snapshots(), depositTotal, violations);
    return violations;
  }

  private void checkCompleteness() {
    GeneratorId id = first.generator();
    List<GeneratorId> actual = parts.stream().map(PartialResult::generator).toList();
    List<GeneratorId> expected =
        IntStream.range(0, id.count())
            .mapToObj(index -> new GeneratorId(id.runId(), index, id.count()))
            .toList();
    if (!actual.equals(expected)) {
      throw new IllegalArgumentException(
          "expected one report of each of the %d generators of run id '%s', got %s"
              .formatted(id.count(), id.runId(), actual));
    }
  }
}
