package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.offpay.consensus.network.MessageType;
import org.offpay.ledgerclient.shard.ReplicaRole;

/** Files that a replica fetches while it votes. Dropping FIND_SNAPSHOT suspends every fetch. */
class SharedFileTest extends ClusterTestBase {
  private static final int FILE_BYTES = 600_000;

  @BeforeEach
  void startWithSharedFiles() throws IOException {
    cluster.startNodes(3);
    addFile("a", 1, node1, node2, node3);
    addFile("b", 2, node1, node2, node3);
    compactLogs(node1, node2, node3);
  }

  @Test
  void start_emptyDisk_votesBeforeItHasTheFilesAndFetchesThemFromAnyMember() throws IOException {
    restartEmptyWithoutFetch(node3);
    assertThat(node3.getStatus().detail()).contains("has yet to fetch " + 2 * FILE_BYTES);

    // Neither its own snapshot nor a restart may make it forget the files.
    compactLogs(node3);
    node3.kill();
    node3.start();
    cluster.waitUntilConverged();
    node1.kill();
    cluster.commitValues(10);
    assertThat(node3.getStatus().missingBytes()).isEqualTo(2 * FILE_BYTES);
    cluster.waitUntil(() -> node2.getGroup().isLeader());

    resumeFetches();

    waitForFile(node3, "a", 1);
    waitForFile(node3, "b", 2);
    assertThat(node3.getRepairCounters().getRepairCount()).isZero();
  }

  @Test
  void install_replicaHasEntries_downloadsOnlyNewFilesAndDefersNone() throws IOException {
    suspendFetches();
    node3.kill();
    addFile("c", 3, node1, node2);
    compactLogs(node1, node2);
    compactLogs(node1, node2);
    Path oldFile = Files.createLink(node3.directory.resolve("old"), getFile(node3, "a"));

    node3.start();
    cluster.waitUntilConverged();

    assertThat(getFile(node3, "c")).hasBinaryContent(createContent(3));
    assertThat(Files.isSameFile(oldFile, getFile(node3, "a"))).isTrue();
  }

  @Test
  void install_leaderLacksFilesToo_defersThemSoThatTheGroupCommits() throws IOException {
    node3.kill();
    addFile("c", 3, node1, node2);
    compactLogs(node1, node2);
    compactLogs(node1, node2);
    // An empty replica needs an answer from every member, but this one receives no snapshot.
    cluster.network.cutLink(1, 3);
    node3.start();
    restartEmptyWithoutFetch(node2);
    node1.kill();
    cluster.network.healLinks();

    cluster.commitValues(10);

    assertThat(getFile(node3, "a")).hasBinaryContent(createContent(1));
    assertThat(getFile(node3, "c")).isEmptyFile();
    node1.start();
    resumeFetches();
    waitForFile(node3, "c", 3);
    waitForFile(node2, "c", 3);
  }

  @Test
  void move_newMemberLacksFiles_leavingReplicaKeepsAndSuppliesThem() throws IOException {
    TestNode node4 = cluster.getNode(4);
    suspendFetches();
    compactLogs(node1);
    cluster.setMembership(1, 2, 4);
    node4.start();
    cluster.waitUntilConverged();
    int requestCount = cluster.network.getRequestCount(MessageType.COUNT_MISSING_BYTES);
    cluster.waitUntil(
        () -> cluster.network.getRequestCount(MessageType.COUNT_MISSING_BYTES) > requestCount + 9);
    assertThat(node3.hasRole(ReplicaRole.REMOVED)).isFalse();
    node1.kill();
    node2.kill();

    resumeFetches();

    waitForFile(node4, "a", 1);
    waitForFile(node4, "b", 2);
    node1.start();
    node2.start();
    cluster.waitUntil(() -> node3.hasRole(ReplicaRole.REMOVED));
  }

  @Test
  void move_noMemberConfirmsItsFiles_leavingReplicaKeepsThem() throws IOException {
    TestNode node4 = cluster.getNode(4);
    AtomicInteger droppedCount = new AtomicInteger();
    cluster.network.dropRequests(
        type ->
            type == MessageType.COUNT_MISSING_BYTES
                ? droppedCount.incrementAndGet() > 0
                : type == MessageType.FIND_SNAPSHOT);
    compactLogs(node1);
    cluster.setMembership(1, 2, 4);
    node4.start();

    // The second round of three requests starts only after the first has been evaluated.
    cluster.waitUntil(() -> droppedCount.get() > 3 || node3.hasRole(ReplicaRole.REMOVED));
    assertThat(node3.hasRole(ReplicaRole.REMOVED)).isFalse();

    resumeFetches();

    cluster.waitUntil(() -> node3.hasRole(ReplicaRole.REMOVED));
  }

