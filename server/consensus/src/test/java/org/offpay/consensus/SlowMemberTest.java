package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.consensus.health.Slowness;
import org.offpay.consensus.network.MessageType;

class SlowMemberTest extends ClusterTestBase {
  /** A fault that leaves the leader able to lead. */
  enum LeaderFault {
    SLOW_DISK(Slowness.DISK),
    DELAY(Slowness.NETWORK),
    REFUSES_CONNECTIONS(Slowness.NETWORK),
    CUT_OFF_FROM_GATEWAYS(Slowness.GATEWAYS);

    final Slowness cause;

    LeaderFault(Slowness cause) {
      this.cause = cause;
    }
  }

  @BeforeEach
  void startNodes() {
    cluster.startNodes(3);
    cluster.commitValues(1);
  }

  @ParameterizedTest
  @EnumSource(LeaderFault.class)
  void leader_slowerThanItsFollowers_handsOverAndLeadsAgainAfterRepair(LeaderFault fault) {
    switch (fault) {
      case SLOW_DISK -> node1.syncDelayMillis = 600;
      case DELAY -> cluster.network.setSendDelay(1, 200);
      case REFUSES_CONNECTIONS ->
          List.of(2, 3).forEach(id -> cluster.network.refuseConnections(id, 1));
      case CUT_OFF_FROM_GATEWAYS -> node1.relayedGatewayShare = 1;
    }

    commitValuesUntil(
        () ->
            node1.getStatus().slowness().equals(Optional.of(fault.cause))
                && cluster.findLeader().filter(leader -> leader != node1).isPresent());
    assertThat(node1.getStatus().detail()).startsWith("avoided as leader, because ");

    node1.syncDelayMillis = 0;
    node1.relayedGatewayShare = 0;
    cluster.network.healLinks();
    cluster.network.acceptConnections();
    commitValuesUntil(() -> node1.getGroup().isLeader());
    cluster.waitUntilConverged();
  }

  @Test
  void leader_saturatedWithLittleCapacity_handsOverToTheMemberWithMost() {
    node3.load = new LeaderLoad(5, 0, 0);
    node2.load = new LeaderLoad(0.1, 0, 0);
    int expectedPollCount = cluster.network.getRequestCount(MessageType.REPORT_LOAD) + 6;
    cluster.waitUntil(
        () -> cluster.network.getRequestCount(MessageType.REPORT_LOAD) >= expectedPollCount);
    node1.load = new LeaderLoad(0.1, 1, 5_000);

    commitValuesUntil(() -> node3.getGroup().isLeader());

    node1.load = new LeaderLoad(5, 0, 0);
    commitValuesUntil(() -> node1.getGroup().isLeader());
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(longs = {600, 1_000, 2_000})
  void group_allDisksSlow_keepsItsLeaderAndReplacesItAfterACrash(long syncDelayMillis) {
    long term = node1.getStatus().term();
    cluster.listStartedNodes().forEach(node -> node.syncDelayMillis = syncDelayMillis);
    for (long elapsedMillis = 0; elapsedMillis < 6_000; elapsedMillis += syncDelayMillis) {
      cluster.commitValues(1);
    }
    assertThat(node1.getStatus().term()).isEqualTo(term);

    node1.kill();
    cluster.commitValues(1);
  }

  /** Every majority includes the slow follower, whichever of the two is the candidate. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void group_oneSlowFollowerAndLeaderCrashes_electsAnother(int slowNodeId) {
    cluster.getNode(slowNodeId).syncDelayMillis = 1_500;
    node1.kill();

    cluster.commitValues(1);
  }

  @Test
  void leader_slowOnlyTowardTheGateways_handsOver() {
    node1.gatewayRoundTripMillis = 240;

    commitValuesUntil(
        () ->
            node1.getStatus().slowness().equals(Optional.of(Slowness.NETWORK))
                && cluster.findLeader().filter(leader -> leader != node1).isPresent());
  }

  @Test
  void leader_commitsButItsReadsStall_handsOverToAMemberWhoseReadsWork() {
    node2.process.stateMachine().hasStalledRead = true;
    node1.process.stateMachine().hasStalledRead = true;

    commitValuesUntil(() -> node3.getGroup().isLeader());

    assertThat(node1.getStatus().slowness()).contains(Slowness.READS);
  }

  @Test
  void leader_readsStallAndFollowersAreFarFromTheGateways_handsOver() {
    node2.gatewayRoundTripMillis = 240;
    node3.gatewayRoundTripMillis = 240;
    // Longer than the start-up and the comparison, after which the followers could be avoided.
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
    commitValuesUntil(() -> System.nanoTime() - endNanos > 0);

    node1.process.stateMachine().hasStalledRead = true;

    commitValuesUntil(() -> cluster.findLeader().filter(leader -> leader != node1).isPresent());
  }

  @Test
  void group_allLinksSlow_replacesACrashedLeader() {
    List.of(1, 2, 3).forEach(id -> cluster.network.setSendDelay(id, 400));
    cluster.commitValues(1);
    node1.kill();

    cluster.commitValues(1);
  }

  @Test
  void leader_onlyItsHeartbeatsArrive_isReplaced() {
    cluster.network.dropEntriesFrom(1);

    cluster.commitValues(1);

    cluster.network.healLinks();
    cluster.waitUntilConverged();
  }

  @Test
  void leader_cannotCommitAndHasNoSuccessor_reportsTheStall() {
    node3.kill();
    cluster.network.dropEntriesFrom(1);
    cluster.network.dropEntriesFrom(2);

    cluster.writeValue(node1);

    cluster.waitUntil(
        () ->
            Stream.of(node1, node2)
                .anyMatch(node -> node.getStatus().detail().contains("has applied no entry")));
  }

  @Test
  void leader_slowWhileANewMemberDownloads_handsOver() {
    cluster.commitValues(300); // A member that lacks at most 256 entries counts as caught up.
    for (TestNode node : List.of(node1, node2, node3)) {
      cluster.waitUntilConverged();
      node.getGroup().takeSnapshot().join();
      node.getGroup().takeSnapshot().join();
    }
    cluster.network.dropRequests(type -> type == MessageType.READ_CHUNK);
    cluster.setMembership(1, 2, 3, 4);
    cluster.getNode(4).start();
    cluster.waitUntil(() -> cluster.network.getRequestCount(MessageType.READ_MANIFEST) > 0);

    node1.syncDelayMillis = 600;

    commitValuesUntil(() -> cluster.findLeader().filter(leader -> leader != node1).isPresent());
    node1.syncDelayMillis = 0;
    cluster.network.healLinks();
    commitValuesUntil(() -> node2.getStatus().memberIds().contains(4));
  }

  private void commitValuesUntil(BooleanSupplier condition) {
    cluster.waitUntil(
        () -> {
          cluster.commitValues(1);
          return condition.getAsBoolean();
        });
  }
}
