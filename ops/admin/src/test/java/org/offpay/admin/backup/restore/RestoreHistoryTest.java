package org.offpay.admin.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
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
}
