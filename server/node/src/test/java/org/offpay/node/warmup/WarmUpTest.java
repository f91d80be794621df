package org.offpay.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.tls.Identity;
import org.offpay.crypto.CryptoWorkers;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.node.replica.MemoryBudget;
import org.offpay.node.replica.ReplicaResources;
import org.offpay.testsupport.TestAuthority;

class WarmUpTest {
  /** The node's tables are full, which must not affect the warm-up. */
  private final ReplicaResources resources =
      new ReplicaResources(new MemoryBudget(0, 0, 64 << 20, 0));

  private final BatchVerifier batchVerifier = BatchVerifier.start(NativeCryptoProvider.INSTANCE);
  private final CryptoWorkers workers = new CryptoWorkers(1);

  @TempDir Path credentials;
  @TempDir Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
    batchVerifier.close();
    workers.close();
  }

  @Test
  void startInBackground_filesOfCrashedWarmUp_completesEveryRoundAndLeavesNoFiles()
      throws IOException {
    Files.createFile(Files.createDirectory(directory.resolve("warm-up")).resolve("member-0"));

    try (WarmUp warmUp = startWarmUp()) {
      assertThat(warmUp.getCompletion().join()).isEqualTo(WarmUp.ROUND_COUNT);
    }

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void close_duringWarmUp_skipsRemainingRoundsAndLeavesNoFiles() throws IOException {
    WarmUp warmUp = startWarmUp();

    warmUp.close();

    assertThat(warmUp.getCompletion().join()).isLessThan(WarmUp.ROUND_COUNT);
    assertThat(directory).isEmptyDirectory();
  }

  private WarmUp startWarmUp() throws IOException {
    new TestAuthority().writeCredentials(credentials, Identity.ofNode(2).toSubject());
    return WarmUp.startInBackground(
        credentials,
        2,
        resources,
        batchVerifier,
        workers,
        directory.resolve("warm-up"),
        Duration.ofMinutes(10));
  }
}
