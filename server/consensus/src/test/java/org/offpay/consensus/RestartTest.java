package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.ledgerclient.admin.RecoveryConsent;

class RestartTest extends ClusterTestBase {
  @Test
  void start_formerHostWithItsOldDiskAndRecord_waitsAndLosesNothing(@TempDir Path otherHost)
      throws IOException {
    cluster.startNodes(3);
    node2.kill();
    Path formerDisk = Files.move(node2.directory, node2.directory.resolveSibling("former"));
    node2.recordDirectory = otherHost;
    node2.start();
    cluster.waitUntilConverged();
    node3.kill();
    cluster.commitValues(10);
    node1.kill();
    node2.kill();
    node2.wipeDisk();
    Files.move(formerDisk, node2.directory);
    node2.recordDirectory = cluster.recordDirectory;

    node2.start();
    node3.start();

    cluster.assertNoLeaderIsElected();
    cluster.waitUntil(() -> node2.getGroup().findAwaitedConsent().isPresent());
    assertThat(node2.getGroup().findAwaitedConsent()).contains(RecoveryConsent.EXPORT_ONLY);
    node1.start();
    cluster.waitUntilConverged();
  }

  @Test
  void start_recordDeletedWhileRunning_resumesWithAMemberDown() throws IOException {
    cluster.startNodes(3);
    Files.delete(node2.getRecordFile());
    cluster.waitUntil(() -> Files.exists(node2.getRecordFile()));
    node3.kill();
    node2.kill();

    node2.start();

    cluster.commitValues(1);
  }

  @Test
  void start_rebootedBesideAMemberThatAnswersAfterFourSeconds_recovers() throws IOException {
    cluster.startNodes(3);
    cluster.network.setSendDelay(3, 4_000);
    node2.kill();
    node2.deleteRecoveryRecord();

    node2.start();

    cluster.commitValues(1);
    cluster.waitUntil(() -> node2.getStatus().caughtUp());
  }

  @Test
  void start_cleanRebootsWhileAMemberIsDown_resumeEachTime() throws IOException {
    cluster.startNodes(3);
    node3.kill();
    for (TestNode node : List.of(node2, node1, node2)) {
      node.shutDown();
      node.deleteRecoveryRecord();

      node.start();

      cluster.commitValues(10);
    }
    node3.start();
    cluster.waitUntilConverged();
  }

  @Test
  void start_cleanRebootWhileAMembersDiskHangs_resumes() throws IOException {
    cluster.startNodes(3);
    cluster.commitValues(1);
    node3.diskGate.close();
    cluster.commitValues(1);
    cluster.waitUntil(() -> node3.getStatus().lastLogIndex() == node1.getStatus().lastLogIndex());

    node2.shutDown();
    node2.deleteRecoveryRecord();
    node2.start();

    cluster.commitValues(1);
  }

  @Test
  void start_answerOfTheWitnessIsLost_asksAgainAndResumes() throws IOException {
    cluster.startNodes(3);
    node3.kill();
    node2.shutDown();
    node2.deleteRecoveryRecord();
    cluster.network.cutLink(1, 2);
    node2.start();
    cluster.waitUntil(() -> node2.getStatus().awaitedNodeIds().equals(List.of(1)));

    cluster.network.healLinks();

    cluster.commitValues(1);
  }

  @Test
  void start_copyOfACleanlyStoppedDiskThatHasResumed_waitsAndLosesNothing() throws IOException {
    cluster.startNodes(3);
    node3.kill();
    node2.shutDown();
    Path image = node2.directory.resolveSibling("image");
    PathUtils.copyDirectory(node2.directory, image);
    // Node 2 must not commit with node 3 while its witness, node 1, would still confirm the image.
    cluster.isolateNode(1);
    cluster.waitUntil(() -> !node1.getGroup().isLeader());
    node2.start();
    node3.start();
    cluster.assertNoLeaderIsElected();
    cluster.network.healLinks();
    cluster.waitUntilConverged();
    cluster.isolateNode(1);
    cluster.commitValues(10);
    node3.kill();
    node2.kill();
    node2.wipeDisk();
    Files.move(image, node2.directory);
    node2.deleteRecoveryRecord();
    cluster.waitUntil(() -> !node1.getGroup().isLeader());
    cluster.network.healLinks();

    node2.start();

    cluster.assertNoLeaderIsElected();
    node3.start();
    cluster.waitUntilConverged();
  }

  @Test
  void grantConsent_witnessIsLost_resumesWithTheOtherMember() {
    cluster.startNodes(3);
    node3.kill();
    cluster.commitValues(10);
    node2.shutDown();
    node1.kill();
    node2.start();
    node3.start();

    cluster.waitUntil(() -> node2.getGroup().grantConsent(RecoveryConsent.RESUME));

    cluster.commitValues(1);
    node1.start();
    cluster.waitUntilConverged();
  }
}
