package org.offpay.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.feed.FeedCursor;
import org.offpay.ledger.api.query.ListFeedConsumers;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

class OperatorCommandsTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 1));
  @AutoClose private final PortAllocator ports = new PortAllocator();

  @Test
  void overrideRecovery_oneMemberLostAndOneWiped_resumesFromTheSurvivor() throws IOException {
    LocalCluster cluster = test.getCluster();
    SamplePayer payer = test.createPayer(1);
    SampleWallet payee = test.createWallet(1);
    SamplePayment payment = payer.createPayment(0, payee, 100);
    Verdict receipt = test.settlePayment(payment);
    // The recovery record of node 1 survives, and shows that node 2 holds all that it had.
    cluster.wipeDisk(ServerId.ofNode(1));
    cluster.waitUntilCaughtUp(ServerId.ofNode(2));
    cluster.killServer(ServerId.ofNode(0));
    cluster.startServer(ServerId.ofNode(1));
    waitUntilAsserted(
        () ->
            assertThat(cluster.getAdmin().readStatus().shards())
                .allSatisfy(
                    shard ->
                        assertThat(shard.replicas().get(1).awaitedNodeIds()).containsExactly(0)));

    CommandResult status = test.tryCommand("status");
    status.requireFailure();
    assertThat(status.output()).contains("node-0: no response", "shard 1: no leader");
    assertThat(test.tryCommand("status", "--wait=1", "--json").output())
        .contains("\"healthy\" : false", "shard 1: no leader");
    assertThat(test.tryCommand("override-recovery", "node-1").requireFailure())
        .contains("waits for [node-0]", "--accept-data-loss");
    test.runCommand("override-recovery", "node-1", "--accept-data-loss");

    assertThat(test.uploadPayment(payer.resealPayment(payment))).isEqualTo(receipt);
    test.settlePayment(payer.createPayment(1, payee, 20));
    test.assertTransferred(payer, payee, 120);
  }

  @Test
  void topology_nodeAddedThenRunningNodeRemoved_movesReplicasWithTheirData() throws IOException {
    LocalCluster cluster = test.getCluster();
    SamplePayer payer = test.createPayer(1);
    SampleWallet payee = test.createWallet(2);
    test.settlePayment(payer.createPayment(0, payee, 100));
    assertThat(test.tryCommand("topology", "remove", "node-1").requireFailure())
        .contains("add a node first");
    assertThat(test.tryCommand("topology", "remove", "gateway-0").requireFailure())
        .contains("only gateway");
    test.runCommand(
        "topology", "add-node", ports.allocatePorts(ClusterLayout.NODE_PORT_COUNT).toString());
    assertThat(test.tryCommand("topology", "rebalance").requireFailure())
        .contains("node-3 is unreachable");
    cluster.getServers().startAll();

    test.runCommand("topology", "rebalance");
    assertThat(cluster.getAdmin().fetchTopology().getShardsOn(3)).hasSize(2);
    test.runCommand("topology", "remove", "node-1");
    cluster.wipeDisk(ServerId.ofNode(1));

    assertThat(cluster.getAdmin().fetchTopology().getShardsOn(3)).hasSize(3);
    test.assertLedgerConsistent();
    test.assertTransferred(payer, payee, 100);
    assertThat(
            new JsonMapper()
                .readTree(test.runCommand("status", "--json"))
                .get("healthy")
                .asBoolean())
        .isTrue();
  }

  @Test
  void removeGateway_spoolCannotBeRead_needsTheDiscardOption() throws IOException {
    test.runCommand(
        "topology",
        "add-gateway",
        ports.allocatePorts(ClusterLayout.GATEWAY_PORT_COUNT).toString());

    assertThat(test.tryCommand("topology", "remove", "gateway-1").requireFailure())
        .contains("cannot check the spool of gateway-1");
    assertThat(test.getCluster().getAdmin().fetchTopology().gateways()).hasSize(2);
    test.runCommand("topology", "remove", "gateway-1", "--discard-spool");
    assertThat(test.getCluster().getAdmin().fetchTopology().gateways()).hasSize(1);
  }

  @Test
  void addShards_feedHasConsumer_registersItOnTheNewShard() throws IOException {
    test.runCommand("bank", "feed", "commit", "core");

    test.runCommand("topology", "add-shards", "--total=4");

    LedgerClient ledger = test.getCluster().getAdmin().getLedger();
    ledger.getTopologyWatcher().refresh().join();
    assertThat(
            ledger
                .callShard(3, new ListFeedConsumers(), TestCluster.TIMEOUT.toMillis())
                .join()
                .cursors())
        .containsExactly(new FeedCursor("core", 0));
  }

  @Test
  void addShards_depositWasRefusedForAFutureId_neverAssignsThatId() throws IOException {
    LedgerClient ledger = test.getCluster().getAdmin().getLedger();
    String reference =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "late-" + index)
            .filter(text -> RegisterWallet.selectShard(text, 4) == 3)
            .findFirst()
            .orElseThrow();
    long hash =
        ByteBuffer.wrap(Sha256.computeDigest(reference.getBytes(UTF_8))).getLong(Long.BYTES);
    WalletId refusedId =
        WalletId.of(
            3,
            (long) ledger.getDirectoryShard(reference) << RegisterWallet.HASH_BITS
                | (hash & ((1L << RegisterWallet.HASH_BITS) - 1)));
    ApiCall<?> deposit = BankCalls.depositFunds(TransactionRequest.of(refusedId, 5, "early"));
    ApiClient bankApi = test.getBank().getBankApi();
    assertThatThrownBy(() -> bankApi.execute(deposit)).hasMessageContaining(refusedId.toString());

    test.runCommand("topology", "add-shards", "--total=4");
    ledger.getTopologyWatcher().refresh().join();

    assertThat(ledger.registerWallet(reference, "", null).join().wallet().value())
        .isEqualTo(refusedId.value() + 1);
    assertThatThrownBy(() -> bankApi.execute(deposit)).hasMessageContaining(refusedId.toString());
  }

  @Test
  void tlsRevoke_auditor_isRefusedByNodesAndGateways(@TempDir Path auditorHome) throws IOException {
    test.createAuditorDirectory("alice", auditorHome);
    String auditorOption = "--cluster=" + auditorHome;
    CommandResult.runOffpay("status", "--wait=60", auditorOption).requireSuccess();
    CommandResult.runOffpay("audit", auditorOption).requireSuccess();

    test.runCommand("tls", "revoke", "alice");

    waitUntilAsserted(
        () ->
            assertThat(CommandResult.runOffpay("status", auditorOption).output())
                .contains(
                    "no report from node-0", "no report from node-1", "no report from node-2"));
    waitUntilAsserted(
        () ->
            assertThat(CommandResult.runOffpay("audit", auditorOption).requireFailure())
                .contains("revoked"));
    Files.delete(auditorHome.resolve("monitoring-tokens/metrics"));
    assertThat(CommandResult.runOffpay("status", auditorOption).output())
        .contains("has no metrics token");
    assertThat(test.runCommand("tls", "list")).containsPattern("alice +auditor .* revoked");
    assertThat(test.tryCommand("tls", "revoke", "operator").requireFailure())
        .contains("tls renew operator");
    test.runCommand("audit");
  }
}
