package org.offpay.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.offpay.localcluster.process.Distribution;
import org.offpay.systemtests.support.CommandResult;

class DemoTest {
  private static final String DIRECTORY_PREFIX = "export OFFPAY_CLUSTER=";

  @Test
  void demo_defaultOptions_passesItsChecksAndExits() throws IOException {
    String output = CommandResult.runOffpay("demo").requireSuccess();

    assertThat(output)
        .containsSubsequence(
            "kill -9",
            "settled",
            "tampered",
            "forged",
            "serial_conflict",
            "overspend",
            "Balances plus escrow equal");
  }

  @Test
  void demo_killedWhileRunning_leavesNoProcessOrFile() throws IOException {
    Process demo =
        Distribution.createProcessBuilder(List.of("demo", "--keep-running"))
            .redirectErrorStream(true)
            .start();
    try {
      Path directory = readClusterDirectory(demo);
      CommandResult.runOffpay("status", "--wait=60", "--cluster=" + directory).requireSuccess();
      List<ProcessHandle> children = demo.descendants().toList();
      assertThat(children).hasSizeGreaterThanOrEqualTo(5);

      demo.destroyForcibly();

      waitUntilAsserted(() -> assertThat(children).noneMatch(ProcessHandle::isAlive));
      assertThat(directory).doesNotExist();
    } finally {
      demo.destroyForcibly();
    }
  }

  private static Path readClusterDirectory(Process demo) throws IOException {
    StringBuilder output = new StringBuilder();
    BufferedReader reader = demo.inputReader(UTF_8);
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      if (line.strip().startsWith(DIRECTORY_PREFIX)) {
        return Path.of(line.strip().substring(DIRECTORY_PREFIX.length()));
      }
      output.append(line).append('\n');
    }
    throw new AssertionError("the demo exited early:\n" + output);
  }
}
