package org.offpay.wallet.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WalletStoreTest {
  private static final byte[] LOW = {1};
  private static final byte[] MIDDLE = {1, 0};
  private static final byte[] HIGH = {(byte) 0x80};
  private static final byte[] END = {(byte) 0xff};

  @TempDir static Path directory;

  static Stream<WalletStore> listStores() throws IOException {
    return Stream.of(
        new MemoryWalletStore(),
        new FileWalletStore(Files.createTempDirectory(directory, "log").resolve("wallet")),
        new SqliteWalletStore(Files.createTempFile(directory, "wallet", ".db")));
  }

  @ParameterizedTest
  @MethodSource("listStores")
  void scan_boundsAndLimit_followUnsignedKeyOrder(WalletStore store) {
    store.runTransaction(WalletStoreTest::putRows);

    assertThat(scanRows(store, END, 10)).containsExactly(LOW, MIDDLE, HIGH);
    assertThat(scanRows(store, HIGH, 10)).containsExactly(LOW, MIDDLE);
    assertThat(scanRows(store, END, 1)).containsExactly(LOW);
  }

  @ParameterizedTest
  @MethodSource("listStores")
  void runTransaction_workThrows_discardsWrites(WalletStore store) {
    store.runTransaction(WalletStoreTest::putRows);
    Function<StoreTransaction, Void> failingWork =
        rows -> {
          rows.put(LOW, HIGH);
          rows.delete(LOW);
          rows.put(new byte[] {2}, HIGH);
          assertThat(rows.get(LOW)).isNull();
          throw new IllegalStateException("aborted");
        };

    assertThatThrownBy(() -> store.runTransaction(failingWork)).hasMessage("aborted");
    assertThat(scanRows(store, END, 10)).containsExactly(LOW, MIDDLE, HIGH);
  }

  @Test
  void open_pathWithUrlSyntax_usesThatFile() {
    Path file = directory.resolve("my wallet?synchronous=OFF&x=%41#.db");

    new SqliteWalletStore(file).close();

    assertThat(file).isNotEmptyFile();
  }

  @Test
  void open_notADatabase_namesFileAndKeepsIt() throws IOException {
    Path file = Files.writeString(directory.resolve("notes.txt"), "text".repeat(100));

    assertThatThrownBy(() -> new SqliteWalletStore(file))
        .hasMessageContainingAll(file.toString(), "not a database");
    assertThat(file).hasContent("text".repeat(100));
  }

  private static boolean putRows(StoreTransaction rows) {
    List.of(HIGH, LOW, MIDDLE).forEach(key -> rows.put(key, key));
    return true;
  }

  private static List<byte[]> scanRows(WalletStore store, byte[] toKey, int limit) {
    return store.runTransaction(rows -> rows.scan(LOW, toKey, limit));
  }
}
