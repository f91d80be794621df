package org.offpay.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * Records random scenarios on the Java wallet, and replays them on the web wallet, which must give
 * the same results. {@code -Doffpay.scenarioSeeds=FIRST-LAST} runs other seeds.
 */
class WalletDifferentialTest {
  private static final int STEP_COUNT = 60;
  private static final Path SCENARIO_FILE = Path.of("target/random-scenarios.txt");
  private static final String REPLAY_SCRIPT = "../web-wallet/src/test/js/replay-scenarios.js";

  @Test
  void replayScenarios_recordedOnTheJavaWallet_webWalletAgrees() throws IOException {
    assumeTrue(
        Boolean.parseBoolean(System.getenv("OFFPAY_REQUIRE_BROWSER"))
            || Files.exists(Path.of("../../node_modules")),
        "run npm ci first");
    String[] range = System.getProperty("offpay.scenarioSeeds", "1-25").split("-", 2);
    StringBuilder text = new StringBuilder();
    int scenarioCount = 0;
    for (long seed = Long.parseLong(range[0]); seed <= Long.parseLong(range[1]); seed++) {
      text.append(RandomScenario.recordScenario(seed, STEP_COUNT));
      scenarioCount++;
    }
    Files.writeString(SCENARIO_FILE, text);

    Process replay =
        new ProcessBuilder("node", REPLAY_SCRIPT, SCENARIO_FILE.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(replay.getInputStream().readAllBytes(), UTF_8))
        .as("the replay of %s", SCENARIO_FILE.toAbsolutePath())
        .isEqualToIgnoringNewLines(scenarioCount + " of " + scenarioCount + " scenarios passed");
  }
}
