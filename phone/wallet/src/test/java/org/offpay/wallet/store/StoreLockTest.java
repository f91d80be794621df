package org.offpay.wallet.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreLockTest {
  @Test
  void open_refusedInOwningProcess_keepsOtherProcessesOut(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("wallet");
    try (FileWalletStore unused = new FileWalletStore(file)) {
      assertThatThrownBy(() -> new FileWalletStore(directory.resolve("./wallet")))
          .hasMessageContaining("open elsewhere");

      assertThat(openInOtherProcess(file)).contains("open elsewhere");
    }
    assertThat(openInOtherProcess(file)).contains("opened");
  }

  public static void main(String[] arguments) throws IOException {
    new FileWalletStore(Path.of(arguments[0])).close();
    System.out.println("opened");
  }

  private static String openInOtherProcess(Path file) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                StoreLockTest.class.getName(),
                file.toString())
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
