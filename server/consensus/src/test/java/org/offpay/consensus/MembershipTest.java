package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.offpay.ledgerclient.shard.ReplicaRole;

class MembershipTest extends ClusterTestBase {
  @Test
  void setDesiredMembership_deadNodeReplaced_convergesAndItDeletesItsDataOnReturn() {
    cluster.startNodes(3);
    node3.kill();
    cluster.commitValues(300);

    cluster.setMembership(1, 2, 4);
    cluster.getNode(4).start();

    cluster.waitUntilConverged();
    node3.start();
    cluster.waitUntil(() -> node3.hasRole(ReplicaRole.REMOVED));
    assertThat(node3.directory).doesNotExist();
  }

  @Test
  void setDesiredMembership_leaderLeaves_transfersFirst() {
    cluster.startNodes(3);
    cluster.commitValues(10);

    cluster.setMembership(4, 2, 3);
    cluster.getNode(4).start();

    cluster.waitUntilConverged();
    cluster.waitUntil(() -> node1.hasRole(ReplicaRole.REMOVED));
    assertThat(node1.directory).doesNotExist();
  }

  @Test
  void setDesiredMembership_oldAndNewMemberFailDuringTheExchange_othersStillCommit() {
    cluster.startNodes(3);
    TestNode node4 = cluster.getNode(4);
    // Keeps each configuration uncommitted until the test has seen it.
    node1.syncDelayMillis = node2.syncDelayMillis = node3.syncDelayMillis = 100;
    cluster.setMembership(1, 2, 4);
    node4.start();
    cluster.waitUntil(() -> node1.getStatus().memberIds().contains(4));

    cluster.isolateNode(3);
    cluster.isolateNode(4);

    cluster.commitValues(1);
  }

  @Test
  void setDesiredMembership_newNodeNeverStarts_removesNobody() {
    cluster.startNodes(3);

    cluster.setMembership(1, 2, 4);

    BooleanSupplier hasChanged = () -> !node3.getStatus().memberIds().equals(List.of(1, 2, 3));
    assertThat(TestReplicaGroup.becomesTrue(hasChanged, Duration.ofSeconds(3))).isFalse();
    cluster.commitValues(1);
  }

  @Test
  void start_copyFromWhenItWasTheOnlyMember_doesNotElectItself() throws IOException {
    cluster.startNodes(1);
    cluster.commitValues(10);
    node1.saveDiskCopy();
    cluster.setMembership(1, 2, 3);
    node2.start();
    node3.start();
    cluster.waitUntilConverged();
    cluster.commitValues(10);
    node1.kill();
    node1.restoreDiskCopy();
    node1.deleteRecoveryRecord();

    node1.start();

    cluster.waitUntil(() -> node1.getGroup().isLeader());
    assertThat(node1.getValues()).containsAll(cluster.acknowledgedValues);
    cluster.waitUntilConverged();
  }

  @Test
  void start_rebootedWhileAMemberIsDead_recoversOnceThatMemberIsRemoved() throws IOException {
    cluster.startNodes(5);
    cluster.commitValues(10);
    cluster.getNode(5).kill();
    node2.kill();
    node2.deleteRecoveryRecord();
    node2.start();
    cluster.waitUntil(() -> node2.getStatus().awaitedNodeIds().equals(List.of(5)));

    cluster.setMembership(1, 2, 3, 4, 6);
    cluster.getNode(6).start();

    cluster.waitUntilConverged();
  }

  @Test
  void requestVote_followerMissedTheChange_stillElectsTheNewMember() {
    cluster.startNodes(3);
    node2.kill();
    cluster.setMembership(1, 2, 3, 4);
    TestNode node4 = cluster.getNode(4);
    node4.start();
    cluster.waitUntil(() -> node4.getStatus().caughtUp());
    cluster.setMembership(1, 2, 4);
    cluster.waitUntil(() -> node3.hasRole(ReplicaRole.REMOVED));
    node1.kill();

    node2.start();

    cluster.commitValues(1);
    node1.start();
    cluster.waitUntilConverged();
  }
}
