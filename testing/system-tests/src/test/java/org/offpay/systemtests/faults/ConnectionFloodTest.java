package org.offpay.systemtests.faults;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.MonitoringClient;
import org.offpay.admin.ServerId;
import org.offpay.client.ClientTls;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.FileNames;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.process.Distribution;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.TestCluster;

class ConnectionFloodTest {
  private static final ServerId GATEWAY = ServerId.ofGateway(0);
  private static final int DESCRIPTOR_LIMIT = 400;

  /** The start of a TLS record, which the gateway waits to see completed. */
  private static final byte[] PARTIAL_CLIENT_HELLO = {0x16, 0x03, 0x01};

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));

  private final List<Socket> sockets = new ArrayList<>();

  @Test
  void gateway_moreIdleConnectionsThanDescriptors_servesEveryPort() throws Exception {
    SamplePayer payer = test.createPayer(0);
    SampleWallet payee = test.createWallet(0);
    ClusterDirectory directory = test.getCluster().getDirectory();
    test.getCluster().killServer(GATEWAY);
    Process gateway = startWithDescriptorLimit(directory.getServerDirectory(GATEWAY));
    try {
      test.getCluster().getServers().waitUntilReady(GATEWAY);
      Address address = directory.readTopology().gateways().get(0).publicAddress();
      byte[] authorities =
          Files.readAllBytes(directory.getOperatorDirectory().resolve(FileNames.TLS_AUTHORITIES));

      abandonConnections(
          address,
          ClientTls.trustAuthorities(authorities).context().getSocketFactory(),
          "GET /v1/keys HTTP/1.1\r\nHost: gateway\r\n\r\n".getBytes(US_ASCII));
      test.reconnectBank();
      test.settlePayment(payer.createPayment(0, payee, 1));
      abandonConnections(address, SocketFactory.getDefault(), PARTIAL_CLIENT_HELLO);
      test.reconnectBank();
      test.settlePayment(payer.createPayment(1, payee, 1));

      test.assertTransferred(payer, payee, 2);
      test.assertLedgerConsistent();
      String metrics =
          new MonitoringClient(directory)
              .fetchMetrics(GATEWAY.getMonitoringAddress(directory.readTopology()))
              .join()
              .orElseThrow();
      assertThat(MonitoringClient.sumSeries(metrics, "offpay_gateway_connections_dropped_total"))
          .isGreaterThan(DESCRIPTOR_LIMIT);
    } finally {
      gateway.destroy();
      gateway.waitFor();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static Process startWithDescriptorLimit(Path directory) throws IOException {
    ProcessBuilder builder =
        Distribution.createProcessBuilder(List.of("gateway", "--directory", directory.toString()));
    builder
        .command()
        .addAll(
            0, List.of("bash", "-c", "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"", "bash"));
    builder
        .environment()
        .put(
            "OFFPAY_JAVA_OPTS", "-Doffpay.warmUp.maxSeconds=0 -XX:ActiveProcessorCount=2 -Xmx384m");
    return builder
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("limited.log").toFile())
        .start();
  }

  private void abandonConnections(Address address, SocketFactory factory, byte[] lastBytes)
      throws IOException {
    for (int index = 0; index < DESCRIPTOR_LIMIT; index++) {
      Socket socket = factory.createSocket(address.host(), address.port());
      sockets.add(socket);
      socket.getOutputStream().write(lastBytes);
    }
  }
}
