package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.tls.Identity;

/** The races of an election on slow disks are rare, so many groups elect at once. */
class SlowElectionTest {
  private static final int GROUP_COUNT = Integer.getInteger("offpay.consensus.groupCount", 16);

  @TempDir Path directory;

  @Test
  void groups_leaderCrashesDuringSlowSyncs_needOneElectionEach() throws Exception {
    List<Callable<Long>> runs =
        IntStream.range(0, GROUP_COUNT)
            .<Callable<Long>>mapToObj(seed -> () -> countElections(seed))
            .toList();
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<Long> electionCounts = new ArrayList<>();
      for (Future<Long> run : executor.invokeAll(runs)) {
        electionCounts.add(run.get());
      }
      assertThat(electionCounts).containsOnly(1L);
    } finally {
      executor.shutdown();
    }
  }

  private long countElections(int seed) throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    try (TestReplicaGroup cluster =
        new TestReplicaGroup(Files.createDirectory(directory.resolve("group-" + seed)))) {
      cluster.startNodes(3);
      cluster
          .listStartedNodes()
          .forEach(node -> node.syncDelayMillis = 2_000L + random.nextInt(20));
      TestNode leader = cluster.getNode(1);
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        cluster.writeValue(leader);
        Thread.sleep(random.nextInt(1_500));
      }
      long term = leader.getStatus().term();
      cluster.network.detachHost(1);
      if (random.nextBoolean()) {
        for (int nodeId = 2; nodeId <= 3; nodeId++) {
          cluster.network.refuseConnections(nodeId, 1);
          cluster.getNode(nodeId).process.host().handleDisconnect(Identity.ofNode(1));
        }
      }
      cluster.waitUntil(() -> cluster.findLeader().filter(node -> node != leader).isPresent());
      return cluster.findLeader().orElseThrow().getStatus().term() - term;
    }
  }
}
