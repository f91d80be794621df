package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.tls.Identity;
import org.offpay.consensus.ReplicaUnavailableException.Reason;
import org.offpay.ledgerclient.shard.ReplicaRole;

class ReplicationTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void proposeEntry_allNodesRestart_keepsEveryValue(int nodeCount) {
    cluster.startNodes(nodeCount);
    cluster.commitValues(500);

    cluster.listStartedNodes().forEach(TestNode::kill);
    cluster.listStartedNodes().forEach(TestNode::start);

    cluster.waitUntilConverged();
    assertThat(node1.readValues().join()).hasSizeGreaterThanOrEqualTo(500);
  }

  @Test
  void proposeEntry_largestEntry_isReplicatedAndALargerOneRefused() {
    cluster.startNodes(3);

    node1.proposeValue(-1, RaftGroup.MAX_ENTRY_BYTES).join();
    node2.kill();
    node2.start();

    cluster.waitUntilConverged();
    assertThat(node2.getValues()).containsExactly(-1L);
    assertThatThrownBy(() -> node1.proposeValue(-2, RaftGroup.MAX_ENTRY_BYTES + 1))
        .hasMessageContaining("8388609 bytes");
  }

  @Test
  void proposeEntry_onFollower_isRefusedAndTheLeaderIsNamed() {
    cluster.startNodes(3);

    assertRefused(node2.proposeValue(1, 8), Reason.NOT_LEADER);
    assertRefused(node2.readValues(), Reason.NOT_LEADER);
    assertThat(node2.getGroup().getLeaderId()).hasValue(1);
  }

  @Test
  void proposeEntry_followerDisksStalled_refusesBeyondThePendingLimit() {
    cluster.startNodes(3);
    node2.diskGate.close();
    node3.diskGate.close();

    List<CompletableFuture<Void>> writes =
        LongStream.range(0, 33).mapToObj(i -> node1.proposeValue(-i, 1 << 20)).toList();

    assertRefused(writes.get(32), Reason.OVERLOADED);
    assertThat(node1.getValues()).isEmpty();
    node2.diskGate.open();
    node3.diskGate.open();
    cluster.commitValues(1);
    cluster.waitUntilConverged();
    assertThat(node1.getValues()).contains(-31L).doesNotContain(-32L);
  }

  @Test
  void applyEntry_throws_stopsTheReplica() {
    cluster.startNodes(1);

    node1.getGroup().proposeEntry(ByteBuffer.allocate(1), new ValueListStateMachine.Write());

    assertThat(node1.process.stateMachine().failure).succeedsWithin(TestReplicaGroup.TIMEOUT);
    assertThat(node1.getStatus().role()).isEqualTo(ReplicaRole.FAILED);
    assertThat(node1.getStatus().detail()).contains("BufferUnderflowException");
    assertRefused(node1.readValues(), Reason.NOT_LEADER);
  }

  @Test
  void handleCall_senderDiffersFromCertificateOrVersionUnknown_isRefused() {
    cluster.startNodes(1);
    RaftHost host = node1.process.host();
    ByteBuf request = Unpooled.buffer().writeByte(1).writeByte(1);
    request.writeInt(TestNode.GROUP_ID).writeInt(2).writeLong(0);

    assertThatThrownBy(() -> host.handleCall(Identity.ofNode(3), request.duplicate()))
        .hasMessageContaining("may not send as node 2");
    assertThatThrownBy(() -> host.handleCall(Identity.ofNode(2), request.setByte(0, 9)))
        .hasMessageContaining("version 9 is not supported");
  }

  @ParameterizedTest
  @CsvSource({"1, 365", "1, -365", "2, 365", "2, -365"})
  void getMajorityTime_oneClockStepped_isUnaffectedAndLagsWithAnotherMemberDown(
      int nodeId, int offsetDays) {
    cluster.startNodes(3);
    LongSupplier majorityTime = node1.getGroup()::getMajorityTimeMillis;

    cluster.getNode(nodeId).clockOffset = Duration.ofDays(offsetDays);
    long laterMillis = System.currentTimeMillis() + 500;
    cluster.waitUntil(() -> majorityTime.getAsLong() >= laterMillis);
    assertThat(majorityTime.getAsLong()).isLessThanOrEqualTo(System.currentTimeMillis());

    node3.kill();
    BooleanSupplier isAhead = () -> majorityTime.getAsLong() > System.currentTimeMillis();
    assertThat(TestReplicaGroup.becomesTrue(isAhead, Duration.ofMillis(5500))).isFalse();
  }
}
