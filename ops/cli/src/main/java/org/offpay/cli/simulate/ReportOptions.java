package org.offpay.cli.simulate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.simulator.report.HtmlReport;
import org.offpay.simulator.report.Summary;
import org.offpay.simulator.result.SimulationResult;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where and how the result of a whole run is presented. */
final class ReportOptions {
  @Option(
      names = "--output-directory",
      paramLabel = "DIRECTORY",
      description = "For report.html, or a partition's result (default: ${DEFAULT-VALUE}).")
  private Path outputDirectory = Path.of("offpay-simulation");

  @Mixin private OutputOption output;

  Path createOutputDirectory() throws IOException {
    return Files.createDirectories(outputDirectory);
  }

  /** Writes one partition's result, for {@code simulate merge}. */
  void publishPartition(SimulationResult result, int partitionIndex) throws IOException {
    Path file =
        createOutputDirectory()
            .resolve("partition-" + partitionIndex + SimulationResult.FILE_SUFFIX);
    result.writeFile(file);
    output.printResult(
        Map.of("result_file", file.toString()),
        "Wrote " + file + "; audit the run with 'offpay simulate merge'.");
  }

  /** Writes the report, prints the summary, and returns the exit code: 1 if the audit failed. */
  int publishRun(SimulationResult result) throws IOException {
    Summary summary = Summary.of(result);
    Path file =
        Files.writeString(
            createOutputDirectory().resolve("report.html"), HtmlReport.renderPage(result, summary));
    TextTable figures = new TextTable("FIGURE", "VALUE");
    summary.formatFigures().forEach(figures::addRow);
    TextTable audit = new TextTable("CHECK", "RESULT", "DETAIL");
    summary
        .audit()
        .forEach(
            check ->
                audit.addRow(check.name(), check.passed() ? "passed" : "FAILED", check.detail()));
    output.printResult(summary, figures + "\n" + audit + "\nReport: " + file);
    return summary.passed() ? 0 : 1;
  }
}
