package org.offpay.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CriticalThreadsTest {
  @ParameterizedTest
  @CsvSource({"thread, 70", "pool, 70", "periodic, 70", "immediate, 70", "ordinary, 0"})
  void uncaughtException_isReportedAndHaltsOnlyOnCriticalThread(String kind, int expectedExitCode)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FailingServer.class.getName(),
                kind)
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("reported: injected failure");
    assertThat(process.waitFor()).isEqualTo(expectedExitCode);
  }

  static final class FailingServer {
    public static void main(String[] arguments) throws InterruptedException {
      CriticalThreads.haltOnUncaughtException(
          (thread, error) -> System.out.println("reported: " + error.getMessage()));
      Runnable task =
          () -> {
            throw new IllegalStateException("injected failure");
          };
      switch (arguments[0]) {
        case "thread" -> CriticalThreads.startThread("test", task);
        case "pool" ->
            Executors.newCachedThreadPool(CriticalThreads.createFactory("test")).execute(task);
        case "periodic" ->
            CriticalThreads.createScheduler("test")
                .scheduleWithFixedDelay(task, 0, 1, TimeUnit.SECONDS);
        case "immediate" -> CriticalThreads.createScheduler("test").execute(task);
        default -> {
          Thread ordinaryThread = new Thread(task);
          ordinaryThread.start();
          ordinaryThread.join();
          return;
        }
      }
      TimeUnit.SECONDS.sleep(30);
    }
  }
}
