package org.offpay.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;

class ReadinessTest {
  private static final ReplicaStatus CAUGHT_UP =
      new ReplicaStatus(
          0, ReplicaRole.FOLLOWER, 1, 0, List.of(), 1, 1, true, List.of(), "", 0, 0, 0, 0, 0);

  @Test
  void findProblem_placedReplicaHasNotStarted_namesIt() {
    assertThat(Readiness.findProblem(List.of(CAUGHT_UP), List.of(0, 1), true))
        .contains("the replica of shard 1 has not started");
    assertThat(Readiness.findProblem(List.of(CAUGHT_UP), List.of(0), true)).isEmpty();
  }

  @Test
  void findProblem_caughtUpReplicaLacksSegments_isNotReady() {
    ReplicaStatus incomplete =
        new ReplicaStatus(
            0, ReplicaRole.FOLLOWER, 1, 0, List.of(), 1, 1, true, List.of(), "", 0, 0, 0, 0, 1);

    assertThat(Readiness.findProblem(List.of(incomplete), List.of(0), true))
        .contains("the replica of shard 0 is FOLLOWER and is incomplete.");
  }

  @Test
  void findProblem_currentReplicasUnderAnUnconfirmedTopology_isNotReady() {
    assertThat(Readiness.findProblem(List.of(CAUGHT_UP), List.of(0), false)).isPresent();
  }

  @Test
  void findProblem_noReplica_isReadyOnlyUnderAKnownTopology() {
    assertThat(Readiness.findProblem(List.of(), List.of(), false)).isPresent();
    assertThat(Readiness.findProblem(List.of(), List.of(), true)).isEmpty();
  }
}
