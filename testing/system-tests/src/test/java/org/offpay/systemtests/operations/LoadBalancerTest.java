package org.offpay.systemtests.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.MonitoringTokens;
import org.offpay.api.wallet.GatewayList;
import org.offpay.client.ApiClient;
import org.offpay.client.PublicCalls;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.NetworkPartition;
import org.offpay.systemtests.support.TestCluster;

/** What load balancers and phones learn from gateways. */
class LoadBalancerTest {
  private static final ServerId SECOND = ServerId.ofGateway(1);
  private static final String ORIGIN = "Origin: https://b.test\r\n";
  private static final byte[] PROXY_V1 =
      "PROXY TCP4 192.0.2.1 192.0.2.2 5000 443\r\n".getBytes(US_ASCII);
  private static final byte[] PROXY_V2 =
      HexFormat.of().parseHex("0d0a0d0a000d0a515549540a2111000cc0000201c0000202138801bb");

  @RegisterExtension
  final TestCluster test = new TestCluster(new LocalClusterOptions(1, 2).withPartitionSupport());

  @Test
  void readinessAndAdvice_gatewayIsIsolatedPausedAndStopped_followEachState() throws Exception {
    LocalCluster cluster = test.getCluster();
    NetworkPartition partition = cluster.getNetwork().isolateServer(SECOND);
    waitUntilAsserted(() -> assertThat(getReadyStatus(1)).isEqualTo(503));
    waitUntilAsserted(() -> assertThat(listAvoidedIds(0)).containsExactly(1));
    assertThat(getReadyStatus(0)).isEqualTo(200);
    // The benchmark ends a gateway's fault here, so that its isolation excuses no late payment.
    cluster.getServers().waitUntilServing(SECOND);

    // No gateway is better now, and each must still get packets.
    NetworkPartition outage = cluster.getNetwork().isolateServer(ServerId.ofGateway(0));
    waitUntilAsserted(
        () -> assertThat(List.of(getReadyStatus(0), getReadyStatus(1))).containsOnly(200));
    outage.heal();
    partition.heal();
    waitUntilAsserted(
        () -> assertThat(test.sumMetric(SECOND, "offpay_gateway_unreachable_shards")).isZero());
    waitUntilAsserted(() -> assertThat(listAvoidedIds(0)).isEmpty());

    cluster.pauseServer(SECOND);
    waitUntilAsserted(() -> assertThat(listAvoidedIds(0)).containsExactly(1));
    cluster.resumeServer(SECOND);
    waitUntilAsserted(() -> assertThat(listAvoidedIds(0)).isEmpty());

    cluster.getServers().getProcess(SECOND).findRunningProcess().orElseThrow().destroy();
    waitUntilAsserted(() -> assertThat(getReadyStatus(1)).isEqualTo(503));
    // HAProxy's default checks take up to 6 s.
    Thread.sleep(6_000);
    assertThat(listAvoidedIds(1)).containsExactly(1);
    cluster.getServers().getProcess(SECOND).stop();
  }

  @Test
  void setUrl_bothApis_isInCertificatesLinksAndTheListAndProxyHeadersAreAccepted()
      throws Exception {
    Topology.Gateway gateway = test.getCluster().getDirectory().readTopology().getGateway(0);
    assertThatThrownBy(
            () ->
                sendRequest(gateway.bankAddress(), "bank.test", new byte[0], "GET /v1/bank/policy"))
        .isInstanceOf(SSLHandshakeException.class);
    assertThat(test.tryCommand("topology", "set-url", "public", "http://pay.test").requireFailure())
        .contains("must be https://HOST");

    test.runCommand("topology", "set-url", "public", "https://Pay.test/offpay/");
    test.runCommand("topology", "set-url", "bank", "bank.test:8444");
    test.runCommand("tls", "renew", "gateway-0");

    for (byte[] header : List.of(new byte[0], PROXY_V1, PROXY_V2)) {
      waitUntilAsserted(
          () ->
              assertThat(
                      sendRequest(
                          gateway.bankAddress(), "bank.test", header, "GET /v1/bank/policy"))
                  .startsWith("HTTP/1.1 200")
                  .doesNotContainIgnoringCase("access-control"));
      waitUntilAsserted(
          () ->
              assertThat(
                      sendRequest(
                          gateway.publicAddress(), "pay.test", header, "GET /v1/gateways", ORIGIN))
                  .contains("https://pay.test/offpay")
                  .containsIgnoringCase("access-control-allow-origin: *"));
    }
    assertThat(
            sendRequest(
                gateway.bankAddress(), "bank.test", new byte[0], "OPTIONS /v1/bank/policy", ORIGIN))
        .startsWith("HTTP/1.1 405")
        .doesNotContainIgnoringCase("access-control");
    assertThat(sendRequest(gateway.publicAddress(), "pay.test", new byte[0], "HEAD /wallet/"))
        .contains("connect-src 'self' https://pay.test;");
    assertThat(
            sendRequest(
                gateway.bankAddress(), "bank.test", new byte[0], "POST /v1/bank/deposits", ORIGIN))
        .startsWith("HTTP/1.1 403")
        .contains("Origin header")
        .doesNotContainIgnoringCase("access-control");
    assertThat(test.runCommand("bank", "register", "buyer"))
        .contains("https://pay.test/offpay/wallet/#code=");
  }

  /** Connects as a TCP load balancer named {@code hostName} does, and returns the response. */
  private String sendRequest(
      Address address, String hostName, byte[] proxyHeader, String request, String... headers)
      throws IOException {
    try (Socket plain = new Socket(address.host(), address.port())) {
      plain.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      plain.getOutputStream().write(proxyHeader);
      SSLSocket socket =
          (SSLSocket)
              loadClients()
                  .bankTls()
                  .context()
                  .getSocketFactory()
                  .createSocket(plain, hostName, address.port(), true);
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      socket.setSSLParameters(parameters);
      String head =
          " HTTP/1.1\r\nHost: a\r\n" + String.join("", headers) + "Connection: close\r\n\r\n";
      socket.getOutputStream().write((request + head).getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  private int getReadyStatus(int gatewayId) throws IOException {
    LocalCluster cluster = test.getCluster();
    String token =
        Files.readString(
                new MonitoringTokens(cluster.getDirectory()).getDirectory().resolve("probe"))
            .strip();
    Address address =
        cluster.getDirectory().readTopology().getGateway(gatewayId).getMonitoringAddress();
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create("http://" + address + "/ready?access_token=" + token)
                .toURL()
                .openConnection();
    try {
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }

  private List<Integer> listAvoidedIds(int gatewayId) throws IOException {
    try (ApiClient client = loadClients().selectGateway(gatewayId).createPublicClient()) {
      return client.execute(PublicCalls.listGateways()).gateways().stream()
          .filter(GatewayList.Entry::avoided)
          .map(GatewayList.Entry::id)
          .toList();
    }
  }

  private GatewayClients loadClients() throws IOException {
    return GatewayClients.load(test.getCluster().getDirectory().configFile());
  }
}
