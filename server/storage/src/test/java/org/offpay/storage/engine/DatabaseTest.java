package org.offpay.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.Priority;

class DatabaseTest {
  /** A checkpoint runs on the store's writer thread, so its wait would stop the apply thread. */
  @Test
  void createCheckpoint_compactionFarBehind_doesNotWaitForIt(@TempDir Path directory)
      throws IOException {
    try (DatabaseEnvironment environment = new DatabaseEnvironment();
        Database database = new Database(environment, directory, new StoreHealth())) {
      int threadCount = Env.getDefault().getBackgroundThreads(Priority.LOW);
      Env.getDefault().setBackgroundThreads(0, Priority.LOW);
      try {
        for (int run = 0; run < 50; run++) {
          database.ingestRows(
              ColumnFamily.ROWS, writer -> writer.writeRow(new byte[] {1}, new byte[] {2}));
        }

        assertThat(
                CompletableFuture.runAsync(
                    () -> database.createCheckpoint(directory.resolve("checkpoint"))))
            .succeedsWithin(Duration.ofSeconds(30));
      } finally {
        Env.getDefault().setBackgroundThreads(threadCount, Priority.LOW);
      }
    }
  }

  @Test
  void open_anyColumnFamily_boundsItsMemoryAndNeverCompactsByAge(@TempDir Path directory)
      throws IOException {
    try (DatabaseEnvironment environment = new DatabaseEnvironment()) {
      new Database(environment, directory, new StoreHealth()).close();
    }

    try (Stream<Path> files = Files.list(directory)) {
      Path optionsFile =
          files.filter(file -> file.toString().contains("OPTIONS-")).findAny().orElseThrow();
      assertThat(Files.readAllLines(optionsFile))
          .map(String::strip)
          .filteredOn(
              line ->
                  line.matches(
                      "(periodic_compaction_seconds|ttl|cache_index_and_filter_blocks)=.*"))
          .containsOnly(
              "periodic_compaction_seconds=0", "ttl=0", "cache_index_and_filter_blocks=true");
    }
  }

  @Test
  void pinRows_firstRowsAreDeletedAndCompacted_stillReturnsThem(@TempDir Path directory)
      throws IOException {
    byte[] key = {1};
    try (DatabaseEnvironment environment = new DatabaseEnvironment();
        Database database = new Database(environment, directory, new StoreHealth())) {
      database.ingestRows(ColumnFamily.ROWS, writer -> writer.writeRow(key, new byte[] {2}));
      try (Database.PinnedRows pinned = database.pinRows(ColumnFamily.ROWS)) {
        database.ingestRows(ColumnFamily.ROWS, writer -> writer.writeRow(key, null));
        database.compactTable(ColumnFamily.ROWS);

        assertThat(pinned.get(key)).containsExactly(2);
        assertThat(database.createReader(ColumnFamily.ROWS).get(key)).isNull();
      }
    }
  }
}
