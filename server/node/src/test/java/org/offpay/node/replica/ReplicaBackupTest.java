package org.offpay.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.storage.ShardStore;
import org.offpay.storage.StoreLimits;
import org.offpay.storage.engine.DatabaseEnvironment;

class ReplicaBackupTest {
  @TempDir private Path directory;
  private long nowNanos;

  @Test
  void deleteIfAbandoned_deletesOnlyAfterAnIdleTimeout() throws IOException {
    try (DatabaseEnvironment environment = new DatabaseEnvironment();
        ShardStore store =
            ShardStore.createEmpty(environment, StoreLimits.DEFAULT, directory.resolve("store"))) {
      Path files = directory.resolve("backup");
      ReplicaBackup backup = new ReplicaBackup(files, () -> store, () -> 42, () -> nowNanos);
      backup.prepareFiles(1);
      store.getRows().cut(1);

      nowNanos += ReplicaBackup.IDLE_TIMEOUT.toNanos() - 1;
      assertThat(backup.getLogIndex(1)).isEqualTo(42);
      nowNanos += ReplicaBackup.IDLE_TIMEOUT.toNanos() - 1;
      backup.deleteIfAbandoned(Runnable::run);
      assertThat(files).exists();

      nowNanos++;
      backup.deleteIfAbandoned(Runnable::run);
      assertThat(files).doesNotExist();
    }
  }

  @Test
  void prepareFiles_concurrentDownloaders_keepEachOthersBackups() throws IOException {
    try (DatabaseEnvironment environment = new DatabaseEnvironment();
        ShardStore store =
            ShardStore.createEmpty(environment, StoreLimits.DEFAULT, directory.resolve("store"))) {
      Path files = directory.resolve("backup");
      ReplicaBackup backup = new ReplicaBackup(files, () -> store, () -> 42, () -> nowNanos);
      backup.prepareFiles(1);
      backup.prepareFiles(1);
      store.getRows().cut(1);
      backup.prepareFiles(2);

      backup.releaseFiles(1);
      assertThat(backup.listFiles(1, Runnable::run).join().files()).isNotEmpty();
      backup.releaseFiles(1);
      store.getRows().cut(2);

      assertThat(backup.listFiles(2, Runnable::run).join().files()).isNotEmpty();
      assertThat(files.toFile().list()).containsExactly("2");
    }
  }
}
