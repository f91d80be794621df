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
        new FollowerProgress(2, 1, 50, 50, true, 1, System.nanoTime() - hourNanos));
    assertThat(followers.listResponsive()).isEmpty();

    followers.recordProgress(
        new FollowerProgress(2, 1, 0, 50, false, 1, System.nanoTime() + hourNanos));

    assertThat(followers.listResponsive())
        .extracting(FollowerProgress::matchIndex)
        .containsExactly(50L);
  }

  @Test
  void getLatestEntryFormat_unknownFollowerOrEarlierTerm_isFirstFormat() {
    Followers followers = new Followers();
    followers.recordProgress(new FollowerProgress(2, 7, 50, 50, true, 3, 0));

    assertThat(followers.getLatestEntryFormat(2, 7)).isEqualTo(3);
    assertThat(followers.getLatestEntryFormat(2, 8)).isEqualTo(1);
    assertThat(followers.getLatestEntryFormat(1, 7)).isEqualTo(1);
  }
}
