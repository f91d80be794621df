package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ServerId;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.ReportBacklog;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.EnrolKey;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.ListeningPorts;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.transport.NodeLink;
import org.offpay.transport.RpcException;
import org.offpay.transport.Service;
import org.offpay.transport.Transport;

/** Separates the gateways of a running cluster, and checks what nodes accept from a public one. */
class GatewayRolesTest {
  /** Every other request type, including any that is added later, must be refused. */
  private static final String PUBLIC_TYPES =
      """
      EnrolKey FileRestoreClaim IssueAllowance IssueCappedAllowance Refund RefundById OfAllowance
      OfRefund OfRefundById FlushOutbox PutDocument ReportBacklog FindDevice GetDocument
      ListAllowances ListDeniedAllowances ListPayments ListRestoreClaims ReadEntryFormat ReadNames
      ListPendingCredits ReadStatementSources
      ReadPendingCredits ReadShard ReadWallet ScanStatement FileClaim OfRepeatedRefund
      ReadLegacySyncState
      ReadSyncState HoldClaim HoldRefund CheckRevokedKey RecordDecline ListDeclines
      """;

  private static final ServerId PUBLIC_GATEWAY = ServerId.ofGateway(0);
  private static final ServerId BANK_GATEWAY = ServerId.ofGateway(1);

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 2));

  @Test
  void setRole_runningCluster_leavesPublicGatewayOnlyThePublicRequests(@TempDir Path oldDirectory)
      throws IOException {
    LocalCluster cluster = test.getCluster();
    Path publicDirectory = cluster.getDirectory().getServerDirectory(PUBLIC_GATEWAY);
    FileUtils.copyDirectory(
        publicDirectory.toFile(), oldDirectory.toFile(), file -> file.getName().endsWith(".pem"));
    SampleWallet payee = test.createWallet(0);

    assertThat(
            test.tryCommand("topology", "set-role", "public", "gateway-0", "gateway-1")
                .requireFailure())
        .contains("no gateway would serve the bank API");
    test.runCommand("topology", "set-role", "public", "gateway-0");
    test.runCommand("topology", "set-role", "bank", "gateway-1");
    for (ServerId gateway : List.of(PUBLIC_GATEWAY, BANK_GATEWAY)) {
      cluster.killServer(gateway);
      cluster.startServer(gateway);
      cluster.getServers().waitUntilReady(gateway);
      // These clients still have the old topology.
      test.createPayer(0);
    }
    assertThat(test.runCommand("tls", "revoke-superseded")).contains("Revoked 2");

    Topology topology = cluster.getDirectory().readTopology();
    assertThat(readPorts(PUBLIC_GATEWAY))
        .doesNotContain(topology.getGateway(0).bankAddress().port());
    assertThat(readPorts(BANK_GATEWAY))
        .doesNotContain(topology.getGateway(1).publicAddress().port());
    assertThat(test.tryCommand("topology", "remove", "gateway-1").requireFailure())
        .contains("no gateway would serve the bank API");
    try (Transport transport = new Transport(TlsCredentials.load(publicDirectory), 1);
        NodeLink link = transport.createLink(0, topology.getNode(0).address());
        ShardClient client = new ShardClient(transport, topology, Map.of())) {
      waitUntilAsserted(
          () ->
              assertThat(listPermittedTypes(link))
                  .containsExactlyInAnyOrder(PUBLIC_TYPES.split("\\s+")));
      assertPublicTypesAreRestricted(client, payee);
    }
    try (Transport transport = new Transport(TlsCredentials.load(oldDirectory), 1);
        ShardClient client = new ShardClient(transport, topology, Map.of())) {
      Deposit deposit = new Deposit(test.createWallet(0).id(), 1, "old-certificate");
      waitUntilAsserted(
          () ->
              assertThatThrownBy(client.call(0, deposit, 1_000)::join)
                  .hasCauseInstanceOf(ShardUnavailableException.class));
    }

    test.reconnectBank();
    SamplePayer payer = test.createPayer(0);
    test.settlePayment(payer.createPayment(0, payee, 100));
    test.assertTransferred(payer, payee, 100);
    test.runCommand("audit", "--full");
  }

  private static void assertPublicTypesAreRestricted(ShardClient client, SampleWallet wallet) {
    for (CompletableFuture<?> call :
        List.of(
            client.call(0, new PutDocument("policy", 0, new byte[1])),
            client.call(0, new PutDocument("gateway-1-protocol", 0, new byte[1])),
            client.call(0, new ReportBacklog(1, Long.MAX_VALUE, 0)))) {
      assertThatThrownBy(call::join).hasMessageContaining("may not send");
    }
    EnrolKey replacement =
        new EnrolKey(wallet.id(), 0, null, new byte[Limits.PUBLIC_KEY_LENGTH], Long.MAX_VALUE);
    assertThatThrownBy(client.call(0, replacement)::join)
        .hasMessageContaining("the enrolment code has been used");
  }

  /** Sends each type's tag without a body, which fails as malformed if the type is permitted. */
  private static List<String> listPermittedTypes(NodeLink link) {
    List<String> names = new ArrayList<>();
    for (Class<?> type : ShardCodec.listRequestTypes()) {
      byte[] request = {0, 0, 0, (byte) ShardCodec.listRequestTypes().indexOf(type)};
      try {
        link.call(Service.SHARD, request, TestCluster.TIMEOUT.toMillis()).join();
        names.add(type.getSimpleName());
      } catch (CompletionException e) {
        if (RpcException.from(e).getReason() != RpcException.Reason.FORBIDDEN) {
          names.add(type.getSimpleName());
        }
      }
    }
    return names;
  }

  private List<Integer> readPorts(ServerId server) throws IOException {
    return List.copyOf(
        ListeningPorts.readPorts(
            test.getCluster().getServers().getProcess(server).findRunningProcess().orElseThrow()));
  }
}
