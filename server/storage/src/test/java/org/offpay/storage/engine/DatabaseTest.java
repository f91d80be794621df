package org.offpay.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseTest {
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
