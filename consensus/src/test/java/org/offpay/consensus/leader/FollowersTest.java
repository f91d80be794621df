package org.offpay.consensus.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FollowersTest {
  @Test
  void recordProgress_heartbeatDuringSnapshotTransfer_keepsTheMatchAndTheFollowerResponsive() {
    Followers followers = new Followers();
    long hourNanos = TimeUnit.HOURS.toNanos(1);
    followers.recordProgress(
        new FollowerProgress(2, 1, 50, 50, true, System.nanoTime() - hourNanos));
    assertThat(followers.listResponsive()).isEmpty();

    followers.recordProgress(
        new FollowerProgress(2, 1, 0, 50, false, System.nanoTime() + hourNanos));

    assertThat(followers.listResponsive())
        .extracting(FollowerProgress::matchIndex)
        .containsExactly(50L);
  }
}
