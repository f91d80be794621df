package org.offpay.wallet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the scenarios that the web wallet also runs. The file's header describes the steps. */
class SharedScenariosTest {
  private static final Path SCENARIO_FILE = Path.of("../wallet-scenarios.txt");

  @AutoClose private final ScenarioRunner runner = new ScenarioRunner();

  static Stream<Named<List<String>>> listScenarios() throws IOException {
    return Stream.of(Files.readString(SCENARIO_FILE).split("\nscenario ", -1))
        .skip(1)
        .map(text -> text.lines().filter(line -> !line.isBlank() && !line.startsWith("#")).toList())
        .map(lines -> Named.of(lines.get(0), lines.subList(1, lines.size())));
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void runSteps_sharedScenario_meetsEveryExpectation(List<String> lines) {
    lines.forEach(runner::checkStep);
  }
}
