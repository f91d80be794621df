package org.offpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.Closeable;
import java.io.File;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.SocketFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.io.DurableFiles;
import org.offpay.ledger.api.Limits;
import org.offpay.testsupport.TestAuthority;

@Timeout(120)
class ListenersTest {
  private static final Address FREE_PORT = new Address("127.0.0.1", 0);
  private static final int EVENT_LOOP_COUNT = 3;
  private static final ConnectionLimits LIMITS = new ConnectionLimits(48, 16);

  private final TestAuthority authority = new TestAuthority();
  private final Set<Thread> handlerThreads = ConcurrentHashMap.newKeySet();
  private final List<RawClient> connections = new ArrayList<>();
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final List<Route> routes = List.of(new Route("GET", "/", 0, this::handleRequest));
  @TempDir Path directory;
  @TempDir Path otherDirectory;
  private Listeners listeners;
  private volatile int shardCount = 1;

  @BeforeEach
  void startListeners() {
    authority.writeCredentials(directory, Identity.ofGateway(0).toSubject());
    new TestAuthority().writeCredentials(otherDirectory, Identity.ofGateway(0).toSubject());
    listeners =
        new Listeners(
            TlsCredentials.load(directory),
            EVENT_LOOP_COUNT,
            ByteBudget.createForHeap(),
            () -> shardCount,
            LIMITS);
  }

  @AfterEach
  void stopListeners() throws IOException {
    for (Closeable connection : connections) {
      connection.close();
    }
    listeners.close();
  }

  @Test
  void startPublicListener_manyConnections_fillsEventLoopsInTurn() throws IOException {
    int port = startPublicListener(FREE_PORT);

    for (int expectedThreadCount = 1;
        expectedThreadCount <= EVENT_LOOP_COUNT;
        expectedThreadCount++) {
      for (int index = 0; index < 12; index++) {
        connect(port, createSocketFactory(directory, null)).writeGet("/").readResponse();
      }
      assertThat(handlerThreads).hasSize(expectedThreadCount);
    }
  }

  @Test
  void bankListener_twoCursorsOfTheLargestRestoredCluster_acceptsTheRequest() throws IOException {
    int port = listeners.startBankListener(FREE_PORT, routes, registry).getPort();
    String cursor =
        String.join("-", Collections.nCopies(Limits.MAX_SHARD_COUNT, "1800000000000000"));
    RawClient client = connect(port, createSocketFactory(directory, directory));

    assertThat(client.writeGet("/?cursor=" + cursor + "&until=" + cursor).readResponse().status())
        .isEqualTo(200);
  }

  @Test
  void publicListener_twoCursorsOfTheLargestRestoredCluster_acceptsThemOnlyInThatCluster()
      throws IOException {
    int port = startPublicListener(FREE_PORT);
    String cursor =
        String.join("-", Collections.nCopies(Limits.MAX_SHARD_COUNT, "1800000000000000"));
    String target = "/?cursor=" + cursor + "&until=" + cursor;
    RawClient client = connect(port, createSocketFactory(directory, null));
    assertThat(client.writeGet("/?" + "0".repeat(8 << 10)).readResponse().status()).isEqualTo(414);

    shardCount = Limits.MAX_SHARD_COUNT;

    client = connect(port, createSocketFactory(directory, null));
    assertThat(client.writeGet(target).readResponse().status()).isEqualTo(200);
  }

  @Test
  void startPublicListener_connectionsClosed_reusesFirstEventLoop() throws IOException {
    int port = startPublicListener(FREE_PORT);

    for (int index = 0; index < LIMITS.publicCount(); index++) {
      assertThat(sendRequest(port, directory, null)).isEqualTo(200);
    }

    assertThat(handlerThreads).hasSize(1);
  }

  @Test
  void publicListener_unfinishedHandshakesBeyondLimit_bothListenersServe() throws IOException {
    int port = startPublicListener(FREE_PORT);
    int bankPort = listeners.startBankListener(FREE_PORT, routes, registry).getPort();
    RawClient bank = connect(bankPort, createSocketFactory(directory, directory));

    for (int index = 0; index < 10 * LIMITS.publicCount(); index++) {
      connect(port, SocketFactory.getDefault()).writeText("\u0016\u0003\u0001");
    }

    assertThat(sendRequest(port, directory, null)).isEqualTo(200);
    assertThat(bank.writeGet("/").readResponse().status()).isEqualTo(200);
    assertThat(
            registry
                .get("offpay.gateway.connections.open")
                .tag("listener", "public")
                .gauge()
                .value())
        .isBetween(1.0, (double) LIMITS.publicCount());
  }

