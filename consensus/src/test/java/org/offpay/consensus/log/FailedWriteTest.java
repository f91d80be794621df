package org.offpay.consensus.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A child process with a file size limit gets a real write error, as on a full disk. */
@EnabledOnOs(OS.LINUX)
class FailedWriteTest {
  private static final int MAX_ENTRY_COUNT = 1_000;

  @Test
  @Timeout(120)
  void close_afterFailedWrite_keepsAcknowledgedEntries(@TempDir Path directory) throws Exception {
    Process writer =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -f 128 && exec \"$0\" \"$@\"",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FailedWriteTest.class.getName(),
                directory.toString())
            .start();
    String output = new String(writer.getInputStream().readAllBytes(), UTF_8);
    assertThat(writer.waitFor()).isZero();
    long acknowledgedIndex = Long.parseLong(output.substring(output.lastIndexOf('\n') + 1));

    try (SegmentedLog log = loadLog(directory)) {
      assertThat(acknowledgedIndex).isStrictlyBetween(0L, (long) MAX_ENTRY_COUNT);
      assertThat(log.getLastIndex()).isGreaterThanOrEqualTo(acknowledgedIndex);
    }
  }

  /** Appends until a write fails, closes the log, and prints the last acknowledged index. */
  public static void main(String[] arguments) {
    long acknowledgedIndex = 0;
    try (SegmentedLog log = loadLog(Path.of(arguments[0]))) {
      for (; acknowledgedIndex < MAX_ENTRY_COUNT; acknowledgedIndex++) {
        log.appendEntries(List.of(SegmentedLogTest.createEntry(acknowledgedIndex + 1, 1, 200)));
      }
    } catch (IOException e) {
      System.out.print(acknowledgedIndex);
    }
  }

  private static SegmentedLog loadLog(Path directory) throws IOException {
    SegmentedLog log = new SegmentedLog(directory, 1 << 20, channel -> {});
    log.load(0, entry -> {});
    return log;
  }
}
