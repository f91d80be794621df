package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.consensus.network.MessageType;
import org.offpay.ledgerclient.shard.ReplicaRole;

class SnapshotTest extends ClusterTestBase {
  @Test
  void compaction_triggeredByLogBytes_boundsTheLogAndTheSnapshots() throws IOException {
    cluster.snapshotLogBytes = 40_000;
    cluster.startNodes(1);

    for (int round = 0; round < 12; round++) {
      long previousIndex = node1.getStatus().snapshotIndex();
      for (int batch = 0; batch < 8; batch++) {
        cluster.commitValues(25);
      }
      cluster.waitUntil(() -> node1.getStatus().snapshotIndex() > previousIndex);
    }

    node1.kill();
    assertThat(PathUtils.sizeOfDirectory(node1.directory.resolve("current/log")))
        .isLessThan(2400L * TestReplicaGroup.ENTRY_BYTES / 2);
    assertThat(node1.listFiles("snapshots"))
        .filteredOn(file -> file.endsWith("manifest"))
        .hasSize(1);
    node1.start();
    cluster.waitUntilConverged();
  }

  @Test
  void compaction_intervalElapses_savesASnapshot() {
    cluster.snapshotInterval = Duration.ofMillis(300);
    cluster.startNodes(1);

    cluster.commitValues(1);

    cluster.waitUntil(() -> node1.getStatus().snapshotIndex() == node1.getStatus().lastLogIndex());
  }

  @Test
  void installSnapshot_followerHoldsMostFiles_transfersOnlyTheOthers() {
    cluster.startNodes(3);
    cluster.commitValues(10 * ValueListStateMachine.VALUES_PER_FILE);
    cluster.waitUntilConverged();
    node3.getGroup().takeSnapshot().join();
    node3.kill();
    cluster.commitValues(ValueListStateMachine.VALUES_PER_FILE + 1);
    discardLog(node1);

    node3.start();

    cluster.waitUntilConverged();
    assertThat(cluster.network.getRequestCount(MessageType.READ_CHUNK)).isEqualTo(2);
    cluster.commitValues(5);
    node2.kill();
    node3.kill();
    node3.start();
    cluster.commitValues(5);
    node2.start();
    cluster.waitUntilConverged();
  }

  @Test
  void installSnapshot_followerRestartsHalfway_keepsTheCompleteFiles() {
    cluster.startNodes(3);
    node3.kill();
    cluster.commitValues(10 * ValueListStateMachine.VALUES_PER_FILE - 1);
    discardLog(node1);
    InMemoryPeerNetwork network = cluster.network;
    network.dropRequests(
        type -> type == MessageType.READ_CHUNK && network.getRequestCount(type) == 6);
    node3.start();
    cluster.waitUntil(
        () ->
            network.getRequestCount(MessageType.READ_MANIFEST) > 1
                && network.getRequestCount(MessageType.READ_CHUNK) == 6);

    node3.kill();
    network.flushRequests(); // A queued request of the killed process would count too.
    network.healLinks();
    node3.start();

    cluster.waitUntilConverged();
    // An election during the writes can commit unacknowledged values, and so add files.
    int fileCount = node1.getValues().size() / ValueListStateMachine.VALUES_PER_FILE + 1;
    assertThat(network.getRequestCount(MessageType.READ_CHUNK)).isEqualTo(fileCount);
  }

  @Test
  void installSnapshot_leadersFileIsDamaged_stopsTheLeaderAndUsesAnother() throws IOException {
    cluster.startNodes(3);
    node3.kill();
    cluster.commitValues(150);
    discardLog(node1);
    damageLinkedFile(node1);

    node3.start();

    cluster.waitUntil(() -> node1.hasRole(ReplicaRole.FAILED));
    cluster.waitUntil(() -> node3.getValues().containsAll(cluster.acknowledgedValues));
    node1.kill();
    Path failureMarker = cluster.recordDirectory.resolve("node-1-group-7.failed");
    assertThat(failureMarker).exists();
    node1.start();
    cluster.waitUntilConverged();
    assertThat(failureMarker).doesNotExist();
  }

  @Test
  void restoreReplica_oneMemberHasNoFiles_receivesThemInChunks(@TempDir Path backup)
      throws IOException {
    List<Long> values = LongStream.range(-300_000, 0).boxed().toList();
    Files.write(
        Files.createDirectory(backup.resolve("values")).resolve("0"),
        values.stream().map(String::valueOf).toList());
    Membership membership = new Membership(List.of(1, 2, 3));
    RaftHost.restoreReplica(node1.directory, membership, backup);
    RaftHost.restoreReplica(node2.directory, membership, backup);

    cluster.startNodes(3);

    assertThat(node3.getValues()).isEqualTo(values);
    assertThat(cluster.network.getRequestCount(MessageType.READ_CHUNK)).isGreaterThan(4);
    assertThatThrownBy(() -> RaftHost.restoreReplica(node1.directory, membership, backup))
        .hasMessageContaining("already holds a replica");
  }

  /** The log is kept back to the previous snapshot. */
  private static void discardLog(TestNode node) {
    node.getGroup().takeSnapshot().join();
    node.getGroup().takeSnapshot().join();
  }
}
