package org.offpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumingThat;

import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.io.DurableFiles;
import org.offpay.testsupport.TestAuthority;

class ListenersTest {
  private static final Address FREE_PORT = new Address("127.0.0.1", 0);
  private static final int EVENT_LOOP_COUNT = 3;

  private final TestAuthority authority = new TestAuthority();
  private final Set<Thread> handlerThreads = ConcurrentHashMap.newKeySet();
  private final List<Closeable> connections = new ArrayList<>();
  @TempDir Path directory;
  @TempDir Path otherDirectory;
  private Listeners listeners;

  @BeforeEach
  void startListeners() {
    authority.writeCredentials(directory, Identity.ofGateway(0).toSubject());
    new TestAuthority().writeCredentials(otherDirectory, Identity.ofGateway(0).toSubject());
    listeners = new Listeners(TlsCredentials.load(directory), EVENT_LOOP_COUNT);
  }

  @AfterEach
  void stopListeners() throws IOException {
    for (Closeable connection : connections) {
      connection.close();
    }
    listeners.close();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void startPublicListener_manyConnections_fillsEventLoopsInTurn() throws IOException {
    int port = startPublicListener(FREE_PORT);
    fillEachEventLoop(port, directory);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void startPublicListener_connectionsClosed_reusesFirstEventLoop() throws IOException {
    int port = startPublicListener(FREE_PORT);
    assertThat(sendRequest(port, directory, null)).isEqualTo(200);
    for (int index = 0; index < ConnectionAcceptor.TARGET_CONNECTIONS_PER_LOOP; index++) {
      try (Socket socket = new Socket(FREE_PORT.host(), port)) {
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      }
    }
    assertThat(sendRequest(port, directory, null)).isEqualTo(200);
    assertThat(handlerThreads).hasSize(1);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void startPublicListener_connectionsEstablished_reusesFirstEventLoop() throws IOException {
    int port = startPublicListener(FREE_PORT);
    assertThat(sendRequest(port, directory, null)).isEqualTo(200);
    Set<Thread> expectedThreads = Set.copyOf(handlerThreads);
    handlerThreads.clear();
    for (int index = 0; index < 2 * ConnectionAcceptor.TARGET_CONNECTIONS_PER_LOOP; index++) {
      connections.add(new Socket(FREE_PORT.host(), port));
    }

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              assertThat(sendRequest(port, directory, null)).isEqualTo(200);
              assertThat(handlerThreads).containsAll(expectedThreads);
            });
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
        .hasCauseInstanceOf(SSLException.class);
    DurableFiles.write(
        directory.resolve("public-tls-identity.pem"),
        Files.readAllBytes(otherDirectory.resolve(FileNames.TLS_IDENTITY)));
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(sendRequest(port, otherDirectory, null)).isEqualTo(200));
    // Each event loop has its own server, and gets connections only once the previous one is full.
    assumingThat(OS.LINUX.isCurrentOs(), () -> fillEachEventLoop(port, otherDirectory));
  }

  @Test
  void bankListener_missingOrForeignClientCertificate_refusesConnection() throws IOException {
    int port = listeners.startBankListener(FREE_PORT, this::handleRequest).getPort();
    assertThatThrownBy(() -> sendRequest(port, directory, null))
        .isInstanceOf(CompletionException.class);
    assertThatThrownBy(() -> sendRequest(port, directory, otherDirectory))
        .isInstanceOf(CompletionException.class);
    assertThat(handlerThreads).isEmpty();
    assertThat(sendRequest(port, directory, directory)).isEqualTo(200);
  }

  private int startPublicListener(Address address) throws IOException {
    return listeners.startPublicListener(address, () -> this::handleRequest).getPort();
  }

  private void handleRequest(HttpServerRequest request) {
    handlerThreads.add(Thread.currentThread());
    request.response().end();
  }

  /** A loop is full after fewer connections if they are opened quickly. */
  private void fillEachEventLoop(int port, Path trustDirectory) throws IOException {
    int stepSize = 16;
    for (int fullLoopCount = 1; fullLoopCount < EVENT_LOOP_COUNT; fullLoopCount++) {
      int minCount = fullLoopCount * ConnectionAcceptor.TARGET_CONNECTIONS_PER_LOOP;
      while (handlerThreads.size() <= fullLoopCount) {
        assertThat(connections)
            .hasSizeLessThan(minCount * ConnectionAcceptor.NEW_CONNECTION_WEIGHT);
        for (int index = 0; index < stepSize; index++) {
          connections.add(new Socket(FREE_PORT.host(), port));
        }
        assertThat(sendRequest(port, trustDirectory, null)).isEqualTo(200);
      }
      assertThat(connections).hasSizeGreaterThanOrEqualTo(minCount);
    }
  }

  private int sendRequest(int port, Path trustDirectory, Path identityDirectory) {
    HttpClient client = createClient(trustDirectory, identityDirectory);
    try {
      return sendRequest(client, port);
    } finally {
      client.close();
    }
  }

  private HttpClient createClient(Path trustDirectory, Path identityDirectory) {
    HttpClientOptions options =
        new HttpClientOptions()
            .setSsl(true)
            .setTrustOptions(
                new PemTrustOptions()
                    .addCertPath(trustDirectory.resolve(FileNames.TLS_AUTHORITIES).toString()));
    if (identityDirectory != null) {
      String file = identityDirectory.resolve(FileNames.TLS_IDENTITY).toString();
      options.setKeyCertOptions(new PemKeyCertOptions().setKeyPath(file).setCertPath(file));
    }
    return listeners.getVertx().createHttpClient(options);
  }

  private static int sendRequest(HttpClient client, int port) {
    return client
        .request(HttpMethod.GET, port, FREE_PORT.host(), "/")
        .compose(request -> request.send())
        .map(HttpClientResponse::statusCode)
        .toCompletionStage()
        .toCompletableFuture()
        .join();
  }
}
