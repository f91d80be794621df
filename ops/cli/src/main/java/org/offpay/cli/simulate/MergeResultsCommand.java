package org.offpay.cli.simulate;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.offpay.simulator.result.SimulationResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code offpay simulate merge}. */
@Command(name = "merge", description = "Merge and audit the results of all partitions of a run.")
final class MergeResultsCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description = "Result files, or directories to search for them.")
  private List<Path> paths;

  @Mixin private ReportOptions report;

  @Override
  public Integer call() throws IOException {
    List<SimulationResult> results = new ArrayList<>();
    for (Path path : paths) {
      for (Path file : findResultFiles(path)) {
        results.add(SimulationResult.readFile(file));
      }
    }
    return report.publishRun(SimulationResult.mergeResults(results));
  }

  private static List<Path> findResultFiles(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> files = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      return files
          .filter(
              file ->
                  file.getFileName()
                      .toString()
                      .matches("partition-\\d+" + Pattern.quote(SimulationResult.FILE_SUFFIX)))
          .sorted()
          .toList();
    }
  }
}
