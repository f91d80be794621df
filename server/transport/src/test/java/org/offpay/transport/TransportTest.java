package org.offpay.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.transport.TestNetwork.FREE_PORT;
import static org.offpay.transport.TestNetwork.TIMEOUT_MILLIS;
import static org.offpay.transport.TestNetwork.awaitFailure;
import static org.offpay.transport.TestNetwork.awaitResult;
import static org.offpay.transport.TestNetwork.waitUntil;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.ConfigException;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.io.DurableFiles;
import org.offpay.testsupport.TestAuthority;
import org.offpay.transport.RpcException.Reason;

class TransportTest {
  private static final Identity SERVER = Identity.ofNode(0);
  private static final Identity CLIENT = Identity.ofGateway(0);
  private static final byte[] PAYLOAD = {1, 2, 3};
  private static final ServiceHandler ECHO =
      (caller, request) -> CompletableFuture.completedFuture(ByteBufUtil.getBytes(request));

  @TempDir Path directory;
  @RegisterExtension final TestNetwork network = new TestNetwork(() -> directory);
  private Transport serverTransport;
  private Transport clientTransport;
  private RpcServer server;
  private NodeLink link;

  @BeforeEach
  void connect() throws IOException {
    serverTransport = network.createTransport(SERVER);
    server = serverTransport.listen(FREE_PORT);
    server.register(Service.STATUS, ECHO);
    clientTransport = network.createTransport(CLIENT);
    link = clientTransport.createLink(0, server.getAddress());
    waitUntil(() -> isEchoed(link));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16_384, Transport.MAX_PAYLOAD_BYTES})
  void call_anyPayloadSize_returnsSameBytes(int size) {
    byte[] payload = new byte[size];
    new Random(size).nextBytes(payload);
    assertThat(
            Arrays.mismatch(
                awaitResult(callUntilResponsive(link, Service.STATUS, payload)), payload))
        .isEqualTo(-1);
  }

  @Test
  void call_oversizedPayload_failsAndKeepsConnection() {
    assertFailure(
        call(link, Service.STATUS, new byte[Transport.MAX_PAYLOAD_BYTES + 1]),
        Reason.FAILED,
        "exceeds");
    assertThat(isEchoed(link)).isTrue();
  }

  @Test
  void call_manyCalls_arriveInOrder() {
    Queue<Integer> received = new ConcurrentLinkedQueue<>();
    server.register(
        Service.SHARD,
        (caller, request) -> {
          received.add(request.readInt());
          return CompletableFuture.completedFuture(PAYLOAD);
        });
    List<Integer> expected = IntStream.range(0, 5_000).boxed().toList();
    expected.forEach(index -> link.call(Service.SHARD, Unpooled.copyInt(index), TIMEOUT_MILLIS));
    waitUntil(() -> received.size() == expected.size());
    assertThat(List.copyOf(received)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "GATEWAY,RAFT",
    "OPERATOR,RAFT",
    "GATEWAY,RECOVERY",
    "GATEWAY,ADMINISTRATION",
    "AUDITOR,ADMINISTRATION",
    "NODE,PAYMENTS",
    "OPERATOR,PAYMENTS",
    "AUDITOR,VERDICT_CACHE"
  })
  void call_wrongRole_isForbidden(Role role, Service service) {
    server.register(service, ECHO);
    NodeLink otherLink =
        network.createTransport(new Identity(role, "other")).createLink(0, server.getAddress());
    assertFailure(
        callUntilResponsive(otherLink, service, PAYLOAD), Reason.FORBIDDEN, "role " + role);
  }

  @Test
  void call_fromNodeWhileClientThreadIsBlocked_isAnswered() {
    NodeLink peerLink =
        network.createTransport(Identity.ofNode(1)).createLink(0, server.getAddress());
    waitUntil(() -> isEchoed(peerLink));
    CompletableFuture<Boolean> blocked = new CompletableFuture<>();
    CompletableFuture<byte[]> release = new CompletableFuture<>();
    server.register(
        Service.PAYMENTS,
        (caller, request) -> {
          blocked.complete(true);
          return CompletableFuture.completedFuture(release.join());
        });
    try {
      call(link, Service.PAYMENTS, PAYLOAD);
      awaitResult(blocked);
      assertThat(awaitResult(callUntilResponsive(peerLink, Service.STATUS, PAYLOAD)))
          .isEqualTo(PAYLOAD);
    } finally {
      release.complete(PAYLOAD);
    }
  }

  @Test
  void call_otherNodeAtAddress_isRefused() {
    assertFailure(
        callUntilResponsive(
            clientTransport.createLink(1, server.getAddress()), Service.STATUS, PAYLOAD),
        Reason.UNREACHABLE,
        "got node-0");
  }

  @Test
  void call_handlerThrows_failsOnlyThatCall() {
    server.register(
        Service.SHARD,
        (caller, request) -> {
          throw new IllegalArgumentException("invalid request");
        });
    assertFailure(
        callUntilResponsive(link, Service.SHARD, PAYLOAD), Reason.FAILED, "invalid request");
    assertThat(isEchoed(link)).isTrue();
  }

  @Test
  void call_slowHandler_timesOutWithoutSilence() {
    server.register(Service.SHARD, (caller, request) -> new CompletableFuture<>());
    assertFailure(link.call(Service.SHARD, PAYLOAD, 1_200), Reason.TIMEOUT, "node-0");
  }

  /** After the longer pause the link has replaced its connection. */
  @ParameterizedTest
  @ValueSource(longs = {0, 2_000})
  void call_pausedNode_failsAsSilentAndRecovers(long remainingPauseMillis) {
    CompletableFuture<Void> resume = network.pauseTransport(serverTransport);
    NodeLink unconnectedLink = clientTransport.createLink(0, server.getAddress());
    assertFailure(call(link, Service.STATUS, PAYLOAD), Reason.UNRESPONSIVE, "node-0");
    assertFailure(call(unconnectedLink, Service.STATUS, PAYLOAD), Reason.UNRESPONSIVE, "node-0");
    resume.completeOnTimeout(null, remainingPauseMillis, TimeUnit.MILLISECONDS);
    waitUntil(() -> isEchoed(link) && isEchoed(unconnectedLink));
  }

  @Test
  void call_raftRequestToPausedNode_waitsUntilConnectionIsReplaced() {
    network.pauseTransport(serverTransport);
    assertFailure(call(link, Service.RAFT, PAYLOAD), Reason.UNREACHABLE, "no answer to a ping");
  }

  @Test
  void callUnordered_orderedLinkIsFull_usesSecondLink() {
    server.register(Service.SHARD, (caller, request) -> new CompletableFuture<>());
    Topology.Node node = new Topology.Node(0, server.getAddress(), "zone", 1);
    Topology.Shard shard = new Topology.Shard(0, List.of(0), 0, Topology.ShardState.ACTIVE);
    Topology topology = new Topology(1, List.of(node), List.of(), List.of(shard), List.of());
    NodeLinks links = new NodeLinks(clientTransport, topology, Map.of());
    CompletableFuture<Void> resume = network.pauseTransport(clientTransport);
    CompletableFuture<byte[]> ordered;
    do {
      ordered = links.call(0, Service.SHARD, PAYLOAD, TIMEOUT_MILLIS);
    } while (!ordered.isDone());
    assertFailure(ordered, Reason.OVERLOADED, "outstanding");

    assertThat(
            links.callUnordered(0, Service.STATUS, Unpooled.wrappedBuffer(PAYLOAD), TIMEOUT_MILLIS))
        .isNotDone();
    resume.complete(null);
  }

  @Test
  void call_callerPaused_doesNotSuspectNode() {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    server.register(Service.SHARD, (caller, request) -> answer);
    CompletableFuture<byte[]> response = call(link, Service.SHARD, PAYLOAD);
    waitUntil(() -> answer.getNumberOfDependents() > 0);
    network.pauseTransport(clientTransport).completeOnTimeout(null, 1_000, TimeUnit.MILLISECONDS);
    answer.completeOnTimeout(PAYLOAD, 1_300, TimeUnit.MILLISECONDS);
    assertThat(awaitResult(response)).isEqualTo(PAYLOAD);
  }

  @Test
  void call_tooManyOutstandingBytes_isOverloaded() {
    network.pauseTransport(clientTransport);
    byte[] payload = new byte[Transport.MAX_PAYLOAD_BYTES];
    call(link, Service.STATUS, payload);
    assertFailure(call(link, Service.STATUS, payload), Reason.OVERLOADED, "outstanding");
  }

  @Test
  void call_serverRestarted_reconnects() throws IOException {
    server.close();
    assertFailure(
        callUntilResponsive(link, Service.STATUS, PAYLOAD),
        Reason.UNREACHABLE,
        server.getAddress().toString());
    serverTransport.listen(server.getAddress()).register(Service.STATUS, ECHO);
    waitUntil(() -> isEchoed(link));
  }

  @Test
  void close_outstandingAndLaterCalls_fail() {
    server.register(Service.SHARD, (caller, request) -> new CompletableFuture<>());
    CompletableFuture<byte[]> sent = call(link, Service.SHARD, PAYLOAD);
    CompletableFuture<byte[]> connecting =
        call(clientTransport.createLink(0, server.getAddress()), Service.SHARD, PAYLOAD);
    clientTransport.close();
    assertFailure(sent, Reason.UNREACHABLE, "node-0");
    assertFailure(connecting, Reason.UNREACHABLE, "node-0");
    assertFailure(call(link, Service.SHARD, PAYLOAD), Reason.UNREACHABLE, "closed");
  }

  @Test
  void close_concurrentWithConnect_failsCall() {
    for (int round = 0; round < 200; round++) {
      Transport transport = new Transport(clientTransport.getCredentials(), 1);
      CompletableFuture<byte[]> response =
          call(transport.createLink(0, server.getAddress()), Service.SHARD, PAYLOAD);
      transport.selectEventLoop().submit(() -> {}).awaitUninterruptibly();
      transport.close();
      awaitFailure(response, RpcException.class);
    }
  }

  @Test
  void listen_portInUse_namesAddress() {
    assertThatThrownBy(() -> serverTransport.listen(server.getAddress()))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(server.getAddress().toString());
  }

  @Test
  void revokeCertificate_openConnection_isClosedAndRefused() {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    server.register(Service.SHARD, (caller, request) -> answer);
    CompletableFuture<byte[]> outstanding = call(link, Service.SHARD, PAYLOAD);
    waitUntil(() -> answer.getNumberOfDependents() > 0);
    serverTransport
        .getCredentials()
        .setRevokedCertificates(List.of(network.getSerialNumber(CLIENT)));
    assertFailure(outstanding, Reason.UNREACHABLE, "revoked");
    assertThat(isEchoed(clientTransport.createLink(0, server.getAddress()))).isFalse();

    network.getAuthority().writeCredentials(network.getDirectory(CLIENT), CLIENT.toSubject());
    waitUntil(() -> isEchoed(link));
  }

  @Test
  void revokeHolder_certificateWithUnlistedSerialNumber_isRefused() {
    serverTransport
        .getCredentials()
        .setRevokedCertificates(List.of(Identity.encodeHolderRevocation(CLIENT.name() + "0")));
    assertThat(isEchoed(link)).isTrue();
    serverTransport
        .getCredentials()
        .setRevokedCertificates(List.of(Identity.encodeHolderRevocation(CLIENT.name())));
    assertThat(isEchoed(clientTransport.createLink(0, server.getAddress()))).isFalse();
  }

  @Test
  void reloadFiles_authorityAddedThenRemoved_changesWhoIsTrusted() throws IOException {
    TestAuthority newAuthority = new TestAuthority();
    String bothAuthorities =
        network.getAuthority().getCertificatePem() + newAuthority.getCertificatePem();
    newAuthority.writeCredentials(directory, Identity.ofGateway(1).toSubject());
    Files.writeString(directory.resolve(FileNames.TLS_AUTHORITIES), bothAuthorities);
    NodeLink newLink =
        network
            .closeAfterTest(new Transport(TlsCredentials.load(directory), 1))
            .createLink(0, server.getAddress());
    assertThat(isEchoed(newLink)).isFalse();

    Path serverAuthorities = serverTransport.getCredentials().getAuthoritiesFile();
    DurableFiles.write(serverAuthorities, bothAuthorities.getBytes(UTF_8));
    waitUntil(() -> isEchoed(newLink));
    assertThat(isEchoed(link)).isTrue();

    DurableFiles.write(serverAuthorities, newAuthority.getCertificatePem().getBytes(UTF_8));
    waitUntil(() -> !isEchoed(link));
    assertThat(isEchoed(newLink)).isTrue();
  }

  @Test
  void reloadFiles_invalidFile_keepsCredentials() throws IOException {
    Files.writeString(serverTransport.getCredentials().getIdentityFile(), "truncated");
    serverTransport.getCredentials().reloadFiles();
    assertThat(isEchoed(clientTransport.createLink(0, server.getAddress()))).isTrue();
    assertThatThrownBy(() -> TlsCredentials.load(network.getDirectory(SERVER)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(FileNames.TLS_IDENTITY);
  }

  @Test
  void load_keyOfAnotherCertificate_isRefused() throws IOException {
    Path file = serverTransport.getCredentials().getIdentityFile();
    String own = Files.readString(file);
    String other = Files.readString(clientTransport.getCredentials().getIdentityFile());
    String boundary = "-----BEGIN CERTIFICATE";
    Files.writeString(
        file, other.substring(0, other.indexOf(boundary)) + own.substring(own.indexOf(boundary)));
    assertThatThrownBy(() -> TlsCredentials.load(network.getDirectory(SERVER)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("does not match");
  }

  @Test
  void connect_noCertificate_getsNoResponse() {
    assertThatThrownBy(() -> exchangeBytes(SslContextBuilder.forClient(), createHeader(1, 0)))
        .isInstanceOfAny(SSLException.class, SocketException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "2,0,transport version 2 is not supported",
    "1,-1,payload length -1",
    "1,2147483647,payload length 2147483647"
  })
  void connect_invalidHeader_isRefusedWithCause(int version, int payloadBytes, String expectedCause)
      throws IOException {
    File identityFile = clientTransport.getCredentials().getIdentityFile().toFile();
    byte[] response =
        exchangeBytes(
            SslContextBuilder.forClient().keyManager(identityFile, identityFile),
            createHeader(version, payloadBytes));
    assertThat(new String(response, UTF_8)).contains(expectedCause);
  }

  private static byte[] createHeader(int version, int payloadBytes) {
    return ByteBuffer.allocate(15)
        .put((byte) version)
        .put((byte) Connection.PING)
        .put((byte) 0)
        .putLong(0)
        .putInt(payloadBytes)
        .array();
  }

  /** Sends {@code request} over a JDK TLS socket and reads until the server closes it. */
  private byte[] exchangeBytes(SslContextBuilder builder, byte[] request) throws IOException {
    builder
        .sslProvider(SslProvider.JDK)
        .trustManager(clientTransport.getCredentials().getAuthoritiesFile().toFile());
    SSLContext context = ((JdkSslContext) builder.build()).context();
    try (Socket socket =
        context
            .getSocketFactory()
            .createSocket(server.getAddress().host(), server.getAddress().port())) {
      socket.setSoTimeout((int) TIMEOUT_MILLIS);
      socket.getOutputStream().write(request);
      return socket.getInputStream().readAllBytes();
    }
  }

  private static CompletableFuture<byte[]> call(NodeLink link, Service service, byte[] payload) {
    return link.call(service, payload, TIMEOUT_MILLIS);
  }

  /** Repeats a call while the server is silent, which a busy machine can cause at any time. */
  private static CompletableFuture<byte[]> callUntilResponsive(
      NodeLink link, Service service, byte[] payload) {
    return call(link, service, payload)
        .exceptionallyComposeAsync(
            error ->
                RpcException.from(error).getReason() == Reason.UNRESPONSIVE
                    ? callUntilResponsive(link, service, payload)
                    : CompletableFuture.failedFuture(error),
            CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS));
  }

  private static boolean isEchoed(NodeLink link) {
    return awaitResult(
        callUntilResponsive(link, Service.STATUS, PAYLOAD)
            .handle((response, error) -> Arrays.equals(response, PAYLOAD)));
  }

  private static void assertFailure(
      CompletableFuture<byte[]> response, Reason reason, String message) {
    RpcException error = awaitFailure(response, RpcException.class);
    assertThat(error).hasMessageContaining(message);
    assertThat(error.getReason()).isEqualTo(reason);
  }

  @Test
  void call_threadCreationFailsOnce_connectsAgain() {
    ThreadPoolExecutor executor = clientTransport.blockingExecutor;
    executor.setKeepAliveTime(1, TimeUnit.NANOSECONDS);
    waitUntil(() -> executor.getPoolSize() == 1);
    ThreadFactory factory = executor.getThreadFactory();
    executor.setThreadFactory(
        task -> {
          executor.setThreadFactory(factory);
          throw new OutOfMemoryError("unable to create native thread");
        });

    NodeLink newLink = clientTransport.createLink(0, server.getAddress());

    waitUntil(() -> isEchoed(newLink));
    assertThat(executor.getThreadFactory()).isSameAs(factory);
  }

  @Test
  void getRelayedGatewayShare_serverThreadIsBlocked_countsAllGateways() {
    CompletableFuture<Void> resumed = network.pauseTransport(serverTransport);
    waitUntil(() -> server.getRelayedGatewayShare() == 1);

    resumed.complete(null);

    waitUntil(() -> server.getRelayedGatewayShare() == 0);
  }
}
