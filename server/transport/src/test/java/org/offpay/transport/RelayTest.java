package org.offpay.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.offpay.transport.TestNetwork.TIMEOUT_MILLIS;
import static org.offpay.transport.TestNetwork.awaitFailure;
import static org.offpay.transport.TestNetwork.awaitResult;
import static org.offpay.transport.TestNetwork.waitUntil;

import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.Identity;

/** The client has a wrong address for node 0, which nodes 1 and 2 reach. */
class RelayTest {
  private static final Identity CLIENT = Identity.ofGateway(0);

  @TempDir Path directory;
  @RegisterExtension final TestNetwork network = new TestNetwork(() -> directory);
  private final List<Transport> transports = new ArrayList<>();
  private final List<RpcServer> servers = new ArrayList<>();
  private Topology topology;
  private Transport clientTransport;
  private Address closedAddress;
  private NodeLinks links;

  @BeforeEach
  void startNodes() throws IOException {
    List<Topology.Node> nodes = new ArrayList<>();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      transports.add(network.createTransport(Identity.ofNode(nodeId)));
      servers.add(listen(nodeId, TestNetwork.FREE_PORT));
      nodes.add(new Topology.Node(nodeId, servers.get(nodeId).getAddress(), "zone", 0));
    }
    Topology.Shard shard = new Topology.Shard(0, List.of(0, 1, 2), 0, Topology.ShardState.ACTIVE);
    topology = new Topology(1, nodes, List.of(), List.of(shard), List.of());
    try (RpcServer closed = transports.get(0).listen(TestNetwork.FREE_PORT)) {
      closedAddress = closed.getAddress();
    }
    clientTransport = network.createTransport(CLIENT);
    links =
        network.closeAfterTest(new NodeLinks(clientTransport, topology, Map.of(0, closedAddress)));
  }

  @Test
  void call_onlyOneRelayReachesTheNode_arrivesUnderTheCallersIdentity() {
    enableRelay(1, Map.of(0, closedAddress));
    enableRelay(2, Map.of());
    waitUntil(() -> awaitResult(links.awaitRoute(0)));

    assertThat(callUntilAnswered(Service.STATUS, new byte[0]))
        .asString(UTF_8)
        .isEqualTo("node-0 to " + CLIENT);
    assertThat(
            awaitFailure(
                links.call(0, Service.ADMINISTRATION, new byte[0], TIMEOUT_MILLIS),
                RpcException.class))
        .hasMessageContaining(CLIENT + " may not call");
  }

  @Test
  void callWithFallback_firstCallToTheNode_findsTheRelay() {
    enableRelay(1, Map.of());
    callUntilAnswered(1, Service.STATUS, new byte[0]);

    assertThat(awaitResult(links.callWithFallback(0, Service.STATUS, new byte[0], TIMEOUT_MILLIS)))
        .asString(UTF_8)
        .startsWith("node-0");
  }

  @Test
  void call_largePayloadThroughRelay_returnsSameBytes() {
    enableRelay(1, Map.of());
    byte[] payload = new byte[8 << 20];
    new Random(1).nextBytes(payload);

    assertThat(Arrays.mismatch(callUntilAnswered(Service.SHARD, payload), payload)).isEqualTo(-1);
  }

  @Test
  void call_directLinkSilentAndRelayInUseStops_usesTheOtherRelay() throws IOException {
    try (ServerSocket silent =
        new ServerSocket(closedAddress.port(), 50, InetAddress.getLoopbackAddress())) {
      enableRelay(1, Map.of());
      callUntilAnswered(Service.STATUS, new byte[0]);
      enableRelay(2, Map.of());
      network.pauseTransport(transports.get(1));

      assertThat(callUntilAnswered(Service.STATUS, new byte[0])).isNotEmpty();
    }
  }

  /** The direct link needs over 100 s for the request, and reports progress throughout. */
  @Test
  void call_directLinkTooSlowForTheRequest_usesARelay() throws IOException {
    enableRelay(1, Map.of());
    SlowProxy proxy = network.closeAfterTest(new SlowProxy(servers.get(0).getAddress()));
    NodeLinks slowLinks =
        network.closeAfterTest(
            new NodeLinks(clientTransport, topology, Map.of(0, proxy.getAddress())));
    waitUntil(() -> isAnswered(slowLinks.call(0, Service.STATUS, new byte[0], TIMEOUT_MILLIS)));
    proxy.limitRequests();

    waitUntil(() -> isAnswered(slowLinks.call(0, Service.SHARD, new byte[512 << 10], 1000)));
  }

  private static boolean isAnswered(CompletableFuture<byte[]> response) {
    return awaitResult(response.handle((unused, error) -> error == null));
  }

  @Test
  void awaitRoute_relayConnectsToAnotherNode_findsNone() {
    enableRelay(1, Map.of(0, servers.get(2).getAddress()));
    callUntilAnswered(1, Service.STATUS, new byte[0]);

    assertThat(awaitResult(links.awaitRoute(0))).isFalse();
  }

  @Test
  void getRelayedGatewayShare_directLinkFailsAndReturns_followsIt() throws IOException {
    enableRelay(1, Map.of());
    callUntilAnswered(Service.STATUS, new byte[0]);
    waitUntil(() -> servers.get(0).getRelayedGatewayShare() == 1);
    assertThat(servers.get(1).getRelayedGatewayShare()).isZero();

    listen(0, closedAddress);

    waitUntil(() -> servers.get(0).getRelayedGatewayShare() == 0);
  }

  @Test
  void findGatewayRoundTripMillis_gatewayMakesNoCall_isKnownWhereItConnects() {
    waitUntil(() -> servers.get(1).findGatewayRoundTripMillis().isPresent());

    assertThat(servers.get(1).findGatewayRoundTripMillis().orElseThrow())
        .isBetween(0L, TIMEOUT_MILLIS);
    assertThat(servers.get(0).findGatewayRoundTripMillis()).isEmpty();
  }

  private RpcServer listen(int nodeId, Address address) throws IOException {
    RpcServer server = transports.get(nodeId).listen(address);
    server.register(
        Service.STATUS,
        (caller, request) ->
            CompletableFuture.completedFuture(
                ("node-" + nodeId + " to " + caller).getBytes(UTF_8)));
    ServiceHandler echo =
        (caller, request) -> CompletableFuture.completedFuture(ByteBufUtil.getBytes(request));
    server.register(Service.SHARD, echo);
    server.register(Service.ADMINISTRATION, echo);
    return server;
  }

  private void enableRelay(int nodeId, Map<Integer, Address> peerAddresses) {
    servers.get(nodeId).enableRelay(new NodeLinks(transports.get(nodeId), topology, peerAddresses));
  }

  private byte[] callUntilAnswered(Service service, byte[] request) {
    return callUntilAnswered(0, service, request);
  }

  private byte[] callUntilAnswered(int nodeId, Service service, byte[] request) {
    return await()
        .atMost(Duration.ofMillis(TIMEOUT_MILLIS))
        .ignoreException(CompletionException.class)
        .until(() -> links.call(nodeId, service, request, TIMEOUT_MILLIS).join(), Objects::nonNull);
  }
}