  @Test
  void publicListener_closeNotifyAfterRequest_stillAnswers() throws Exception {
    BlockingQueue<ServerRequest> heldRequests = new LinkedBlockingQueue<>();
    List<Route> heldRoutes = List.of(new Route("GET", "/", 0, heldRequests::add));
    int port = listeners.startPublicListener(FREE_PORT, heldRoutes, registry).getPort();
    RawClient client = connect(port, createSocketFactory(directory, null));

    client.writeGet("/").closeOutput();
    ServerRequest request = heldRequests.take();
    await().until(() -> !request.isConnected());
    request.sendResponse(ServerResponse.ofJson(true));

    assertThat(client.readResponse().body()).isEqualTo("true");
    assertThat(client.isClosedByServer()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void publicListener_pipelinedRequestsAndAlertInSingleBytes_answersEach(String protocol)
      throws Exception {
    BlockingQueue<ServerRequest> heldRequests = new LinkedBlockingQueue<>();
    List<Route> heldRoutes = List.of(new Route("GET", "/", 0, heldRequests::add));
    int port = listeners.startPublicListener(FREE_PORT, heldRoutes, registry).getPort();
    Socket fragmenting =
        new Socket(FREE_PORT.host(), port) {
          @Override
          public OutputStream getOutputStream() throws IOException {
            // It passes on each byte separately.
            return new FilterOutputStream(super.getOutputStream());
          }
        };
    SSLSocket socket =
        (SSLSocket)
            ((SSLSocketFactory) createSocketFactory(directory, null))
                .createSocket(fragmenting, FREE_PORT.host(), port, true);
    socket.setEnabledProtocols(new String[] {protocol});
    RawClient client = new RawClient(socket);
    connections.add(client);

    client.writeGet("/").writeText("\r\n").writeGet("/").closeOutput();

    for (int index = 0; index < 2; index++) {
      ServerRequest request = heldRequests.take();
      await().until(() -> !request.isConnected());
      request.sendResponse(ServerResponse.ofJson(index));
      assertThat(client.readResponse().body()).isEqualTo(Integer.toString(index));
    }
  }

  @Test
  void publicListener_emptyLineAsLongAsAnAlert_keepsConnection() throws Exception {
    BlockingQueue<ServerRequest> heldRequests = new LinkedBlockingQueue<>();
    List<Route> heldRoutes = List.of(new Route("GET", "/", 0, heldRequests::add));
    int port = listeners.startPublicListener(FREE_PORT, heldRoutes, registry).getPort();
    RawClient client = connect(port, createSocketFactory(directory, null));
    client.writeGet("/").writeText("\r\n");
    // The same event loop answers this only after it has read the empty line.
    connect(port, createSocketFactory(directory, null)).writeGet("/absent").readResponse();

    heldRequests.take().sendResponse(ServerResponse.ofJson(true));

    assertThat(client.readResponse().body()).isEqualTo("true");
    assertThat(client.writeGet("/absent").readResponse().status()).isEqualTo(404);
  }

  @Test
  void publicListener_clientPipelinesBehindHeldRequest_isBlockedByTcp() throws Exception {
    List<Route> heldRoutes = List.of(new Route("GET", "/", 0, request -> {}));
    int port = listeners.startPublicListener(FREE_PORT, heldRoutes, registry).getPort();
    // Closing the TLS socket itself would wait for the blocked write.
    try (Socket socket = new Socket(FREE_PORT.host(), port)) {
      SSLSocketFactory tls = (SSLSocketFactory) createSocketFactory(directory, null);
      RawClient client = new RawClient(tls.createSocket(socket, FREE_PORT.host(), port, true));
      client.writeGet("/");
      FutureTask<RawClient> write = new FutureTask<>(() -> client.writeText("x".repeat(24 << 20)));
      new Thread(write).start();

      assertThatThrownBy(() -> write.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }
  }

  @Test
  void publicListener_malformedRequest_answersAndCloses() throws Exception {
    RawClient client =
        connect(startPublicListener(FREE_PORT), createSocketFactory(directory, null));

    assertThat(client.writeText("not HTTP\r\n\r\n").readResponse().status()).isEqualTo(400);
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void startPublicListener_portInUse_namesAddress() throws IOException {
    try (ServerSocket occupant = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = new Address(FREE_PORT.host(), occupant.getLocalPort());
      assertThatThrownBy(() -> startPublicListener(address))
          .hasMessageContaining("cannot listen on " + address);
    }
  }

  @Test
  void publicListener_publicIdentityAdded_presentsItWithoutRestart() throws IOException {
    int port = startPublicListener(FREE_PORT);
    assertThatThrownBy(() -> sendRequest(port, otherDirectory, null))
        .isInstanceOf(SSLException.class);
    DurableFiles.write(
        directory.resolve("public-tls-identity.pem"),
        Files.readAllBytes(otherDirectory.resolve(FileNames.TLS_IDENTITY)));
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(sendRequest(port, otherDirectory, null)).isEqualTo(200));
  }

  @Test
  void bankListener_missingOrForeignClientCertificate_refusesConnection() throws IOException {
    int port = listeners.startBankListener(FREE_PORT, routes, registry).getPort();
    assertThatThrownBy(() -> sendRequest(port, directory, null)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> sendRequest(port, directory, otherDirectory))
        .isInstanceOf(IOException.class);
    assertThat(handlerThreads).isEmpty();
    assertThat(sendRequest(port, directory, directory)).isEqualTo(200);
  }

  private int startPublicListener(Address address) throws IOException {
    return listeners.startPublicListener(address, routes, registry).getPort();
  }

  private void handleRequest(ServerRequest request) {
    handlerThreads.add(Thread.currentThread());
    request.sendResponse(ServerResponse.ofJson(true));
  }

  private RawClient connect(int port, SocketFactory factory) throws IOException {
    RawClient client = new RawClient(port, factory);
    connections.add(client);
    return client;
  }

  private static int sendRequest(int port, Path trustDirectory, Path identityDirectory)
      throws IOException {
    try (RawClient client =
        new RawClient(port, createSocketFactory(trustDirectory, identityDirectory))) {
      return client.writeGet("/").readResponse().status();
    }
  }

  private static SocketFactory createSocketFactory(Path trustDirectory, Path identityDirectory)
      throws SSLException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(trustDirectory.resolve(FileNames.TLS_AUTHORITIES).toFile());
    if (identityDirectory != null) {
      File file = identityDirectory.resolve(FileNames.TLS_IDENTITY).toFile();
      builder.keyManager(file, file);
    }
    return ((JdkSslContext) builder.build()).context().getSocketFactory();
  }
}
