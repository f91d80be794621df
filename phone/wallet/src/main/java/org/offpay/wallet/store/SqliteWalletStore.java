package org.offpay.wallet.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A store in one SQLite file, which several processes may open at once. Each commit is synced to
 * disk. A storage failure is an {@link UncheckedIOException}.
 */
public final class SqliteWalletStore implements WalletStore, Closeable {
  private static final List<String> SETUP_STATEMENTS =
      List.of(
          "PRAGMA busy_timeout = 30000",
          "PRAGMA journal_mode = WAL",
          "PRAGMA synchronous = FULL",
          "PRAGMA fullfsync = ON",
          "CREATE TABLE IF NOT EXISTS wallet_rows"
              + " (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID");

  private final Path file;
  private final Connection connection;

  /** Opens {@code file}, and creates it if needed. Its directory should be private to the app. */
  public SqliteWalletStore(Path file) {
    this.file = file;
    try {
      // As a URI, a "?" in the path is not taken for the start of the driver's options.
      connection = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
    } catch (SQLException e) {
      throw createFailure(file, e);
    }
    try {
      SETUP_STATEMENTS.forEach(this::executeSql);
    } catch (UncheckedIOException e) {
      close();
      throw e;
    }
  }

  @Override
  public synchronized <T> T runTransaction(Function<StoreTransaction, T> work) {
    // The write lock is taken before the first read, so two processes never read the same serial.
    executeSql("BEGIN IMMEDIATE");
    try {
      T result = work.apply(new SqlTransaction());
      executeSql("COMMIT");
      return result;
    } catch (RuntimeException | Error e) {
      try {
        executeSql("ROLLBACK");
      } catch (UncheckedIOException alreadyRolledBack) {
        e.addSuppressed(alreadyRolledBack);
      }
      throw e;
    }
  }

  @Override
  public synchronized void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw createFailure(file, e);
    }
  }

  /** Returns the first column of the statement's rows, if it has any. */
  private List<byte[]> executeSql(String sql, Object... parameters) {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<byte[]> values = new ArrayList<>();
      if (statement.execute()) {
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          values.add(rows.getBytes(1));
        }
      }
      return values;
    } catch (SQLException e) {
      throw createFailure(file, e);
    }
  }

  private static UncheckedIOException createFailure(Path file, SQLException cause) {
    return new UncheckedIOException(
        "wallet store " + file + ": " + cause.getMessage(), new IOException(cause));
  }

  private final class SqlTransaction implements StoreTransaction {
    @Override
    public byte @Nullable [] get(byte[] key) {
      List<byte[]> values = executeSql("SELECT value FROM wallet_rows WHERE key = ?", (Object) key);
      return values.isEmpty() ? null : values.get(0);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      executeSql("INSERT OR REPLACE INTO wallet_rows VALUES (?, ?)", key, value);
    }

    @Override
    public void delete(byte[] key) {
      executeSql("DELETE FROM wallet_rows WHERE key = ?", (Object) key);
    }

    @Override
    public List<byte[]> scan(byte[] fromKey, byte[] toKey, int limit) {
      return executeSql(
          "SELECT value FROM wallet_rows WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
          fromKey,
          toKey,
          limit);
    }
  }
}