  @Test
  void requestFile_damagedOnEveryMemberButInDifferentFiles_repairsInPlace() throws IOException {
    Map<TestNode, String> damagedNames = Map.of(node1, "a", node2, "b", node3, "b");
    for (Map.Entry<TestNode, String> damaged : damagedNames.entrySet()) {
      Path file = getFile(damaged.getKey(), damaged.getValue());
      Files.write(file, createContent(9));
      assertThat(
              damaged
                  .getKey()
                  .process
                  .stateMachine()
                  .sharedFileSource
                  .requestFile("shared/" + damaged.getValue(), file, true))
          .isTrue();
    }

    for (TestNode node : damagedNames.keySet()) {
      waitForFile(node, "a", 1);
      waitForFile(node, "b", 2);
      cluster.waitUntil(() -> node.getRepairCounters().getRepairCount() == 1);
    }
    cluster.waitUntilConverged();
  }

  @Test
  void scrub_everyMemberDamagedAndTheLogWaitsForTheFile_repairsItsLinksFromParity()
      throws IOException {
    suspendFetches();
    for (TestNode node : cluster.listStartedNodes()) {
      flipByte(getFile(node, "a"), 5);
    }
    node3.process.stateMachine().applyGate.close();
    cluster.commitValues(1);

    cluster.listStartedNodes().forEach(node -> waitForFile(node, "a", 1));
  }

  @Test
  void requestFile_notTheSnapshotsFile_isRefused() throws IOException {
    Path copy = Files.copy(getFile(node1, "a"), node1.directory.resolve("copy"));

    assertThat(node1.process.stateMachine().sharedFileSource.requestFile("shared/a", copy, true))
        .isFalse();
  }

  @Test
  void fetch_onlyASourceWithOtherBytesRemains_replacesTheSnapshot() throws IOException {
    addFile("c", 3, node1);
    addFile("c", 4, node2);
    compactLogs(node1, node2);
    restartEmptyWithoutFetch(node3);
    node1.kill();
    cluster.commitValues(1);

    resumeFetches();

    cluster.waitUntil(() -> node3.getStatus().detail().contains("must restart"));
    node3.kill();
    node3.start();
    waitForFile(node3, "c", 4);
    waitForFile(node3, "a", 1);
  }

  private void restartEmptyWithoutFetch(TestNode node) throws IOException {
    suspendFetches();
    compactLogs(node1);
    node.kill();
    node.wipeDisk();
    node.start();
    cluster.waitUntil(() -> node.getStatus().caughtUp());
    assertThat(getFile(node, "a")).isEmptyFile();
  }

  private void suspendFetches() {
    cluster.network.dropRequests(type -> type == MessageType.FIND_SNAPSHOT);
  }

  private void resumeFetches() {
    cluster.network.dropRequests(type -> false);
  }

  private void compactLogs(TestNode... nodes) {
    cluster.commitValues(20);
    for (TestNode node : nodes) {
      cluster.waitUntil(() -> node.getValues().containsAll(cluster.acknowledgedValues));
      node.getGroup().takeSnapshot().join();
    }
  }

  private void waitForFile(TestNode node, String name, int seed) {
    cluster.waitUntil(() -> Arrays.equals(readFile(getFile(node, name)), createContent(seed)));
  }

  private static byte[] readFile(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException beingLoaded) {
      return new byte[0];
    }
  }

  private static void addFile(String name, int seed, TestNode... nodes) throws IOException {
    for (TestNode node : nodes) {
      Files.createDirectories(getFile(node, name).getParent());
      Files.write(getFile(node, name), createContent(seed));
    }
  }

  private static Path getFile(TestNode node, String name) {
    return node.process.stateMachine().sharedDirectory.resolve(name);
  }

  private static byte[] createContent(int seed) {
    byte[] content = new byte[FILE_BYTES];
    new Random(seed).nextBytes(content);
    return content;
  }
}
