package org.offpay.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;

class LoadDetectorTest {
  @Test
  void checkIsLoaded_replayedThenNewPayments_countsOnlyNewOnes() {
    LoadDetector detector = new LoadDetector();
    long replayedCount = 1_000_000;
    long loadedCount = replayedCount + LoadDetector.MIN_PAYMENT_COUNT;

    assertThat(detector.checkIsLoaded(createStatuses(false, 0))).isFalse();
    assertThat(detector.checkIsLoaded(createStatuses(true, replayedCount))).isFalse();
    assertThat(detector.checkIsLoaded(createStatuses(true, loadedCount - 1))).isFalse();
    assertThat(detector.checkIsLoaded(createStatuses(true, loadedCount))).isTrue();
  }

  @Test
  void checkIsLoaded_followerInAStorm_letsTheWarmUpFinish() {
    LoadDetector detector = new LoadDetector();

    assertThat(detector.checkIsLoaded(createStatuses(false, 0))).isFalse();
    assertThat(detector.checkIsLoaded(createStatuses(false, 1_000_000))).isFalse();
  }

  private static List<ReplicaStatus> createStatuses(boolean isLeader, long paymentCount) {
    return List.of(
        new ReplicaStatus(
            0,
            isLeader ? ReplicaRole.LEADER : ReplicaRole.FOLLOWER,
            1,
            1,
            List.of(),
            0,
            0,
            /* caughtUp= */ true,
            List.of(),
            "",
            paymentCount,
            0,
            0,
            0,
            0));
  }
}
