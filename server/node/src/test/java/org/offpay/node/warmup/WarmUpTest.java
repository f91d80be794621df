package org.offpay.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.tls.Identity;
import org.offpay.storage.engine.DatabaseEnvironment;
import org.offpay.testsupport.TestAuthority;

class WarmUpTest {
  @Test
  void settlePayments_newDirectory_settlesEveryPaymentAndLeavesNoFiles(
      @TempDir Path directory, @TempDir Path credentials) throws IOException {
    new TestAuthority().writeCredentials(credentials, Identity.ofNode(2).toSubject());
    LoopbackQueries queries = new LoopbackQueries(credentials, 2, Duration.ofMinutes(1));

    try (DatabaseEnvironment environment = new DatabaseEnvironment()) {
      assertThat(WarmUp.settlePayments(environment, directory.resolve("warm-up"), queries))
          .isEqualTo(35_000);
    }
    assertThat(directory).isEmptyDirectory();
  }
}
