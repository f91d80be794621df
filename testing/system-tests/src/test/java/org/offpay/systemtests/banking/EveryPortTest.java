package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.admin.provision.MonitoringTokens;
import org.offpay.admin.provision.PemFiles;
import org.offpay.client.ClientTls;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.monitoring.MonitoringAccess;
import org.offpay.cluster.tls.Role;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.localcluster.process.ServerProcess;
import org.offpay.systemtests.support.ListeningPorts;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.testsupport.TestAuthority;
import org.offpay.transport.NodeLink;
import org.offpay.transport.RpcException;
import org.offpay.transport.Service;
import org.offpay.transport.Transport;

/** Checks the credential of each port. {@link EveryEndpointTest} covers the two HTTPS listeners. */
class EveryPortTest {
  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  /** The table in docs/internals/internal-rpc.md. */
  private static final Map<Service, Set<Role>> PERMITTED_ROLES =
      Map.ofEntries(
          Map.entry(Service.VERDICTS, Set.of(Role.GATEWAY)),
          Map.entry(Service.PACKET_COPIES, Set.of(Role.GATEWAY)),
          Map.entry(Service.SHARD, Set.of(Role.values())),
          Map.entry(Service.PAYMENTS, Set.of(Role.GATEWAY)),
          Map.entry(Service.STATUS, Set.of(Role.values())),
          Map.entry(Service.TOPOLOGY_OFFER, Set.of(Role.NODE)),
          Map.entry(Service.FREE_MEMORY, Set.of(Role.NODE)),
          Map.entry(Service.NODE_LOAD, Set.of(Role.NODE, Role.OPERATOR, Role.AUDITOR)),
          Map.entry(Service.HEALING, Set.of(Role.NODE, Role.OPERATOR, Role.AUDITOR)),
          Map.entry(Service.RAFT, Set.of(Role.NODE)),
          Map.entry(Service.RECOVERY, Set.of(Role.NODE)),
          Map.entry(Service.VERDICT_CACHE, Set.of(Role.GATEWAY)),
          Map.entry(Service.ADMINISTRATION, Set.of(Role.OPERATOR)),
          Map.entry(Service.LEGACY_BALANCES, Set.of(Role.GATEWAY, Role.OPERATOR, Role.AUDITOR)),
          Map.entry(Service.BALANCES, Set.of(Role.GATEWAY, Role.OPERATOR, Role.AUDITOR)),
          Map.entry(Service.TOPOLOGY, Set.of(Role.values())));

  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static ClusterDirectory directory;
  private static Topology topology;

  @BeforeAll
  static void issueAuditorCertificate() throws IOException {
    directory = cluster.test.getCluster().getDirectory();
    topology = directory.readTopology();
    cluster.runOffpay("tls issue auditor --role=auditor").requireSuccess();
  }

  @Test
  void server_running_listensOnlyOnItsDocumentedPorts() throws IOException {
    for (ServerId server : directory.listServers()) {
      List<Address> expected =
          new ArrayList<>(
              List.of(getMutualTlsAddress(server), server.getMonitoringAddress(topology)));
      if (!server.isNode()) {
        expected.add(topology.getGateway(server.index()).publicAddress());
      }
      ServerProcess process = cluster.test.getCluster().getServers().getProcess(server);

      assertThat(ListeningPorts.readPorts(process.findRunningProcess().orElseThrow()))
          .as("ports of %s", server)
          .hasSameElementsAs(expected.stream().map(Address::port).toList());
    }
  }

  @Test
  void connect_noCertificateOrAnotherAuthority_isRefused(@TempDir Path foreignDirectory)
      throws IOException {
    new TestAuthority().writeCredentials(foreignDirectory, ClusterProvisioner.OPERATOR.toSubject());
    Path identity = foreignDirectory.resolve(FileNames.TLS_IDENTITY);
    ClientTls anonymous = cluster.gateways.publicTls();
    ClientTls foreign =
        anonymous.withIdentity(
            PemFiles.readPrivateKey(identity), PemFiles.readCertificate(identity));

    for (ServerId server : directory.listServers()) {
      assertHandshakeRefused(anonymous, getMutualTlsAddress(server));
      assertHandshakeRefused(foreign, getMutualTlsAddress(server));
    }
  }

