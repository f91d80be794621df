package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.consensus.network.MessageType;
import org.offpay.io.Checksums;
import org.offpay.ledgerclient.admin.RecoveryConsent;
import org.offpay.ledgerclient.shard.ReplicaRole;

class RecoveryTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void start_oldCopyWhileTheOnlyOtherHolderIsDown_waitsAndLosesNothing(boolean isRebooted)
      throws IOException {
    commitOnNodes1And2AndRollBackNode2();
    if (isRebooted) {
      node2.deleteRecoveryRecord();
    }

    node2.start();
    node3.start();

    cluster.assertNoLeaderIsElected();
    cluster.waitUntil(() -> node2.getStatus().awaitedNodeIds().equals(List.of(1)));
    assertThat(node2.getStatus().detail())
        .contains(isRebooted ? "no recovery record" : "behind its recovery record");
    node1.start();
    cluster.waitUntilConverged();
  }

  /** Node 2 has its floor but not the entries, so only the vote filter protects them. */
  @Test
  void requestVote_holderStopsAfterTheRecoveryRounds_electsNobodyBehindTheFloor()
      throws IOException {
    recoverNode2WithoutCatchingUp();

    cluster.assertNoLeaderIsElected();
    node2.kill();
    node2.start();

    cluster.waitUntil(() -> node2.getStatus().detail().contains("recovery is unfinished"));
    node1.start();
    cluster.waitUntilConverged();
  }

  @Test
  void overrideRecovery_floorIsUnreachable_allowsAnElection() throws IOException {
    recoverNode2WithoutCatchingUp();

    // Only new rounds can tell whether a running member holds the floor.
    assertThat(node2.getGroup().findAwaitedConsent()).isEmpty();
    node2.kill();
    node2.start();
    cluster.waitUntil(() -> node2.getGroup().grantConsent(RecoveryConsent.EXPORT_ONLY));

    cluster.commitValues(1);
    assertThat(node3.getGroup().isExportOnly()).isTrue();
  }

  @Test
  void grantConsent_majorityLost_makesEveryMemberExportOnlyAcrossRestarts() throws IOException {
    commitOnNodes1And2AndRollBackNode2();
    node2.start();
    node3.start();
    cluster.waitUntil(() -> node2.getGroup().findAwaitedConsent().isPresent());

    assertThat(node2.getGroup().grantConsent(RecoveryConsent.RESUME)).isFalse();
    assertThat(node2.getGroup().grantConsent(RecoveryConsent.EXPORT_ONLY)).isTrue();

    cluster.commitValues(1);
    node3.kill();
    node3.start();
    node1.start();
    cluster.waitUntil(
        () -> cluster.listStartedNodes().stream().allMatch(node -> node.getGroup().isExportOnly()));
  }

  @Test
  void getCommonEntryFormat_exportOnly_excludesAnAbsentMemberOfAnEarlierRelease()
      throws IOException {
    commitOnNodes1And2AndRollBackNode2();
    int laterFormat = RaftGroup.FIRST_ENTRY_FORMAT + 1;
    for (TestNode node : List.of(node2, node3)) {
      node.latestEntryFormat = laterFormat;
      node.start();
    }

    cluster.waitUntil(() -> node2.getGroup().grantConsent(RecoveryConsent.EXPORT_ONLY));
    cluster.commitValues(1);

    assertThat(List.of(node2, node3))
        .allMatch(node -> node.getGroup().getCommonEntryFormat() == laterFormat);
  }

  @Test
  void start_allDisksReplaced_doesNotFoundTheGroupAgain() throws IOException {
    cluster.startNodes(3);
    for (TestNode node : cluster.listStartedNodes()) {
      node.kill();
      node.wipeDisk();
      node.deleteRecoveryRecord();
    }

    cluster.listStartedNodes().forEach(TestNode::start);

    cluster.waitUntil(
        () -> node1.getStatus().detail().contains("none of nodes [1, 2, 3] has a log"));
    int queryCount = cluster.network.getRequestCount(MessageType.REPORT_STATE);
    cluster.waitUntil(
        () -> cluster.network.getRequestCount(MessageType.REPORT_STATE) > queryCount + 30);
    assertThat(cluster.listStartedNodes()).allMatch(node -> node.hasRole(ReplicaRole.RECOVERING));
  }

  @Test
  void start_twoOfThreeKilledAndOneRestarted_resumesAtOnce() {
    cluster.startNodes(3);
    cluster.commitValues(10);
    node1.kill();
    node2.kill();

    node2.start();

    cluster.commitValues(10);
    node1.start();
    cluster.waitUntilConverged();
  }

  @Test
  void start_allRebootedAndOneRolledBack_losesNothing() throws IOException {
    commitOnNodes1And2AndRollBackNode2();

    for (TestNode node : cluster.listStartedNodes()) {
      node.deleteRecoveryRecord();
      node.start();
    }

    cluster.waitUntilConverged();
  }

  @Test
  void overrideRecovery_rebootedWhileAnotherMemberIsDown_endsTheWait() throws IOException {
    cluster.startNodes(3);
    assertThat(node2.getGroup().grantConsent(RecoveryConsent.RESUME)).isFalse();
    node3.kill();
    node2.kill();
    node2.deleteRecoveryRecord();
    node2.start();
    cluster.waitUntil(() -> node2.getStatus().awaitedNodeIds().equals(List.of(3)));

    assertThat(node2.getGroup().grantConsent(RecoveryConsent.RESUME)).isTrue();

    cluster.commitValues(1);
    assertThat(node2.getGroup().isExportOnly()).isFalse();
  }

  @Test
  void start_majorityWiped_refusesToContinueWithoutItsEntries() throws IOException {
    commitOnNodes1And2AndRollBackNode2();
    node1.wipeDisk();

    cluster.listStartedNodes().forEach(TestNode::start);

    cluster.waitUntil(() -> node1.getStatus().detail().contains("nodes [1, 2], a majority"));
    cluster.assertNoLeaderIsElected();
  }

  @Test
  void commit_onlyAcknowledgementIsLostWithItsDisk_isNotReported() throws IOException {
    cluster.startNodes(3);
    node3.diskGate.close();
    node1.diskGate.close();
    cluster.network.dropRequests(type -> type == MessageType.TIMEOUT_NOW);
    long index = node1.getStatus().lastLogIndex() + 1;
    CompletableFuture<Boolean> write = cluster.writeValue(node1);
    cluster.waitUntil(() -> cluster.network.getAcknowledgedIndex(2) == index);

    node2.kill();
    node2.wipeDisk();
    node2.start();

    assertThat(write.join()).isFalse();
    node1.diskGate.open();
    node3.diskGate.open();
    cluster.network.healLinks();
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @CsvSource({"vote, 0", "log, -2", "snapshots, -1"})
  void start_corruptFile_setsItAsideAndRecovers(String name, int fileIndex) throws IOException {
    startWithSnapshotAndSegments();
    List<Path> files = node2.listFiles(name);
    Path file = files.get(Math.floorMod(fileIndex, files.size()));
    flipByte(file, Files.size(file) / 2);

    node2.start();

    cluster.waitUntilConverged();
    assertThat(node2.directory.resolve("corrupt").resolve(name)).exists();
  }

  @Test
  void start_acknowledgedEntryDamagedInTheLastSegment_doesNotResume() throws IOException {
    startWithSnapshotAndSegments();
    List<Path> segments = node2.listFiles("log");
    flipByte(segments.get(segments.size() - 1), 100);
    node3.kill();

    node2.start();

    cluster.waitUntil(() -> node2.getStatus().detail().contains("behind its recovery record"));
    node3.start();
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 500})
  void start_rebootedTwiceWithADamagedLog_countsTowardNoIntactMajority(int offset)
      throws IOException {
    cluster.startNodes(3);
    node3.kill();
    cluster.commitValues(10);
    node1.kill();
    node2.kill();
    node2.deleteRecoveryRecord();
    flipByte(node2.listFiles("log").get(0), offset);
    node3.start();

    for (int startCount = 0; startCount < 2; startCount++) {
      node2.start();

      cluster.waitUntil(() -> node2.getGroup().findAwaitedConsent().isPresent());
      assertThat(node2.getGroup().grantConsent(RecoveryConsent.RESUME)).isFalse();
      node2.kill();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 10})
  void start_rebootedWithAShortLogAndADamagedTail_countsTowardNoIntactMajority(int tailLength)
      throws IOException {
    startWithSnapshotAndSegments();
    node2.start();
    cluster.waitUntilConverged();
    node3.kill();
    cluster.commitValues(10);
    node1.kill();
    node2.kill();
    node2.deleteRecoveryRecord();
    List<Path> segments = node2.listFiles("log");
    Files.delete(segments.get(segments.size() - 1));
    Path tail = node2.directory.resolve("current/tail");
    Files.delete(tail);
    if (tailLength >= 0) {
      Files.write(tail, new byte[tailLength]);
    }
    node3.start();
    node2.start();

    cluster.waitUntil(() -> node2.getGroup().findAwaitedConsent().isPresent());
    assertThat(node2.getGroup().findAwaitedConsent()).contains(RecoveryConsent.EXPORT_ONLY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void start_rebootedWithoutTheEndOfItsLog_countsTowardNoIntactMajority(boolean isDeleted)
      throws IOException {
    startWithSnapshotAndSegments();
    node2.start();
    cluster.waitUntilConverged();
    node3.kill();
    cluster.commitValues(10);
    node1.kill();
    node2.kill();
    node2.deleteRecoveryRecord();
    List<Path> segments = node2.listFiles("log");
    Path segment = segments.get(segments.size() - 1);
    if (isDeleted) {
      Files.delete(segment);
    } else {
      byte[] bytes = Files.readAllBytes(segment);
      Arrays.fill(bytes, 50, bytes.length, (byte) 0);
      Files.write(segment, bytes);
    }
    node3.start();

    for (int startCount = 0; startCount < 2; startCount++) {
      node2.start();
      cluster.waitUntil(() -> node2.getGroup().findAwaitedConsent().isPresent());
      assertThat(node2.getGroup().findAwaitedConsent()).contains(RecoveryConsent.EXPORT_ONLY);
      node2.kill();
    }
    node1.start();
    node2.start();
    cluster.waitUntilConverged();
  }

  @Test
  void start_soleMemberCorruptAfterReboot_doesNotFoundAnEmptyGroup() throws IOException {
    cluster.startNodes(1);
    cluster.commitValues(1);
    node1.kill();
    node1.deleteRecoveryRecord();
    flipByte(node1.listFiles("vote").get(0), 10);

    node1.start();

    cluster.waitUntil(() -> node1.getStatus().detail().contains("have lost entries"));
  }

  @Test
  void start_fileOfALaterFormatVersion_failsAndKeepsTheFiles() throws IOException {
    cluster.startNodes(1);
    node1.kill();
    ByteBuffer laterFormat = ByteBuffer.allocate(12).putInt(2).putInt(0);
    laterFormat.putInt(Checksums.computeCrc32c(laterFormat.slice(0, 8)));
    Path segment = node1.listFiles("log").get(0);
    Files.write(segment, laterFormat.array());

    node1.start();

    cluster.waitUntil(() -> node1.hasRole(ReplicaRole.FAILED));
    assertThat(node1.getStatus().detail()).contains("format version 2 is not supported");
    assertThat(segment).hasBinaryContent(laterFormat.array());
  }

  /** Leaves all three nodes stopped. */
  private void commitOnNodes1And2AndRollBackNode2() throws IOException {
    cluster.startNodes(3);
    cluster.commitValues(10);
    node2.saveDiskCopy();
    cluster.waitUntilConverged();
    node3.kill();
    cluster.commitValues(100);
    node1.kill();
    node2.kill();
    node2.restoreDiskCopy();
  }

  /** Leaves node 1, the only holder of the last commits, stopped. */
  private void recoverNode2WithoutCatchingUp() throws IOException {
    commitOnNodes1And2AndRollBackNode2();
    cluster.network.dropRequests(type -> type != MessageType.REPORT_STATE);
    cluster.listStartedNodes().forEach(TestNode::start);
    cluster.waitUntil(() -> node2.hasRole(ReplicaRole.FOLLOWER));
    node1.kill();
    cluster.network.healLinks();
  }

  /** Leaves node 2 stopped, with at least two log segments after its snapshot. */
  private void startWithSnapshotAndSegments() {
    cluster.snapshotLogBytes = 80_000;
    cluster.startNodes(3);
    cluster.commitValues(20);
    cluster.waitUntilConverged();
    node2.getGroup().takeSnapshot().join();
    for (int i = 0; i < 3; i++) {
      cluster.commitValues(50);
      cluster.waitUntilConverged();
    }
    node2.kill();
  }
}
