package org.offpay.consensus.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The writer is a child process, because a file size limit applies to a whole process. */
@EnabledOnOs(OS.LINUX)
class FailedWriteTest {
  private static final int ACKNOWLEDGED_ENTRY_COUNT = 30;

  @Test
  @Timeout(120)
  void close_afterFailedWrite_keepsAcknowledgedEntries(@TempDir Path directory) throws Exception {
    runCommand(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-cp",
        System.getProperty("java.class.path"),
        FailedWriteTest.class.getName(),
        directory.toString());

    try (SegmentedLog log = loadLog(directory)) {
      assertThat(log.getLastIndex()).isEqualTo(ACKNOWLEDGED_ENTRY_COUNT);
    }
  }

  /** Appends entries, makes the next write fail, and closes the log. */
  public static void main(String[] arguments) throws Exception {
    try (SegmentedLog log = loadLog(Path.of(arguments[0]))) {
      while (log.getLastIndex() < ACKNOWLEDGED_ENTRY_COUNT) {
        appendEntry(log);
      }
      runCommand("prlimit", "--pid=" + ProcessHandle.current().pid(), "--fsize=0");
      assertThatIOException().isThrownBy(() -> appendEntry(log));
    }
  }

  private static void appendEntry(SegmentedLog log) throws IOException {
    log.appendEntries(List.of(SegmentedLogTest.createEntry(log.getLastIndex() + 1, 1, 200)));
  }

  private static void runCommand(String... command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static SegmentedLog loadLog(Path directory) throws IOException {
    SegmentedLog log = new SegmentedLog(directory, 1 << 20, channel -> {});
    log.load(0, entry -> {});
    return log;
  }
}
