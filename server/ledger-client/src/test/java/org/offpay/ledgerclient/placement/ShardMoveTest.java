package org.offpay.ledgerclient.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.config.Topology.ShardState;
import org.offpay.ledgerclient.placement.NodeLoad.ReplicaLoad;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;

class ShardMoveTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final List<Integer> OLD_IDS = List.of(0, 1, 2);
  private static final Shard EXCHANGED = createShard(List.of(0, 1, 5), 0);
  private static final Topology TOPOLOGY =
      new Topology(
          1,
          IntStream.range(0, 6)
              .mapToObj(id -> new Node(id, new Address("db" + id, 1), "zone" + id % 3, 2))
              .toList(),
          List.of(),
          List.of(new Shard(0, OLD_IDS, 0, ShardState.ACTIVE)),
          List.of());

  @Test
  void selectStep_leaderLeaves_handsOverAndThenExchangesWithinItsZone() {
    ShardMove move = createMove(createShard(List.of(1, 3, 5), 3));
    Shard handedOver = createShard(OLD_IDS, 1);

    assertThat(selectStep(move, createShard(OLD_IDS, 0), OLD_IDS, 0))
        .isEqualTo(new ShardMove.Publish(handedOver));
    assertThat(selectStep(move, handedOver, OLD_IDS, 0)).isInstanceOf(ShardMove.Wait.class);
    Shard exchanged = createShard(List.of(1, 2, 3), 1);
    assertThat(selectStep(move, handedOver, OLD_IDS, 1))
        .isEqualTo(new ShardMove.Publish(exchanged));
    assertThat(selectStep(move, exchanged, OLD_IDS, 1)).isInstanceOf(ShardMove.Wait.class);
    assertThat(selectStep(move, exchanged, exchanged.replicas(), 1))
        .isEqualTo(new ShardMove.Publish(createShard(List.of(1, 3, 5), 1)));
  }

  @Test
  void selectStep_downloadProgressesForLongerThanTheTimeout_waitsAndFinishes() {
    ShardMove move = createMove(EXCHANGED);

    assertThat(runDownload(move, minute -> minute)).isInstanceOf(ShardMove.Wait.class);
    assertThat(selectStep(move, EXCHANGED, EXCHANGED.replicas(), 0))
        .isInstanceOf(ShardMove.Finish.class);
  }

  @Test
  void selectStep_progressEnds_namesTheLastProblem() {
    assertThat(runDownload(createMove(EXCHANGED), minute -> Math.min(3, minute)))
        .isInstanceOfSatisfying(
            ShardMove.Fail.class,
            failure ->
                assertThat(failure.reason())
                    .startsWith("timeout after 1800 s")
                    .endsWith("node-5: at 3"));
  }

  @Test
  void selectStep_downloadKeepsRestarting_timesOut() {
    assertThat(runDownload(createMove(EXCHANGED), minute -> minute % 7))
        .isInstanceOf(ShardMove.Fail.class);
  }

  @Test
  void selectStep_newNodeIsDown_failsAfterTheBlockedTimeout() {
    ShardMove move = createMove(EXCHANGED);
    ShardStatus status = new ShardStatus(EXCHANGED, 0, createMembers(OLD_IDS));

    assertThat(move.selectStep(TOPOLOGY, status, ClusterLoad.UNKNOWN, 29_000))
        .isInstanceOf(ShardMove.Wait.class);
    assertThat(move.selectStep(TOPOLOGY, status, ClusterLoad.UNKNOWN, 1_000))
        .isInstanceOf(ShardMove.Fail.class);
    assertThat(ShardMove.findCancellation(status)).contains(createShard(OLD_IDS, 0));
  }

  @Test
  void selectStep_repeatedWhileAMemberLacksSegments_waitsUntilItStopsFetching() {
    ShardMove move = createMove(EXCHANGED);
    List<Integer> memberIds = EXCHANGED.replicas();
    Map<Integer, ReplicaStatus> replicas = createMembers(memberIds);
    for (int minute = 0; minute <= 90; minute++) {
      long missingBytes = Math.max(1, 61 - minute);
      replicas.put(
          5,
          new ReplicaStatus(
              1,
              ReplicaRole.FOLLOWER,
              1,
              0,
              memberIds,
              minute,
              minute,
              true,
              List.of(),
              "",
              0,
              0,
              0,
              0,
              missingBytes));
      ShardStatus status = new ShardStatus(EXCHANGED, 0, replicas);

      assertThat(move.selectStep(TOPOLOGY, status, ClusterLoad.UNKNOWN, MINUTE_MILLIS))
          .isInstanceOf(minute < 90 ? ShardMove.Wait.class : ShardMove.Fail.class);
    }
  }

  /** Returns the first failure in two hours, or else the last step. */
  private static ShardMove.Step runDownload(ShardMove move, IntToLongFunction bytesByMinute) {
    for (int minute = 0; ; minute++) {
      long bytes = bytesByMinute.applyAsLong(minute);
      Map<Integer, ReplicaStatus> replicas = createMembers(OLD_IDS);
      replicas.put(5, createReplica(List.of(), false, "at " + bytes));
      NodeLoad load = new NodeLoad(5, 0, 0, 0, 0, 1, 0, List.of(new ReplicaLoad(1, bytes, 0, 0)));
      ShardMove.Step step =
          move.selectStep(
              TOPOLOGY,
              new ShardStatus(EXCHANGED, 0, replicas),
              new ClusterLoad(List.of(load)),
              MINUTE_MILLIS);
      if (step instanceof ShardMove.Fail || minute == 120) {
        return step;
      }
    }
  }

  private static ShardMove.Step selectStep(
      ShardMove move, Shard placement, List<Integer> memberIds, int leaderId) {
    ShardStatus status = new ShardStatus(placement, leaderId, createMembers(memberIds));
    return move.selectStep(TOPOLOGY, status, ClusterLoad.UNKNOWN, 100);
  }

  private static Map<Integer, ReplicaStatus> createMembers(List<Integer> memberIds) {
    Map<Integer, ReplicaStatus> replicas = new HashMap<>();
    memberIds.forEach(nodeId -> replicas.put(nodeId, createReplica(memberIds, true, "")));
    return replicas;
  }

  private static ReplicaStatus createReplica(
      List<Integer> memberIds, boolean isCaughtUp, String detail) {
    return new ReplicaStatus(
        1,
        ReplicaRole.FOLLOWER,
        1,
        0,
        memberIds,
        0,
        0,
        isCaughtUp,
        List.of(),
        detail,
        0,
        0,
        0,
        0,
        0);
  }

  private static ShardMove createMove(Shard target) {
    return new ShardMove(target, Duration.ofSeconds(30));
  }

  private static Shard createShard(List<Integer> nodeIds, int leaderId) {
    return new Shard(1, nodeIds, leaderId, ShardState.ACTIVE);
  }
}