  @ParameterizedTest
  @CsvSource({"NODE,node-1", "GATEWAY,gateway-0", "OPERATOR,operator", "AUDITOR,auditor"})
  void call_eachService_isForbiddenUnlessTheRoleIsPermitted(Role role, String holderName) {
    assertThat(PERMITTED_ROLES).containsOnlyKeys(Service.values());
    try (Transport transport =
            new Transport(TlsCredentials.load(directory.getPath().resolve(holderName)), 1);
        NodeLink link = transport.createLink(0, topology.getNode(0).address())) {
      for (Service service : Service.values()) {
        boolean expectedForbidden = !PERMITTED_ROLES.get(service).contains(role);
        waitUntilAsserted(
            () ->
                assertThat(isForbidden(link, service))
                    .as("%s is forbidden", service)
                    .isEqualTo(expectedForbidden));
      }
    }
  }

  @Test
  void get_eachMonitoringPath_requiresATokenOfItsScope() throws IOException {
    assertMonitoringStatuses("", 401, 401, 401);
    assertMonitoringStatuses(readToken("metrics") + "0", 401, 401, 401);
    assertMonitoringStatuses(readToken("probe"), 200, 200, 403);
    assertMonitoringStatuses(readToken("metrics"), 200, 200, 200);
  }

  @Test
  void rotateTokens_runningServers_acceptTheOldOnesUntilRetired() throws IOException {
    String oldMetricsToken = readToken("metrics");
    String oldProbeToken = readToken("probe");

    cluster.runOffpay("monitoring rotate-tokens").requireSuccess();
    assertMonitoringStatuses(oldMetricsToken, 200, 200, 200);
    assertMonitoringStatuses(oldProbeToken, 200, 200, 403);
    assertMonitoringStatuses(readToken("metrics"), 200, 200, 200);

    cluster.runOffpay("monitoring retire-tokens").requireSuccess();
    assertMonitoringStatuses(oldMetricsToken, 401, 401, 401);
    assertMonitoringStatuses(oldProbeToken, 401, 401, 401);
    assertMonitoringStatuses(readToken("probe"), 200, 200, 403);
  }

  @Test
  void removeGateway_tokenRefused_doesNotAssumeAnEmptySpool() throws IOException {
    Path gatewayDirectory = directory.getServerDirectory(ServerId.ofGateway(1));
    MonitoringAccess access = MonitoringAccess.read(gatewayDirectory);
    MonitoringAccess.of("other-metrics", "other-probe").write(gatewayDirectory);
    try {
      assertThat(cluster.runOffpay("topology remove gateway-1").requireFailure())
          .contains("refuses the metrics token");
    } finally {
      access.write(gatewayDirectory);
    }
  }

  /** An empty request that passes the role check is answered, or fails as malformed. */
  private static boolean isForbidden(NodeLink link, Service service) {
    try {
      link.call(service, new byte[0], TestCluster.TIMEOUT.toMillis()).join();
      return false;
    } catch (CompletionException e) {
      return switch (RpcException.from(e).getReason()) {
        case FORBIDDEN -> true;
        case FAILED -> false;
        default -> throw e;
      };
    }
  }

  /** In TLS 1.3, the server's alert arrives after the client has finished its handshake. */
  private static void assertHandshakeRefused(ClientTls tls, Address address) throws IOException {
    try (Socket socket =
        tls.context().getSocketFactory().createSocket(address.host(), address.port())) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      assertThatThrownBy(() -> socket.getInputStream().read())
          .isInstanceOfAny(SSLException.class, SocketException.class);
    }
  }

  /** Asserts the status of /health, /ready and /metrics on every server. */
  private static void assertMonitoringStatuses(String token, Integer... expectedStatuses) {
    for (ServerId server : directory.listServers()) {
      String origin = "http://" + server.getMonitoringAddress(topology);
      waitUntilAsserted(
          () ->
              assertThat(
                      Stream.of("/health", "/ready", "/metrics")
                          .map(path -> fetchStatus(origin + path, token)))
                  .as("statuses of %s", server)
                  .containsExactly(expectedStatuses));
    }
  }

  private static int fetchStatus(String uri, String token) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(uri));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return HTTP.sendAsync(request.build(), BodyHandlers.discarding()).join().statusCode();
  }

  private static String readToken(String scope) throws IOException {
    return Files.readString(new MonitoringTokens(directory).getDirectory().resolve(scope));
  }

  private static Address getMutualTlsAddress(ServerId server) {
    return server.isNode()
        ? topology.getNode(server.index()).address()
        : topology.getGateway(server.index()).bankAddress();
  }
}
