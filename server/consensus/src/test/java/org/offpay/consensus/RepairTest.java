package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.consensus.network.MessageType;
import org.offpay.ledgerclient.shard.ReplicaRole;

/** Damage at rest in the files of running replicas. */
class RepairTest extends ClusterTestBase {
  @BeforeEach
  void startWithSnapshotAndLog() {
    cluster.startNodes(3);
    cluster.commitValues(150);
    cluster.waitUntilConverged();
    cluster.listStartedNodes().forEach(node -> node.getGroup().takeSnapshot().join());
    cluster.commitValues(50);
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @CsvSource({"vote, 0, 10", "log, 0, 10", "log, 0, 1000", "snapshots, 0, 10", "snapshots, -1, 10"})
  void scrub_localCopyExists_repairsWithoutRestartOrDownload(String name, int fileIndex, int offset)
      throws IOException {
    List<Path> files = node2.listFiles(name);
    flipByte(files.get(Math.floorMod(fileIndex, files.size())), offset);

    cluster.waitUntil(
        () -> {
          cluster.commitValues(1);
          return node2.getRepairCounters().getRepairCount() == 1;
        });

    node2.kill();
    node2.start();
    cluster.waitUntilConverged();
    assertThat(node2.getRepairCounters().getRepairCount()).as("repairs at the start").isZero();
    assertThat(cluster.network.getRequestCount(MessageType.READ_CHUNK)).isZero();
  }

  @Test
  void scrub_intactFilesUnderCompaction_repairsNothing() {
    cluster.snapshotLogBytes = 20_000;
    node2.kill();
    node2.start();

    cluster.waitUntil(
        () -> {
          cluster.commitValues(5);
          return node2.getRepairCounters().getPassCount() >= 1;
        });

    assertThat(node2.getRepairCounters().getScrubbedBytes()).isPositive();
    assertThat(node2.getRepairCounters().getRepairCount()).isZero();
  }

  /** A replica that discarded its files would wait for node 3, and stop the group. */
  @Test
  void scrub_leaderDamagedWhileAMemberIsDown_repairsFromTheFollower() throws IOException {
    node3.kill();
    damageLinkedFile(node1);

    restartAfterPrefetch(node1);

    cluster.commitValues(1);
    cluster.waitUntil(() -> node1.getValues().containsAll(cluster.acknowledgedValues));
    assertThat(node1.getRepairCounters().getRepairCount()).isEqualTo(1);
    assertThat(node1.getRepairCounters().getDamagedFileCount()).isZero();
  }

  @Test
  void start_bothHoldersOfACommitHaveDamagedSnapshots_losesNothing() throws IOException {
    node3.kill();
    cluster.commitValues(10);
    for (TestNode node : List.of(node1, node2)) {
      node.kill();
      flipByte(node.listFiles("snapshots").get(0), 0);
    }

    cluster.listStartedNodes().forEach(TestNode::start);

    cluster.waitUntilConverged();
  }

  @Test
  void scrub_noIntactMemberIsReachable_keepsServingAndRepairsLater() throws IOException {
    node3.kill();
    disableParity();
    damageLinkedFile(node1);
    damageLinkedFile(node2);

    cluster.waitUntil(
        () ->
            Stream.of(node1, node2)
                    .allMatch(node -> node.getStatus().detail().contains("is damaged"))
                && cluster.network.getRequestCount(MessageType.READ_CHUNK) >= 2);
    cluster.commitValues(10);
    assertThat(node1.getRepairCounters().getDamagedFileCount()).isEqualTo(1);

    node3.start();
    restartAfterPrefetch(node1);
    restartAfterPrefetch(node2);
    cluster.waitUntilConverged();
  }

  @Test
  void start_everyMemberHasDamageThatReadsDetect_servesTheRest() throws IOException {
    disableParity();
    for (TestNode node : cluster.listStartedNodes()) {
      node.process.stateMachine().savesUnreadFile = true;
      node.getGroup().takeSnapshot().join();
    }

    restartAllWithDamagedSnapshots();

    cluster.commitValues(1);
    cluster.waitUntilConverged();
  }

  @Test
  void start_noMemberCanLoadItsSnapshot_keepsAllFilesUntilOneIsIntact() throws IOException {
    disableParity();
    restartAllWithDamagedSnapshots();
    cluster.waitUntil(
        () ->
            cluster.listStartedNodes().stream()
                .allMatch(node -> node.getStatus().detail().contains("is damaged")));

    node1.kill();
    flipByte(node1.listFiles("snapshots").get(0), 0);
    node1.start();

    cluster.waitUntilConverged();
  }

  @Test
  void start_fileIsMissingAndNoMemberSuppliesIt_waitsForTheFile() throws IOException {
    disableParity();
    for (TestNode node : cluster.listStartedNodes()) {
      node.process.stateMachine().savesUnreadFile = true;
      node.getGroup().takeSnapshot().join();
    }
    node3.kill();
    for (Path file : node3.listFiles("snapshots")) {
      if (file.endsWith("archive")) {
        Files.delete(file);
      }
    }
    cluster.commitValues(1);
    AtomicInteger requestCount = new AtomicInteger();
    // Two attempts with both members: the second is the scrubber's if the replica has started.
    cluster.network.dropRequests(
        type -> type == MessageType.FIND_SNAPSHOT && requestCount.incrementAndGet() > 0);

    node3.start();

    cluster.waitUntil(() -> requestCount.get() > 4 || !node3.hasRole(ReplicaRole.RECOVERING));
    assertThat(node3.getStatus().role()).isEqualTo(ReplicaRole.RECOVERING);
    cluster.network.healLinks();
    cluster.waitUntilConverged();
    assertThat(node3.listFiles("snapshots")).anyMatch(file -> file.endsWith("archive"));
  }

  @Test
  void start_repairSuppliesASnapshotAheadOfTheLeaders_acceptsAppends() throws IOException {
    cluster.setMembership(2, 1, 3);
    cluster.waitUntilConverged();
    node3.kill();
    flipByte(node3.listFiles("snapshots").get(0), 0);
    // More than one append holds, so that one ends inside the snapshot and one spans its end.
    cluster.commitValues(1500);
    cluster.waitUntil(() -> node1.getValues().containsAll(cluster.acknowledgedValues));
    node1.getGroup().takeSnapshot().join();
    cluster.commitValues(10);

    node3.start();

    cluster.waitUntilConverged();
    assertThat(node3.getStatus().snapshotIndex()).isGreaterThan(node2.getStatus().snapshotIndex());
  }

  @Test
  void start_everyMemberIsDamaged_repairsFromParity() throws IOException {
    restartAllWithDamagedSnapshots();

    cluster.waitUntilConverged();
  }

  /** As for a file that was downloaded, or saved by release 0.6.0. */
  @Test
  void scrub_parityIsMissing_savesItAndRepairsWithoutAnotherMember() throws IOException {
    node1.kill();
    node3.kill();
    node2.kill();
    FileUtils.deleteDirectory(getParityDirectory(node2).toFile());
    node2.start();
    node3.start();
    cluster.waitUntil(() -> node2.getRepairCounters().getPassCount() >= 1);
    node3.kill();
    Path file = node2.listFiles("snapshots").get(0);
    byte[] original = Files.readAllBytes(file);

    damageLinkedFile(node2);

    cluster.waitUntil(() -> node2.getRepairCounters().getRepairCount() >= 1);
    assertThat(node2.listFiles("snapshots").get(0)).hasBinaryContent(original);
  }

  /** Has the effect of damage that exceeds the parity. A file blocks the directory's creation. */
  private void disableParity() throws IOException {
    for (TestNode node : cluster.listStartedNodes()) {
      FileUtils.deleteDirectory(getParityDirectory(node).toFile());
      Files.createFile(getParityDirectory(node));
    }
  }

  private static Path getParityDirectory(TestNode node) {
    return node.directory.resolve("current/snapshots-parity");
  }

  private void restartAllWithDamagedSnapshots() throws IOException {
    for (TestNode node : cluster.listStartedNodes()) {
      node.kill();
      flipByte(node.listFiles("snapshots").get(0), 0);
    }
    cluster.listStartedNodes().forEach(TestNode::start);
  }

  private void restartAfterPrefetch(TestNode node) {
    cluster.waitUntil(() -> node.getStatus().detail().contains("must restart"));
    node.kill();
    node.start();
  }
}
