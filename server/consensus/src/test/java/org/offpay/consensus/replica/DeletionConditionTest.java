package org.offpay.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeletionConditionTest {
  private static final List<Integer> MEMBER_IDS = List.of(1, 2, 4);
  private static final long TIMEOUT_NANOS = DeletionCondition.SILENCE_TIMEOUT.toNanos();

  private final DeletionCondition condition = new DeletionCondition();

  @Test
  void evaluateRound_silentMembers_needsAMajorityOfHolders() {
    assertThat(evaluateRound(Map.of(), 0)).isFalse();
    assertThat(evaluateRound(Map.of(1, 0L), 1)).isFalse();
    assertThat(evaluateRound(Map.of(1, 0L, 2, 0L), 2)).isTrue();
  }

  @Test
  void evaluateRound_emptyMemberReportsNoMissingBytes_isNoHolder() {
    assertThat(condition.evaluateRound(MEMBER_IDS, List.of(1), Map.of(1, 0L, 2, 0L), 0)).isFalse();
  }

  @Test
  void evaluateRound_fetchingMember_isAwaitedUntilItIsComplete() {
    assertThat(evaluateRound(Map.of(1, 0L, 2, 0L, 4, 9L), 0)).isFalse();
    assertThat(evaluateRound(Map.of(1, 0L, 2, 0L, 4, 8L), 2 * TIMEOUT_NANOS)).isFalse();
    assertThat(evaluateRound(Map.of(1, 0L, 2, 0L, 4, 0L), 2 * TIMEOUT_NANOS + 1)).isTrue();
  }

  @Test
  void evaluateRound_fetchingMemberStopsAnswering_isAwaitedUntilTheTimeout() {
    assertThat(evaluateRound(Map.of(1, 0L, 2, 0L, 4, 9L), 0)).isFalse();
    assertThat(evaluateRound(Map.of(1, 0L, 2, 0L), TIMEOUT_NANOS - 1)).isFalse();
    assertThat(evaluateRound(Map.of(1, 0L, 2, 0L), TIMEOUT_NANOS)).isTrue();
  }

  private boolean evaluateRound(Map<Integer, Long> missingBytesByNodeId, long nowNanos) {
    return condition.evaluateRound(MEMBER_IDS, MEMBER_IDS, missingBytesByNodeId, nowNanos);
  }
}
