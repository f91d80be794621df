package org.offpay.admin.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayDirectoryTest {
  @TempDir private Path parent;

  @Test
  void constructor_abandonedAndLockedSiblings_deletesOnlyTheAbandonedOne() throws IOException {
    try (ReplayDirectory running = new ReplayDirectory(parent)) {
      Path used = Files.createDirectory(running.getShardDirectory(0));
      Files.createDirectories(parent.resolve("offpay-replay-killed/shards/shard-0"));

      new ReplayDirectory(parent).close();

      assertThat(used).exists();
    }
    assertThat(parent).isEmptyDirectory();
  }
}
