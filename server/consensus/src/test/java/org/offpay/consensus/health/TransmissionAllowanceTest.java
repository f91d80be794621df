package org.offpay.consensus.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransmissionAllowanceTest {
  private static final List<Integer> FOLLOWER_IDS = List.of(1, 2);

  private final TransmissionAllowance allowance = new TransmissionAllowance();

  @BeforeEach
  void sendAppends() {
    FOLLOWER_IDS.forEach(nodeId -> allowance.addUnansweredBytes(nodeId, 160_000));
  }

  @Test
  void getMillis_firstLeaderToStallOrSuccessorOfACrash_isZero() {
    addSamples(false, 1);
    addSamples(true, 20);

    assertThat(allowance.getMillis(FOLLOWER_IDS)).isZero();
  }

  @Test
  void getMillis_successorOfAStalledLeader_coversTheUnansweredBytesForAMinute() {
    addSamples(false, 6);
    addSamples(true, 59);
    assertThat(allowance.getMillis(FOLLOWER_IDS)).isEqualTo(20_000);

    addSamples(true, 1);

    assertThat(allowance.getMillis(FOLLOWER_IDS)).isZero();
  }

  @Test
  void getMillis_oneFollowerHasAnswered_excusesNoStall() {
    addSamples(false, 6);
    allowance.addUnansweredBytes(1, -160_000);

    assertThat(allowance.getMillis(FOLLOWER_IDS)).isZero();
  }

  private void addSamples(boolean holdsLeadership, int seconds) {
    for (int sample = 0; sample < 10 * seconds; sample++) {
      allowance.addSample(holdsLeadership, 7);
    }
  }
}
