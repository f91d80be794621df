package org.offpay.consensus.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeadershipPolicyTest {
  private static final int FOLLOWER_ID = 2;

  /** Each index grows by the given number of entries per sample. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "healthy,                      10, 10, 10, false, true",
    "idle or all stalled,           0,  0,  0, false, true",
    "stalled leader state machine,  0, 10, 10, true,  true",
    "saturated leader,              3, 10, 10, false, true",
    "slow follower disk,           10,  3,  3, false, false",
    "slow follower state machine,  10, 10,  3, false, false",
  })
  void addSample_steadyRates_givesTheExpectedDecision(
      String situation,
      long leaderApplyRate,
      long followerMatchRate,
      long followerApplyRate,
      boolean isSlow,
      boolean isPreferredReady) {
    LeadershipPolicy policy = new LeadershipPolicy();

    for (int i = 1; i <= 30; i++) {
      FollowerProgress follower =
          new FollowerProgress(
              FOLLOWER_ID, 1, i * followerMatchRate, i * followerApplyRate, true, 1, 0);
      policy.addSample(new LeadershipPolicy.Sample(i * leaderApplyRate, List.of(follower)));
    }

    assertThat(policy.isStateMachineStalled()).as(situation).isEqualTo(isSlow);
    assertThat(policy.listStableIds().contains(FOLLOWER_ID))
        .as(situation)
        .isEqualTo(isPreferredReady);
  }
}
