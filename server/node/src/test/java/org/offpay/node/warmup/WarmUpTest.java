package org.offpay.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.storage.engine.DatabaseEnvironment;

class WarmUpTest {
  @Test
  void settlePayments_newDirectory_settlesEveryPaymentAndLeavesNoFiles(@TempDir Path directory)
      throws IOException {
    try (DatabaseEnvironment environment = new DatabaseEnvironment()) {
      assertThat(WarmUp.settlePayments(environment, directory.resolve("warm-up")))
          .isEqualTo(35_000);
    }
    assertThat(directory).isEmptyDirectory();
  }
}
