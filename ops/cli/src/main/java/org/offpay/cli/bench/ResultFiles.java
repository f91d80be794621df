package org.offpay.cli.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.report.Report;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The file options of {@code bench} and {@code bench merge}. */
final class ResultFiles {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  // Not declared as required, because picocli would demand it of `bench` before `merge` too.
  @Option(names = "--report", paramLabel = "FILE", description = "The JSON report (required).")
  private @Nullable Path reportFile;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "What the clients sent and got back, as JSON Lines.")
  private @Nullable Path historyFile;

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description =
          "The faults that were injected from outside, with Unix times. Read after the load.")
  private @Nullable Path faultsFile;

  Optional<Path> getFaultsFile() {
    return Optional.ofNullable(faultsFile);
  }

  Path getReportFile() {
    if (reportFile == null) {
      throw new ParameterException(spec.commandLine(), "Missing required option: '--report=FILE'");
    }
    return reportFile;
  }

  Optional<Path> getHistoryFile() {
    return Optional.ofNullable(historyFile);
  }

  /**
   * Fails before a long run if an output cannot be written or would overwrite another file in use.
   */
  void prepareOutputs(List<Path> inputFiles) throws IOException {
    List<Path> usedFiles = new ArrayList<>(inputFiles);
    getFaultsFile().ifPresent(usedFiles::add);
    prepareOutput(getReportFile(), usedFiles);
    if (historyFile != null) {
      usedFiles.add(getReportFile());
      prepareOutput(historyFile, usedFiles);
    }
  }

  /** Writes the report, prints its summary, and returns the exit code. */
  int writeReport(Report report) throws IOException {
    report.writeFile(getReportFile());
    spec.commandLine().getOut().append(report.formatSummary()).flush();
    return report.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static void prepareOutput(Path file, List<Path> usedFiles) throws IOException {
    Path absolute = file.toAbsolutePath().normalize();
    if (usedFiles.stream().anyMatch(used -> used.toAbsolutePath().normalize().equals(absolute))) {
      throw new IllegalArgumentException("output file " + file + " is also another argument");
    }
    Path directory = absolute.getParent();
    if (directory == null || Files.isDirectory(file)) {
      throw new IllegalArgumentException("output file " + file + " is a directory");
    }
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
    }
    if (!Files.isWritable(Files.exists(file) ? file : directory)) {
      throw new IllegalArgumentException("output file " + file + " is not writable");
    }
  }
}
