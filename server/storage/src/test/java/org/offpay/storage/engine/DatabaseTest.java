package org.offpay.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseTest {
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
