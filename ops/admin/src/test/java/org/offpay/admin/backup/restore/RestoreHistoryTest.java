package org.offpay.admin.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.backup.restore.RestoreHistory.Restore;

class RestoreHistoryTest {
  private final RestoreHistory history =
      new RestoreHistory(
          List.of(
              new Restore(10, List.of("core"), List.of(3L), List.of(5L)),
              new Restore(20, List.of("core"), List.of(7L), List.of(9L))));

  @Test
  void findMinIndex_backupsOfEachCluster_usesOnlyTheRestoresThatTheyLack() {
    assertThat(history.findMinIndex(Restore::gapIndexes, 0, 0)).isEqualTo(5);
    assertThat(history.findMinIndex(Restore::gapIndexes, 0, 10)).isEqualTo(9);
    assertThat(history.findMinIndex(Restore::gapIndexes, 0, 20)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void findMinIndex_shardOrConsumerThatARestoreLost_isZero() {
    assertThat(history.findMinIndex(Restore::gapIndexes, 1, 0)).isZero();
    assertThat(findConsumerIndex(List.of("core"))).isEqualTo(3);
    assertThat(findConsumerIndex(List.of("core", "lost"))).isZero();
  }

  private long findConsumerIndex(List<String> names) {
    return history.findMinIndex(restore -> restore.selectConsumerIndexes(names), 0, 0);
  }

  @Test
  void readFrom_changedDigit_fails(@TempDir Path directory) throws IOException {
    RestoreHistory history =
        new RestoreHistory(
            List.of(
                new RestoreHistory.Restore(1_700_000, List.of("core"), List.of(1L), List.of(1L))));
    history.writeTo(directory);
    assertThat(RestoreHistory.readFrom(directory)).isEqualTo(history);

    Path file = directory.resolve("restores.json");
    Files.writeString(file, Files.readString(file).replace("1700000", "9700000"));

    assertThatThrownBy(() -> RestoreHistory.readFrom(directory)).hasMessageContaining("is damaged");
  }
}
