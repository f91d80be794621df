package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.offpay.io.FileIo;

/**
 * Gives each test its own cluster. The tests mostly wait for timeouts, so they run concurrently.
 */
@Execution(ExecutionMode.CONCURRENT)
abstract class ClusterTestBase {
  TestReplicaGroup cluster;
  TestNode node1;
  TestNode node2;
  TestNode node3;

  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    cluster = new TestReplicaGroup(directory);
    node1 = cluster.getNode(1);
    node2 = cluster.getNode(2);
    node3 = cluster.getNode(3);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  static void assertRefused(
      CompletableFuture<?> result, ReplicaUnavailableException.Reason reason) {
    assertThat(result)
        .failsWithin(TestReplicaGroup.TIMEOUT)
        .withThrowableThat()
        .havingCause()
        .isInstanceOfSatisfying(
            ReplicaUnavailableException.class,
            error -> assertThat(error.getReason()).isEqualTo(reason));
  }

  /** Damages a snapshot file of which the node has no other copy. */
  static void damageLinkedFile(TestNode node) throws IOException {
    Path file = node.listFiles("snapshots").get(0);
    node.process.stateMachine().linkedFile =
        Files.createLink(node.directory.resolve("linked"), file);
    flipByte(file, 0);
  }

  static void flipByte(Path file, long offset) throws IOException {
    try (FileChannel channel = FileIo.openOrCreate(file)) {
      ByteBuffer value = FileIo.readFully(channel, offset, 1);
      FileIo.writeFully(channel, offset, value.put(0, (byte) ~value.get(0)));
    }
  }
}
