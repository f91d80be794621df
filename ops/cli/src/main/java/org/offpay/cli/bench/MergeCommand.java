package org.offpay.cli.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.offpay.bench.cluster.ExternalFaults;
import org.offpay.bench.group.ResultMerger;
import org.offpay.bench.report.Report.FaultFigures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "merge",
    description = "Combine the results of several load generators, and finish their checks.")
final class MergeCommand implements Callable<Integer> {
  @Mixin private ResultFiles resultFiles;

  @Option(
      names = "--input-history",
      paramLabel = "FILE",
      description = "A generator's history. With --history, give it once for each generator.")
  private List<Path> inputHistories = List.of();

  @Parameters(
      paramLabel = "REPORT",
      arity = "1..*",
      description = "Each generator's report, with its .part file beside it.")
  private List<Path> inputReports = List.of();

  @Override
  public Integer call() throws IOException {
    if (resultFiles.getHistoryFile().isEmpty() && !inputHistories.isEmpty()) {
      throw new IllegalArgumentException("--input-history needs --history");
    }
    resultFiles.prepareOutputs(
        Stream.concat(inputReports.stream(), inputHistories.stream()).toList());
    List<FaultFigures> faults =
        resultFiles.getFaultsFile().isPresent()
            ? ExternalFaults.readFile(resultFiles.getFaultsFile().get())
            : List.of();
    ResultMerger merger = ResultMerger.readParts(inputReports);
    if (resultFiles.getHistoryFile().isPresent()) {
      merger.mergeHistories(inputHistories, resultFiles.getHistoryFile().get());
    }
    return resultFiles.writeReport(merger.mergeReports(faults));
  }
}
