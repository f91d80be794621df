package org.offpay.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.offpay.node.TestNodes.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.Topology;
import org.offpay.io.DurableFiles;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.FlushOutbox;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.ReportBacklog;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.AdvanceExpiry;
import org.offpay.ledger.api.command.ControlExpiry;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledger.api.query.ReadExpiry;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledgerclient.admin.BackupListing;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.node.warmup.SyntheticPayer;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;

/**
 * Runs two shards on three nodes; a fourth is spare. The payer is on shard 0, the payee on shard 1.
 */
@Timeout(300)
class NodeServerTest {
  @TempDir Path directory;
  private TestNodes nodes;
  private SyntheticPayer payer;
  private WalletId payee;

  @BeforeEach
  void startCluster() throws IOException {
    nodes = new TestNodes(directory.resolve("cluster"), 4, 2);
    nodes.launchNodes(0, 1, 2);
    nodes.foundShard(0);
    nodes.foundShard(1);
    nodes.waitUntilReady(0, 1, 2);
    payer = nodes.createPayer(0, Limits.MAX_DURATION_MILLIS);
    payee = nodes.registerWallet(1);
  }

  @AfterEach
  void stopCluster() throws IOException {
    nodes.close();
  }

  @Test
  void decidePayments_copiesBeforeAndAfterRestartOfAllNodes_settleOnce() {
    List<long[]> copies =
        Futures.collectResults(
                Stream.generate(() -> nodes.submitPayments(payer, payee, 0, 100))
                    .limit(40)
                    .toList())
            .join();
    nodes.stopNodes(0, 1, 2);
    nodes.startNodes(0, 1, 2);

    assertThat(copies).containsOnly(settlePayments(0, 100));
    waitUntil(() -> readHomeBalance(payee) == 100);
    assertThat(nodes.callShard(0, new ReadWallet(payer.wallet())).escrow())
        .isEqualTo(SyntheticPayer.CEILING - 100);
    assertThat(nodes.gateway.getSnapshots().takeSnapshot().join().totals().isBalanced()).isTrue();
    waitUntil(
        () ->
            nodes
                .fetchMonitoringPage(2, "/metrics")
                .contains("offpay_shard_payments_total{shard=\"0\"} 100.0"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decidePayments_allReplicasOfThisRelease_packsTheLog(boolean isMemberDown) {
    // A follower that has applied a payment has also reported its format.
    settlePayments(0, 1);
    waitUntil(
        () ->
            Stream.of(0, 1, 2)
                .allMatch(
                    node ->
                        nodes.getStatus(node).findReplica(0).orElseThrow().paymentCount() == 1));
    settlePayments(1, 2);
    if (isMemberDown) {
      // The next leader never learns the format of node 0.
      nodes.stopNodes(0, 1, 2);
      nodes.startNodes(1, 2);
    }

    settlePayments(2, 4_000);

    long longestLogBytes =
        Stream.of(0, 1, 2)
            .map(
                node ->
                    DiskUsage.sumFileSizes(nodes.getDataDirectory(node), "shard-0/raft/*/log/**"))
            .reduce(0L, Math::max);
    assertThat(longestLogBytes / 4_000).isBetween(100L, 150L);
  }

  @Test
  void start_dataDirectoryInUseOrOfAnotherNode_isRefused() {
    assertThatThrownBy(() -> NodeServer.start(nodes.getDirectory(3), nodes.getDataDirectory(2)))
        .hasMessageContaining("in use by another node process");
    nodes.stopNodes(2);
    assertThatThrownBy(() -> NodeServer.start(nodes.getDirectory(3), nodes.getDataDirectory(2)))
        .hasMessageContainingAll("belongs to node 2", "this is node 3");
  }

  @Test
  void expiry_leaderChangesWithinTheMargin_settlesLatePaymentsAndThenReturnsEscrowOnce() {
    setExpiryMargin(0, 3_600_000);
    SyntheticPayer latePayer = nodes.createPayer(0, 2_000);
    long deadlineMillis = nodes.callShard(0, new ReadShard()).timeMillis() + 2_000;
    nodes.stopNodes(0);

    waitUntil(() -> nodes.callShard(0, new ReadShard()).timeMillis() > deadlineMillis + 7_000);
    assertThat(listOutcomes(nodes.submitPayments(latePayer, payee, 0, 10).join()))
        .containsOnly(Outcome.SETTLED);
    assertThat(readHomeBalance(latePayer.wallet())).isZero();
    for (ShardRequest<?> request :
        List.of(
            new AdvanceExpiry(Long.MAX_VALUE, 0),
            new SetExpiryMargin(9, 0),
            new ControlExpiry(ControlExpiry.Action.ADVANCE))) {
      assertThatThrownBy(nodes.gateway.callShard(0, request)::join)
          .hasMessageContaining("may not send");
    }
    // A gateway of release 0.7.0 gets an answer, but no longer holds expiry.
    assertThat(nodes.gateway.callShard(0, new ReportBacklog(0, 1, 0)).join().timeMillis())
        .isPositive();

    setExpiryMargin(1, 1_000);

    waitUntil(() -> readHomeBalance(latePayer.wallet()) > 0);
    assertThat(listOutcomes(nodes.submitPayments(latePayer, payee, 9, 11).join()))
        .containsExactly(Outcome.SETTLED, Outcome.EXPIRED);
    assertThat(readHomeBalance(latePayer.wallet())).isEqualTo(SyntheticPayer.CEILING - 10);
  }

  private void setExpiryMargin(long policyVersion, long marginMillis) {
    byte[] policy = ("{\"expiry_margin_millis\": " + marginMillis + "}").getBytes(UTF_8);
    nodes.operator.callShard(0, new PutDocument("policy", policyVersion, policy)).join();
    waitUntil(
        () -> nodes.operator.callShard(0, new ReadExpiry()).join().marginMillis() == marginMillis);
  }

  @Test
  void updateTopology_replicaMovedAndShardAdded_nodesFollow() {
    long[] decisions = settlePayments(0, 100);
    nodes.startNodes(3);

    nodes
        .operator
        .getTopologyWatcher()
        .update(
            topology ->
                topology.withShards(
                    List.of(
                        new Topology.Shard(0, List.of(1, 2, 3), 3, Topology.ShardState.ACTIVE),
                        topology.getShard(1),
                        new Topology.Shard(2, List.of(0, 1, 3), 0, Topology.ShardState.JOINING))))
        .join();

    waitUntil(() -> nodes.getStatus(3).leadsShard(0) && nodes.getStatus(0).leadsShard(2));
    waitUntil(() -> Files.notExists(nodes.getDataDirectory(0).resolve("shard-0")));
    assertThat(settlePayments(0, 100)).isEqualTo(decisions);
    assertThat(nodes.fetchMonitoringPage(0, "/metrics"))
        .contains("{shard=\"2\"}")
        .doesNotContain("{shard=\"0\"}");
  }

  @Test
  void updateTopology_replicaThatCannotStartIsReplaced_isDeletedOnlyAfterwards()
      throws IOException {
    nodes.stopNodes(2);
    Path replica = nodes.getDataDirectory(2).resolve("shard-1");
    FileUtils.deleteDirectory(replica.resolve("raft/current").toFile());
    Files.createFile(replica.resolve("raft/current"));
    nodes.launchNodes(2);
    Topology.Shard moved = new Topology.Shard(1, List.of(0, 1, 3), 1, Topology.ShardState.ACTIVE);
    long version =
        nodes
            .operator
            .getTopologyWatcher()
            .update(topology -> topology.withShards(List.of(topology.getShard(0), moved)))
            .join()
            .version();
    waitUntil(() -> nodes.getStatus(2).topologyVersion() == version);
    await().during(Duration.ofSeconds(1)).until(() -> Files.exists(replica));

    nodes.startNodes(3);

    nodes.waitUntilReady(2);
    assertThat(replica).doesNotExist();
  }

  @Test
  void applyEntry_leaderStoreFails_otherReplicaTakesOverAndFailedOneRestarts() throws IOException {
    waitUntil(() -> nodes.getStatus(0).leadsShard(0));
    settlePayments(0, 100);
    FileUtils.deleteDirectory(nodes.getDataDirectory(0).resolve("shard-0/store").toFile());
    nodes.callShard(0, new CutSnapshot(1));

    waitUntil(() -> nodes.fetchMonitoringPage(0, "/ready").contains("shard 0 is FAILED"));
    long[] decisions = settlePayments(0, 200);

    waitUntil(() -> nodes.getStatus(0).leadsShard(0));
    assertThat(settlePayments(0, 200)).isEqualTo(decisions);
    nodes.callShard(0, new FlushOutbox(1));
    assertThat(readHomeBalance(payee)).isEqualTo(200);
  }

  @Test
  void restoreReplica_backupOfAllShards_newClusterHasStateAsOfCut() throws IOException {
    NodeAdminClient admin = new NodeAdminClient(nodes.operator.getShardClient(), 2);
    waitUntil(() -> nodes.getStatus(2).nodeId() == 2);
    IntStream.of(0, 1).forEach(shard -> admin.prepareBackup(shard, 1).join());
    long[] decisions = settlePayments(0, 100);
    IntStream.of(0, 1).forEach(shard -> nodes.callShard(shard, new CutSnapshot(1)));
    settlePayments(100, 200);

    assertThatThrownBy(admin.readBackupFile(0, 1, "../../../identity.json", 0)::join)
        .hasMessageContaining("the backup has no file");
    List<Path> backups = List.of(downloadBackup(admin, 0), downloadBackup(admin, 1));
    nodes.close();

    nodes = new TestNodes(directory.resolve("restored"), 3, 2);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      for (int shard = 0; shard < 2; shard++) {
        NodeServer.restoreReplica(
            nodes.getDirectory(nodeId), nodes.getDataDirectory(nodeId), shard, backups.get(shard));
      }
    }
    nodes.startNodes(0, 1, 2);

    assertThat(settlePayments(0, 100)).isEqualTo(decisions);
    nodes.callShard(0, new FlushOutbox(1));
    assertThat(readHomeBalance(payee)).isEqualTo(100);
  }

  private Path downloadBackup(NodeAdminClient admin, int shard) throws IOException {
    Path backup = directory.resolve("backup-" + shard);
    for (BackupListing.Entry file : admin.listBackupFiles(shard, 1).join().files()) {
      byte[] content = admin.readBackupFile(shard, 1, file.name(), 0).join();
      assertThat(content).hasSize((int) file.sizeBytes());
      DurableFiles.write(backup.resolve(file.name()), content);
    }
    admin.deleteBackup(shard).join();
    return backup;
  }

  private long[] settlePayments(int fromSerial, int toSerial) {
    long[] decisions = nodes.submitPayments(payer, payee, fromSerial, toSerial).join();
    assertThat(listOutcomes(decisions)).containsOnly(Outcome.SETTLED);
    return decisions;
  }

  private long readHomeBalance(WalletId wallet) {
    return nodes.callShard(wallet.shard(), new ReadWallet(wallet)).homeBalance();
  }

  private static List<Outcome> listOutcomes(long[] decisions) {
    return LongStream.of(decisions).mapToObj(Decision::unpack).map(Decision::outcome).toList();
  }
}
