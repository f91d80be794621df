package org.offpay.wallet.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileWalletStoreTest {
  private static final byte[] END_KEY = {(byte) 0xff};
  private Path file;

  @BeforeEach
  void chooseFile(@TempDir Path directory) {
    file = directory.resolve("wallet");
  }

  @Test
  void open_afterRandomTransactionsAndCompactions_equalsAMemoryStore() throws IOException {
    Random random = new Random(1);
    WalletStore expected = new MemoryWalletStore();
    for (int session = 0; session < 10; session++) {
      try (FileWalletStore store = new FileWalletStore(file)) {
        assertThat(scanRows(store)).containsExactlyElementsOf(scanRows(expected));
        for (int count = 0; count < 20; count++) {
          long seed = random.nextLong();
          store.runTransaction(rows -> changeRows(rows, new Random(seed)));
          expected.runTransaction(rows -> changeRows(rows, new Random(seed)));
        }
      }
    }
    assertThat(Files.size(file)).as("after 4 MB of writes").isLessThan(2_000_000);
  }

  @Test
  void open_crashAtAnyByteOfAnAppend_hasThePreviousTransactions() throws IOException {
    byte[] before = putRow(1);
    byte[] after = putRow(2);
    for (int length = before.length; length <= after.length; length++) {
      byte[] torn = Arrays.copyOf(after, length);
      System.arraycopy(before, 0, torn, 0, before.length);
      Files.write(file, torn);

      putRow(3);
      try (FileWalletStore store = new FileWalletStore(file)) {
        assertThat(scanRows(store)).containsExactly(new byte[] {1}, new byte[] {3});
      }
    }
  }

  @Test
  void open_anyByteChangedOrMissing_isRefused() throws IOException {
    putRow(1);
    byte[] content = putRow(2);
    for (int index = 0; index < content.length; index++) {
      byte[] changed = content.clone();
      changed[index] ^= 0x10;
      for (byte[] damaged : List.of(changed, Arrays.copyOf(content, index))) {
        Files.write(file, damaged);

        assertThatThrownBy(() -> new FileWalletStore(file)).hasMessageContaining("damaged");
        assertThat(file).hasBinaryContent(damaged);
      }
    }
  }

  @Test
  void runTransaction_compactionCannotWriteItsFile_keepsAppending() throws IOException {
    WalletStore expected = new MemoryWalletStore();
    try (FileWalletStore store = new FileWalletStore(file)) {
      Files.createDirectories(file.resolveSibling("wallet.tmp/obstacle"));
      for (int count = 0; count < 100; count++) {
        long seed = count;
        store.runTransaction(rows -> changeRows(rows, new Random(seed)));
        expected.runTransaction(rows -> changeRows(rows, new Random(seed)));
      }
    }

    assertThat(Files.size(file)).isGreaterThan(1_500_000);
    try (FileWalletStore store = new FileWalletStore(file)) {
      assertThat(scanRows(store)).containsExactlyElementsOf(scanRows(expected));
    }
  }

  @Test
  void open_alreadyOpen_isRefused() throws IOException {
    try (FileWalletStore store = new FileWalletStore(file)) {
      assertThatThrownBy(() -> new FileWalletStore(file)).hasMessageContaining("open elsewhere");
      assertThat(scanRows(store)).isEmpty();
    }
  }

  /** Returns the file's content afterwards. */
  private byte[] putRow(int key) throws IOException {
    try (FileWalletStore store = new FileWalletStore(file)) {
      store.runTransaction(
          rows -> {
            rows.put(new byte[] {(byte) key}, new byte[] {(byte) key});
            return true;
          });
    }
    return Files.readAllBytes(file);
  }

  private static boolean changeRows(StoreTransaction rows, Random random) {
    byte[] value = new byte[random.nextInt(40_000)];
    random.nextBytes(value);
    rows.put(new byte[] {(byte) random.nextInt(20)}, value);
    rows.delete(new byte[] {(byte) random.nextInt(20)});
    return true;
  }

  private static List<byte[]> scanRows(WalletStore store) {
    return store.runTransaction(rows -> rows.scan(new byte[0], END_KEY, Integer.MAX_VALUE));
  }
}
