package org.offpay.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.storage.engine.DatabaseEnvironment;

/** Opens stores with tiny limits, so that a few writes cross generations, chunks and segments. */
abstract class StoreFixture {
  static final StoreLimits LIMITS = new StoreLimits(8 << 10, 200, 8, 100);

  @TempDir Path directory;
  ShardStore store;
  private DatabaseEnvironment environment;

  @BeforeEach
  void createStore() throws IOException {
    environment = new DatabaseEnvironment();
    store = ShardStore.createEmpty(environment, LIMITS, getWorkingDirectory());
  }

  @AfterEach
  void closeStore() {
    store.close();
    environment.close();
  }

  Path getWorkingDirectory() {
    return directory.resolve("store");
  }

  Path createSnapshotDirectory() throws IOException {
    return Files.createTempDirectory(directory, "snapshot");
  }

  Path saveSnapshot() throws IOException {
    Path snapshot = createSnapshotDirectory();
    store.saveSnapshot(snapshot).join();
    return snapshot;
  }

  /** Also empties the block cache, as a restart does. */
  void restoreSnapshot(Path snapshot) throws IOException {
    closeStore();
    environment = new DatabaseEnvironment();
    store = ShardStore.restoreSnapshot(environment, LIMITS, getWorkingDirectory(), snapshot);
  }

  static List<Path> listFiles(Path parent, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(parent)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  static void flipBit(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 2;
    Files.write(file, content);
  }
}
