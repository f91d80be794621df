package org.offpay.node.verdict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.ledger.Ledger;
import org.offpay.storage.ShardStore;
import org.offpay.storage.StoreLimits;
import org.offpay.storage.engine.DatabaseEnvironment;

class DecisionLoaderTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** A replica starts with an empty ledger, which must not make it accept the leadership. */
  @Test
  void isCurrent_snapshotReplacesTheLedger_isFalseUntilThatIsRead(@TempDir Path directory)
      throws IOException {
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    CompletableFuture<Void> gate = new CompletableFuture<>();
    try (DatabaseEnvironment environment = new DatabaseEnvironment();
        ShardStore store =
            ShardStore.createEmpty(environment, StoreLimits.DEFAULT, directory.resolve("store"));
        DecisionTable table = new DecisionTable(16 << 20)) {
      AtomicReference<Ledger> ledger = new AtomicReference<>(openLedger(store));
      DecisionLoader loader = new DecisionLoader(ledger::get, table, () -> 1_000, executor);
      await().atMost(TIMEOUT).until(loader::isCurrent);
      CompletableFuture<Void> blocked = new CompletableFuture<>();
      executor.execute(
          () -> {
            blocked.complete(null);
            gate.join();
          });
      blocked.join();

      ledger.set(openLedger(store));

      assertThat(loader.isCurrent()).isFalse();
      gate.complete(null);
      await().atMost(TIMEOUT).until(loader::isCurrent);
      loader.close();
    } finally {
      gate.complete(null);
      executor.shutdown();
    }
  }

  private static Ledger openLedger(ShardStore store) {
    return Ledger.open(0, 1, store.getRows(), store.getArchive());
  }
}
