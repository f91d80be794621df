package org.offpay.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.cluster.monitoring.MonitoringAccess;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.transport.Transport;

class OutdatedOperatorFilesTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));

  @Test
  void revocations_outdatedIndexAndClusterConfig_stayInForce() throws IOException {
    ClusterDirectory directory = test.getCluster().getDirectory();
    runCommand("tls issue mallory --role=operator").requireSuccess();
    Path indexFile = directory.getOfflineDirectory().resolve("tls-certificates.json");
    byte[] outdatedIndex = Files.readAllBytes(indexFile);
    byte[] outdatedConfig = Files.readAllBytes(directory.configFile());

    try (PortAllocator ports = new PortAllocator()) {
      String addition = "topology add-node " + ports.allocatePorts(ClusterLayout.NODE_PORT_COUNT);
      assertThat(runCommand(addition).requireSuccess())
          .contains("node-1", directory.describeOfflineChange());
      Files.write(indexFile, outdatedIndex);
      runCommand("topology remove node-1").requireSuccess();
      assertThat(test.getCluster().getAdmin().fetchTopology().isHolderRevoked("node-1")).isTrue();
      assertThat(runCommand(addition).requireSuccess()).contains("node-2");
      runCommand("tls revoke mallory").requireSuccess();

      Files.write(directory.configFile(), outdatedConfig);
      assertThat(runCommand("tls renew").requireSuccess())
          .contains("node-2")
          .doesNotContain("mallory");
      assertThat(runCommand("tls revoke-superseded").requireFailure()).contains("node-2");
    }

    assertThat(runCommand("tls renew mallory").requireFailure()).contains("revoked permanently");
    assertThat(test.getCluster().getAdmin().fetchTopology().isHolderRevoked("mallory")).isTrue();
    assertThat(runCommand("tls list").requireSuccess())
        .containsPattern("mallory .* revoked")
        .doesNotContainPattern("mallory .* current");
  }

  @Test
  void revoke_memberWithACertificateThatTheIndexLacks_refusesItUntilARenewal() throws IOException {
    Path indexFile =
        test.getCluster().getDirectory().getOfflineDirectory().resolve("tls-certificates.json");
    byte[] outdatedIndex = Files.readAllBytes(indexFile);
    for (int generation = 0; generation < 2; generation++) {
      runCommand("tls renew gateway-0").requireSuccess();
      assertThat(callNodeAsGateway()).succeedsWithin(TestCluster.TIMEOUT);
      Files.write(indexFile, outdatedIndex);

      runCommand("tls revoke gateway-0").requireSuccess();

      TestCluster.waitUntilAsserted(
          () -> assertThat(callNodeAsGateway()).isCompletedExceptionally());
    }
  }

  @Test
  void renew_outdatedClusterConfigWhileShard0IsDown_keepsTheGeneration() throws IOException {
    ClusterDirectory directory = test.getCluster().getDirectory();
    byte[] outdatedConfig = Files.readAllBytes(directory.configFile());
    runCommand("tls revoke gateway-0").requireSuccess();
    runCommand("tls renew gateway-0").requireSuccess();
    test.getCluster().killServer(ServerId.ofNode(0));
    Files.write(directory.configFile(), outdatedConfig);

    runCommand("tls renew gateway-0").requireSuccess();

    TlsCredentials renewed =
        TlsCredentials.load(directory.getServerDirectory(ServerId.ofGateway(0)));
    assertThat(TlsCredentials.getGeneration(renewed.getCertificate().getSerialNumber())).isOne();
  }

  /** Returns the completed result of a call with the credentials in gateway 0's directory. */
  private CompletableFuture<?> callNodeAsGateway() {
    ClusterDirectory directory = test.getCluster().getDirectory();
    try (Transport transport =
            new Transport(
                TlsCredentials.load(directory.getServerDirectory(ServerId.ofGateway(0))), 1);
        ShardClient client = new ShardClient(transport, directory.readTopology(), Map.of())) {
      CompletableFuture<?> call = client.getNodeStatus(0);
      call.handle((status, error) -> status).join();
      return call;
    }
  }

  @Test
  void rotateKeys_gatewayRefusesTheToken_succeedsOnceItIsRevoked() throws IOException {
    MonitoringAccess.of("other-metrics", "other-probe")
        .write(test.getCluster().getDirectory().getServerDirectory(ServerId.ofGateway(0)));
    TestCluster.waitUntilAsserted(
        () -> assertThat(runCommand("status").output()).contains("refuses the metrics token"));
    assertThat(runCommand("keys rotate signing").requireFailure())
        .contains("topology remove gateway-0 --discard-spool", "refuses the metrics token");

    runCommand("tls revoke gateway-0").requireSuccess();

    runCommand("keys rotate signing").requireSuccess();
    assertThat(runCommand("keys revoke signing 1").requireSuccess())
        .containsPattern("signing +3 +active");
  }

  private CommandResult runCommand(String command) {
    return CommandResult.runInProcess(
        Stream.concat(
                Stream.of(command.split(" ", -1)),
                Stream.of("--cluster=" + test.getCluster().getDirectory().configFile()))
            .toArray(String[]::new));
  }
}
