package org.offpay.ledgerclient.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.ShardState;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;

class ShardStatusTest {
  @Test
  void listProblems_joiningShardOrOldOutbox_isReported() {
    assertThat(listProblems(ShardState.ACTIVE, 1_000)).isEmpty();
    assertThat(listProblems(ShardState.ACTIVE, 49_000))
        .containsExactly("shard 0: a credit is undelivered after 49 s");
    assertThat(listProblems(ShardState.JOINING, 0))
        .singleElement()
        .asString()
        .contains("add-shards");
  }

  @Test
  void isSoleMember_secondReplicaIsPlaced_holdsOnlyIfItAnswersAndHasNotJoined() {
    Topology.Shard placement = new Topology.Shard(0, List.of(0, 1), 0, ShardState.ACTIVE);
    ReplicaStatus first = createReplica(ReplicaRole.RECOVERING, List.of(0), 0);
    ReplicaStatus empty = createReplica(ReplicaRole.RECOVERING, List.of(), 0);
    ReplicaStatus joined = createReplica(ReplicaRole.FOLLOWER, List.of(0, 1), 0);

    assertThat(new ShardStatus(placement, null, Map.of(0, first, 1, empty)).isSoleMember(0))
        .isTrue();
    assertThat(new ShardStatus(placement, null, Map.of(0, first, 1, joined)).isSoleMember(0))
        .isFalse();
    assertThat(new ShardStatus(placement, null, Map.of(0, first)).isSoleMember(0)).isFalse();
  }

  private static ReplicaStatus createReplica(
      ReplicaRole role, List<Integer> memberIds, long outboxAgeMillis) {
    return new ReplicaStatus(
        0, role, 1, 0, memberIds, 9, 9, true, List.of(), "", 0, 0, outboxAgeMillis, 0, 0);
  }

  private static List<String> listProblems(ShardState state, long outboxAgeMillis) {
    ReplicaStatus leader = createReplica(ReplicaRole.LEADER, List.of(0), outboxAgeMillis);
    return new ShardStatus(new Topology.Shard(0, List.of(0), 0, state), 0, Map.of(0, leader))
        .listProblems(Set.of(), Set.of());
  }
}
