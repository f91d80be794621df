package org.offpay.bench.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.offpay.bench.check.LedgerModel;
import org.offpay.bench.check.ServerLayout;
import org.offpay.bench.check.ViolationCollector;
import org.offpay.bench.group.GeneratorGroup.SharedInstant;
import org.offpay.bench.group.GeneratorId;
import org.offpay.bench.group.PartialResult;
import org.offpay.bench.group.PayeeHistory;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryWriter;
import org.offpay.bench.report.Report;
import org.offpay.bench.report.TrafficStatistics;

/** A finished and checked run of one generator. */
public record RunResult(
    Report report,
    History history,
    LedgerModel model,
    TrafficStatistics statistics,
    SharedInstant loadStart,
    long loadEndMicros,
    ServerLayout layout,
    ViolationCollector violations) {

  public void writeHistory(Path file) throws IOException {
    // The file numbers the public gateways in order of id, whatever their zones.
    List<Integer> sortedIds = layout.gatewayIds().stream().sorted().toList();
    int[] numbers = layout.gatewayIds().stream().mapToInt(sortedIds::indexOf).toArray();
    HistoryWriter.writeFile(
        history,
        loadStart.micros(),
        model.getBankClockOffsetMicros(),
        gateway -> numbers[gateway],
        file);
  }

  /** Returns the upload deadline of each expiring allowance, on the history file's clock. */
  public Map<String, Long> listUploadDeadlines() {
    long offsetMicros = HistoryWriter.LOAD_START_MICROS - loadStart.micros();
    return IntStream.range(0, history.plan().setupAllowanceCount())
        .filter(history.plan().allowances()::isExpiring)
        .boxed()
        .collect(
            Collectors.toMap(
                allowance -> history.allowances().getIssue(allowance).id().toString(),
                allowance -> model.getAllowanceDeadlineMicros(allowance) + offsetMicros));
  }

  /** Returns this generator's input to the merge; {@code wholeReport} names the whole workload. */
  public PartialResult createPartialResult(GeneratorId generator, Report wholeReport) {
    PayeeHistory payees = PayeeHistory.extract(history, model, loadStart.micros());
    return new PartialResult(
        generator,
        loadStart.addDelay(loadEndMicros - loadStart.micros()).maxErrorMicros(),
        wholeReport,
        statistics,
        history.sumDeposits() - Arrays.stream(payees.deposits()).sum(),
        history.snapshots(),
        payees,
        new PartialResult.Findings(
            violations.listMessagesWithoutDelays(),
            violations.listDelays(),
            layout,
            loadStart.micros()));
  }
}
