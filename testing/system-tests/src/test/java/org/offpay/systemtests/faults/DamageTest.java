package org.offpay.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ServerId;
import org.offpay.io.FileIo;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.upload.UploadResult.Undecided;
import org.offpay.storage.SnapshotVerifier;
import org.offpay.systemtests.support.CheckedLoad;
import org.offpay.systemtests.support.FlippedBit;
import org.offpay.systemtests.support.TestCluster;

/** Flips a seeded bit in every kind of stored file under load, and lets the servers repair them. */
class DamageTest {
  private static final long SEED = Long.getLong("offpay.damage.seed", 1);
  private static final int NODE_COUNT = 3;
  private static final int LOAD_SECONDS = 100;
  private static final int SPOOLED_PACKET_COUNT = 50;
  private static final ServerId GATEWAY = ServerId.ofGateway(0);
  private static final String SNAPSHOT = "raft/current/snapshots/0*/";

  /** Each round damages three of them, on different shards. */
  private static final List<String> REPLICA_FILES =
      List.of(
          "raft/current/vote",
          "raft/current/log/*.log",
          SNAPSHOT + "manifest",
          SNAPSHOT + "files/store.manifest",
          SNAPSHOT + "files/archive-bodies/0000000000000000000.segment",
          SNAPSHOT + "files/archive-extensions/*.segment",
          SNAPSHOT + "files/database/*.sst",
          SNAPSHOT + "files/database/MANIFEST-*",
          SNAPSHOT + "files/archive-bodies/*.segment",
          SNAPSHOT + "files/database/CURRENT",
          "store/archive-bodies/*.segment",
          "store/database/*.sst");

  @RegisterExtension
  final TestCluster test = new TestCluster(new LocalClusterOptions(NODE_COUNT, 1));

  private final Random random = new Random(SEED);

  @Test
  void cluster_everyKindOfFileDamagedUnderLoad_repairsItselfAndAnswersCorrectly() throws Exception {
    // Servers cache a document once it has changed.
    test.runCommand("keys", "rotate", "signing");
    test.runCommand("tls", "issue", "former", "--role=auditor");
    test.runCommand("tls", "revoke", "former");

    CheckedLoad.runWithLoad(test.getCluster(), LOAD_SECONDS, this::damageEveryKindOfFile);
    damageSpool();

    test.assertLedgerConsistent();
    test.runCommand("audit", "--full");
    assertNoSnapshotIsDamaged();
  }

  private void damageEveryKindOfFile() throws IOException {
    List<FlippedBit> flippedBits = new ArrayList<>();
    flippedBits.add(flipBit(GATEWAY, "topology.cache.json"));
    flippedBits.add(flipBit(GATEWAY, "key-ring.cache.json"));
    flippedBits.add(flipBit(selectNode(), "topology.cache.json"));
    flippedBits.add(flipBit(selectNode(), "identity.json"));
    // The repair of every log also gives every replica a snapshot.
    for (int replica = 0; replica < NODE_COUNT * NODE_COUNT; replica++) {
      String glob = "shard-" + replica % NODE_COUNT + "/raft/current/log/*.log";
      flippedBits.add(flipBit(ServerId.ofNode(replica / NODE_COUNT), glob));
    }
    waitUntilRepaired(flippedBits);

    List<String> globs = new ArrayList<>(REPLICA_FILES);
    Collections.shuffle(globs, random);
    for (int index = 0; index < globs.size(); index++) {
      flippedBits.add(
          flipBit(selectNode(), "shard-" + index % NODE_COUNT + "/" + globs.get(index)));
      if (flippedBits.size() == NODE_COUNT) {
        waitUntilRepaired(flippedBits);
      }
      if (index + 1 == globs.size() / 2) {
        replaceDiskWhileLeaderIsDamaged();
      }
    }

    // The repair of the second file saves a snapshot, which must refuse to copy the first.
    ServerId node = selectNode();
    flippedBits.add(flipBit(node, "shard-1/store/database/MANIFEST-*"));
    flippedBits.add(flipBit(node, "shard-1/" + SNAPSHOT + "files/store.manifest"));
    waitUntilRepaired(flippedBits);
  }

  private void replaceDiskWhileLeaderIsDamaged() throws IOException {
    List<ServerId> replicas = test.waitForReplicas(0);
    test.getCluster().wipeDisk(replicas.get(1));
    test.getCluster().startServer(replicas.get(1));
    flipBit(replicas.get(0), "shard-0/" + SNAPSHOT + "files/database/*.sst").waitUntilRepaired();
    test.getCluster().getAdmin().waitUntilHealthy(TestCluster.TIMEOUT);
  }

  /** Needs a shard without a leader, so it follows the load. A node has the second copy. */
  private void damageSpool() throws IOException {
    SamplePayer payer = test.createPayer(1);
    SampleWallet payee = test.createWallet(1);
    List<byte[]> packets =
        IntStream.range(0, SPOOLED_PACKET_COUNT)
            .mapToObj(index -> payer.createPayment(index, payee, 1).packet())
            .toList();
    for (ServerId node : test.waitForReplicas(1).subList(0, 2)) {
      test.getCluster().killServer(node);
    }
    assertThat(test.getBank().uploadPackets(0, packets)).containsOnly(Undecided.PENDING);
    test.getCluster().killServer(GATEWAY);
    List<FlippedBit> flippedBits = new ArrayList<>(List.of(flipBit(GATEWAY, "**.spool")));

    test.getCluster().getServers().startAll();

    waitUntilRepaired(flippedBits);
    assertThat(test.getBank().readBalance(payee).balance())
        .isGreaterThanOrEqualTo(SPOOLED_PACKET_COUNT - 1);
    Awaitility.await("the damaged record's copy")
        .pollInSameThread()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() -> test.assertTransferred(payer, payee, SPOOLED_PACKET_COUNT));
    assertThat(test.getBank().uploadUntilDecided(0, packets)).allMatch(Verdict::isReceipt);
  }

  private void assertNoSnapshotIsDamaged() throws IOException {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      ServerId node = ServerId.ofNode(nodeId);
      test.getCluster().killServer(node);
      for (int shard = 0; shard < NODE_COUNT; shard++) {
        Path raft = test.getCluster().getDataDirectory(node).resolve("shard-" + shard + "/raft");
        assertThat(raft.resolve("corrupt")).as("discarded log and vote").doesNotExist();
        List<Path> snapshots =
            FileIo.listDirectory(raft.resolve("current/snapshots")).stream()
                .filter(path -> path.getFileName().toString().startsWith("0"))
                .toList();
        SnapshotVerifier.verifySnapshot(Collections.max(snapshots).resolve("files"));
      }
    }
  }

  private ServerId selectNode() {
    return ServerId.ofNode(random.nextInt(NODE_COUNT));
  }

  /** Retries, because the server may not have written the file yet, or may be replacing it. */
  private FlippedBit flipBit(ServerId server, String glob) {
    Path directory = test.getCluster().getDataDirectory(server);
    long seed = random.nextLong();
    AtomicReference<FlippedBit> flippedBit = new AtomicReference<>();
    waitUntilAsserted(() -> flippedBit.set(new FlippedBit(directory, glob, new Random(seed))));
    return flippedBit.get();
  }

  private void waitUntilRepaired(List<FlippedBit> flippedBits) throws IOException {
    while (!flippedBits.isEmpty()) {
      flippedBits.remove(0).waitUntilRepaired();
    }
    test.getCluster().getAdmin().waitUntilHealthy(TestCluster.TIMEOUT);
  }
}
