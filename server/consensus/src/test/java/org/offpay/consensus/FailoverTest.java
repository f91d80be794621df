package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.cluster.tls.Identity;
import org.offpay.consensus.ReplicaUnavailableException.Reason;
import org.offpay.consensus.network.GroupChannel;
import org.offpay.consensus.network.MemberClocks;
import org.offpay.consensus.network.MessageType;
import org.offpay.consensus.network.PeerNetwork;
import org.offpay.ledgerclient.shard.ReplicaRole;

class FailoverTest extends ClusterTestBase {
  enum LeaderFault {
    KILL,
    ISOLATION,
    CANNOT_SEND,
    CANNOT_RECEIVE,
    STALLED_DISK,
    STALLED_STATE_MACHINE,
    FULL_DISK
  }

  @BeforeEach
  void startNodes() {
    cluster.startNodes(3);
    cluster.commitValues(10);
  }

  @ParameterizedTest
  @EnumSource(LeaderFault.class)
  void leader_suffersFault_isReplacedAndLeadsAgainAfterRepair(LeaderFault fault) {
    injectFault(fault);

    cluster.writeValue(node1); // A stalled state machine holds this proposal itself.
    cluster.writeValue(node1).join();
    cluster.waitUntil(() -> node2.hasRole(ReplicaRole.LEADER) || node3.hasRole(ReplicaRole.LEADER));
    cluster.commitValues(10);

    cluster.network.healLinks();
    node1.diskGate.open();
    node1.process.stateMachine().applyGate.open();
    if (fault == LeaderFault.KILL || fault == LeaderFault.FULL_DISK) {
      node1.kill();
      node1.isDiskFull = false;
      node1.start();
    }
    cluster.waitUntilConverged();
  }

  private void injectFault(LeaderFault fault) {
    switch (fault) {
      case KILL -> node1.kill();
      case ISOLATION -> cluster.isolateNode(1);
      case CANNOT_SEND -> List.of(2, 3).forEach(id -> cluster.network.cutLink(1, id));
      case CANNOT_RECEIVE -> List.of(2, 3).forEach(id -> cluster.network.cutLink(id, 1));
      case STALLED_DISK -> node1.diskGate.close();
      case STALLED_STATE_MACHINE -> node1.process.stateMachine().applyGate.close();
      case FULL_DISK -> node1.isDiskFull = true;
    }
  }

  /** As after a pause, the old leader has not noticed the election that has replaced it. */
  @Test
  void awaitReadIndex_deposedLeaderStillBelievesThatItLeads_isRefused() {
    long term = node1.getStatus().term();
    cluster.waitUntilConverged();
    cluster.isolateNode(1);
    PeerNetwork directLink =
        (nodeId, service, request, timeoutMillis) ->
            node2
                .process
                .host()
                .handleCall(Identity.ofNode(1), request)
                .whenComplete((response, error) -> request.release());
    TimeoutNowRequest timeoutNow =
        TimeoutNowRequest.newBuilder()
            .setGroupId("")
            .setServerId("")
            .setPeerId("")
            .setTerm(term)
            .build();
    new GroupChannel(directLink, new MemberClocks(1, InstantSource.system()), TestNode.GROUP_ID, 1)
        .sendProtobuf(2, MessageType.TIMEOUT_NOW, timeoutNow, 1000);
    cluster.waitUntil(() -> node2.hasRole(ReplicaRole.LEADER) || node3.hasRole(ReplicaRole.LEADER));
    cluster.commitValues(1);

    assertRefused(node1.readValues(), Reason.NOT_LEADER);
  }

  /** The leader's heartbeats continue, so no election timeout can be what starts the pre-vote. */
  @Test
  void handleDisconnect_leaderRefusesConnections_startsPreVoteWithoutTimeout() {
    long term = node1.getStatus().term();
    cluster.network.refuseConnections(2, 1);
    int requestCount = cluster.network.getRequestCount(MessageType.REQUEST_VOTE);

    cluster.waitUntil(
        () -> {
          node2.process.host().handleDisconnect(Identity.ofNode(1));
          return cluster.network.getRequestCount(MessageType.REQUEST_VOTE) > requestCount + 10;
        });

    cluster.commitValues(1);
    assertThat(node1.getStatus().term()).as("term after one follower's suspicion").isEqualTo(term);
  }

  @Test
  void handleDisconnect_leaderAnswersTheProbe_startsNoElection() {
    long term = node1.getStatus().term();
    int probeCount = cluster.network.getRequestCount(MessageType.REPORT_STATE);

    cluster.waitUntil(
        () -> {
          List.of(node2, node3)
              .forEach(node -> node.process.host().handleDisconnect(Identity.ofNode(1)));
          return cluster.network.getRequestCount(MessageType.REPORT_STATE) > probeCount + 100;
        });

    cluster.commitValues(1);
    assertThat(node1.getStatus().term()).isEqualTo(term);
  }

  @Test
  void follower_diskFull_stopsAndAcknowledgesNothing() {
    node3.kill();
    node2.isDiskFull = true;

    assertThat(cluster.writeValue(node1).join()).isFalse();

    assertThat(node2.getStatus().role()).isEqualTo(ReplicaRole.FAILED);
    assertThat(node2.getStatus().detail()).contains("No space left on device");
    assertThat(node2.process.stateMachine().failure).succeedsWithin(TestReplicaGroup.TIMEOUT);
  }

  @Test
  void follower_rejoinsAfterIsolationAndWipe_causesNoElection() throws IOException {
    long term = node1.getStatus().term();

    cluster.isolateNode(3);
    cluster.waitUntil(() -> !node3.getStatus().caughtUp());
    cluster.network.healLinks();
    cluster.waitUntilConverged();
    node3.kill();
    node3.wipeDisk();
    node3.start();
    cluster.waitUntilConverged();

    assertThat(node1.getStatus().term()).isEqualTo(term);
  }

  @Test
  void follower_diskStalled_holdsBoundedEntriesAndCatchesUpLater() {
    node3.diskGate.close();

    for (long value = 1; value <= 60; value++) {
      node1.proposeValue(-value, 1 << 20).join();
    }

    assertThat(node3.getStatus().lastLogIndex()).isLessThan(node1.getStatus().lastLogIndex() - 20);
    node3.diskGate.open();
    cluster.waitUntilConverged();
  }

  @Test
  void transferLeadership_oneFollowerIsNotReady_choosesTheOther() {
    node2.process.host().declineLeadershipUntil(new CompletableFuture<>());
    cluster.commitValues(1);
    cluster.waitUntilConverged();

    node1.getGroup().transferLeadership().join();

    cluster.commitValues(1);
    assertThat(cluster.findLeader()).contains(node3);
  }

  @Test
  void transferLeadership_healthyFollowers_handsOver() {
    cluster.waitUntilConverged();

    node1.getGroup().transferLeadership().join();

    cluster.commitValues(1);
    assertThat(node1.getGroup().isLeader()).isFalse();
  }
}
