package org.offpay.bench.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.bench.TestWorkloads.createWorkload;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.bench.SimulatedRun;
import org.offpay.bench.history.History;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.UploadLog;
import org.offpay.bench.report.DatagramCounts;
import org.offpay.bench.workload.Workload;
import org.offpay.client.PublicCalls;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.FileNames;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.upload.RefusalScope;
import org.offpay.protocol.upload.UploadResult;

/** Uploads requests of 4 packets to two fake gateways on loopback. */
class GatewayClientTest {
  private static final String HOST = "127.0.0.1";
  private static final UploadResult DECIDED = new UploadResult.Decided(new byte[Verdict.LENGTH]);

  private static final DatagramToken TOKEN =
      ByteReader.parseMessage("token", new byte[DatagramToken.LENGTH], DatagramToken::readFrom);
  private static final String DATAGRAMS = "'gateway_zipf_exponent': 30, 'datagram_fraction': 1";

  private record ReceivedRequest(int gateway, int clientPort, int packetCount) {}

  private final List<HttpsServer> servers = new ArrayList<>();
  private final List<Address> addresses = new ArrayList<>();
  private final BlockingQueue<ReceivedRequest> received = new LinkedBlockingQueue<>();
  private volatile IntFunction<UploadResult> resultOfPacket = index -> DECIDED;
  private volatile int silentGateway = -1;
  private volatile String refusalScope = "";
  private volatile UploadLog currentLog;
  private final List<DatagramSocket> datagramSockets = new ArrayList<>();
  private final AtomicInteger datagramCount = new AtomicInteger();
  private SslContext clientTls;
  private GatewayActivity activity;
  private int tokenCount = 1;

  @BeforeEach
  void startGateways(@TempDir Path path) throws IOException {
    ClusterDirectory directory = ClusterDirectory.of(path);
    ClusterProvisioner.createCluster(
        directory, new ClusterLayout(List.of(HOST), List.of(HOST), 1, 3));
    Path credentials = directory.getServerDirectory(ServerId.ofGateway(0));
    File identity = credentials.resolve(FileNames.TLS_IDENTITY).toFile();
    File authorities = credentials.resolve(FileNames.TLS_AUTHORITIES).toFile();
    clientTls = SslContextBuilder.forClient().trustManager(authorities).build();
    SslContext serverTls =
        SslContextBuilder.forServer(identity, identity).sslProvider(SslProvider.JDK).build();
    for (int gateway : new int[] {0, 1}) {
      HttpsServer server = HttpsServer.create(new Address(HOST, 0).resolve(), 0);
      server.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) serverTls).context()));
      server.createContext("/", exchange -> answerRequest(gateway, exchange));
      server.start();
      servers.add(server);
      addresses.add(new Address(HOST, server.getAddress().getPort()));
    }
  }

  @AfterEach
  void stopGateways() {
    servers.forEach(server -> server.stop(0));
    datagramSockets.forEach(DatagramSocket::close);
  }

  @Test
  void sendRequest_pendingPackets_areRetriedAloneOnAnotherGateway() {
    resultOfPacket = index -> index < 3 ? DECIDED : UploadResult.Undecided.PENDING;

    UploadLog log = sendRequests("'gateway_zipf_exponent': 30", 1);

    assertThat(received).map(ReceivedRequest::packetCount).containsExactly(4, 1);
    assertThat(IntStream.range(0, 4)).allMatch(log::isAnswered);
    assertThat(IntStream.range(0, 4).map(log::getGateway)).containsExactly(0, 0, 0, 1);
  }

  @ParameterizedTest
  @CsvSource({"gateway, -1", "shard, 0"})
  void sendRequest_refusal_isRecordedWithItsScope(String scope, int expectedShard) {
    refusalScope = scope;

    UploadLog log = sendRequests("'gateway_zipf_exponent': 30", 1);

    assertThat(log.listRefusals()).map(UploadLog.Refusal::shard).containsOnly(expectedShard);
  }

  @Test
  void sendRequest_gatewayDown_failsOver() {
    servers.get(0).stop(0);

    sendRequests("'gateway_zipf_exponent': 30", 3);

    assertThat(received).map(ReceivedRequest::gateway).containsExactly(1, 1, 1);
  }

  @Test
  void sendRequest_requestsPerConnection_limitsReuse() {
    sendRequests("'gateway_zipf_exponent': 30", 20);
    assertThat(received.stream().map(ReceivedRequest::clientPort).distinct()).hasSizeLessThan(9);
    received.clear();

    sendRequests("'gateway_zipf_exponent': 30, 'requests_per_connection': 1", 20);
    assertThat(received.stream().map(ReceivedRequest::clientPort).distinct())
        .hasSizeGreaterThan(16);
  }

  @Test
  void sendRequest_hangup_deliversTheWholeRequestAndReadsNothing() throws InterruptedException {
    UploadLog log = sendRequests("'uplink': {'hangup_fraction': 1}", 1);

    assertThat(received.poll(1, TimeUnit.MINUTES).packetCount()).isEqualTo(4);
    assertThat(log.isAnswered(0)).isFalse();
    assertThat(log.getDeliveryMicros(0, 0)).isLessThan(HistoryClock.NEVER);
  }

  @Test
  void sendRequest_slowLink_throttlesBothDirections() {
    UploadLog log = sendRequests("'uplink': {'slow_fraction': 1, 'slow_bytes_per_s': 1000}", 1);

    assertThat(log.isAnswered(0)).isTrue();
    assertThat(log.getDeliveryMicros(0, 0) - log.getStartMicros(0)).isGreaterThan(1_200_000);
    assertThat(log.getEndMicros(0) - log.getDeliveryMicros(0, 0)).isGreaterThan(300_000);
  }

  @Test
  void sendRequest_firstHandshakeStalls_opensAnotherConnectionWithoutRetry() throws Exception {

    AtomicInteger connectionCount = new AtomicInteger();
    HttpsServer server = HttpsServer.create(new Address(HOST, 0).resolve(), 0);
    servers.add(server);
    server.setHttpsConfigurator(servers.get(0).getHttpsConfigurator());
    server.setExecutor(
        task -> {
          if (connectionCount.getAndIncrement() > 0) {
            task.run();
          }
        });
    server.createContext("/", exchange -> answerRequest(0, exchange));
    server.start();

    try (GatewayClient client =
        new GatewayClient(
            List.of(new Address(HOST, server.getAddress().getPort())),
            clientTls,
            ConnectionProfile.UNTIMED)) {
      client
          .sendCall(() -> PublicCalls.synchronize(new SyncRequest(List.of(), 0, null, null)))
          .join();

      assertThat(client.getActivity().getRetryCount()).isZero();
    }
  }

  @Test
  void sendRequest_silentGateway_isHedgedBeforeTheTimeout() {
    silentGateway = 0;

    UploadLog log = sendRequests("'gateway_zipf_exponent': 30", 1);

    assertThat(log.getGateway(0)).isEqualTo(1);
    assertThat(log.getEndMicros(0) - log.getStartMicros(0)).isBetween(1_000_000L, 4_999_999L);
  }

  @Test
  void sendRequest_hedgeRefused_waitsForTheFirstAttempt() {
    CompletableFuture<Void> refusal = new CompletableFuture<>();
    servers
        .get(0)
        .createContext(
            "/v1/sync",
            exchange -> {
              refusal.join();
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
              answerRequest(0, exchange);
            });
    servers
        .get(1)
        .createContext(
            "/v1/sync",
            exchange -> {
              exchange.getRequestBody().readAllBytes();
              exchange.sendResponseHeaders(429, -1);
              exchange.close();
              refusal.complete(null);
            });

    UploadLog log = sendRequests("'gateway_zipf_exponent': 30", 1);

    assertThat(log.isAnswered(0)).isTrue();
    assertThat(received).hasSize(1);
  }

  @Test
  void sendRequest_datagrams_takeTheirNextTokenFromTheAnswer() throws IOException {
    serveDatagrams(0, /* paddingLength= */ 0);

    UploadLog log = sendRequests(DATAGRAMS, 3);

    assertThat(IntStream.range(0, 12)).allMatch(log::isAnswered);
    assertThat(log.getDeliveryMicros(2, 8)).isLessThan(HistoryClock.NEVER);
    assertThat(activity.getDatagramCounts().uploadCount()).isEqualTo(12);
    assertThat(activity.getOversizedAnswerCount()).isZero();
  }

  @Test
  void sendRequest_answerLongerThanItsDatagram_isCounted() throws IOException {
    serveDatagrams(0, /* paddingLength= */ 700);

    sendRequests(DATAGRAMS, 1);

    assertThat(activity.getOversizedAnswerCount()).isPositive();
  }

  @Test
  void sendRequest_closedDatagramPort_triesTheNextGateway() throws IOException {
    serveDatagrams(1, /* paddingLength= */ 0);

    assertThat(sendRequests(DATAGRAMS, 1).getGateway(0)).isEqualTo(1);
    assertThat(activity.getDatagramCounts().uploadCount()).isEqualTo(4);
  }

  @Test
  void sendRequest_everyDatagramLost_fallsBackToHttps() throws IOException {
    serveDatagrams(0, /* paddingLength= */ 0);

    UploadLog log = sendRequests(DATAGRAMS + ", 'uplink': {'datagram_loss_fraction': 1}", 1);

    assertThat(log.isAnswered(3)).isTrue();
    assertThat(datagramCount).hasValue(0);
    assertThat(activity.getDatagramCounts().repeatedCount()).isPositive();
    assertThat(activity.getDatagramCounts().fallbackCount()).isOne();
  }

  @Test
  void sendRequest_noToken_usesHttps() {
    tokenCount = 0;

    assertThat(sendRequests(DATAGRAMS, 1).isAnswered(0)).isTrue();
    assertThat(activity.getDatagramCounts()).isEqualTo(new DatagramCounts(0, 0, 0, 0, 1));
  }

  private void serveDatagrams(int gateway, int paddingLength) throws IOException {
    DatagramSocket socket = new DatagramSocket(addresses.get(gateway).resolve());
    datagramSockets.add(socket);
    new Thread(
            () -> {
              try {
                while (true) {
                  answerDatagram(socket, paddingLength);
                }
              } catch (IOException expected) {
                // The test has closed the socket.
              }
            })
        .start();
  }

  private void answerDatagram(DatagramSocket socket, int paddingLength) throws IOException {
    byte[] buffer = new byte[DatagramToken.MAX_DATAGRAM_LENGTH];
    DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
    socket.receive(packet);
    datagramCount.incrementAndGet();
    byte[] datagram = Arrays.copyOf(buffer, packet.getLength());
    Cipher cipher = AesGcm.createCipher();
    SyncRequest request = SyncRequest.decode(TOKEN.decryptRequest(cipher, datagram));
    byte[] response =
        createResponse(
            request.packets().size(),
            Collections.nCopies(request.tokenCount(), TOKEN),
            new byte[paddingLength]);
    packet.setData(TOKEN.encryptResponse(cipher, new Random(), datagram, response));
    socket.send(packet);
  }

  private byte[] createResponse(int packetCount, List<DatagramToken> tokens, byte[] updates) {
    List<UploadResult> results = IntStream.range(0, packetCount).mapToObj(resultOfPacket).toList();
    return new SyncResponse(0, 0, results, tokens, null, null, null, updates).encode();
  }

  private UploadLog sendRequests(String members, int requestCount) {
    Workload workload = createWorkload("'packets_per_request': {'min': 4, 'max': 4}, " + members);
    History history = new SimulatedRun(workload).simulate().history;
    UploadLog log = history.addUploadLog(history.plan().timedUploads());
    currentLog = log;
    try (GatewayClient client =
        new GatewayClient(addresses, clientTls, ConnectionProfile.fromWorkload(workload))) {
      activity = client.getActivity();
      client.addTokens(Collections.nCopies(tokenCount, TOKEN));
      for (int request = 0; request < requestCount; request++) {
        UploadOperation.sendRequest(client, history, log, request, HistoryClock.getMicros()).join();
      }
    }
    return log;
  }

  private void answerRequest(int gateway, HttpExchange exchange) throws IOException {
    int packetCount = SyncRequest.decode(exchange.getRequestBody().readAllBytes()).packets().size();
    received.add(new ReceivedRequest(gateway, exchange.getRemoteAddress().getPort(), packetCount));
    if (silentGateway == gateway) {
      return;
    }
    // A client reads no further response once a hedged attempt has succeeded.
    if (!refusalScope.isEmpty() && currentLog.listRefusals().isEmpty()) {
      exchange.getResponseHeaders().add(RefusalScope.HEADER, refusalScope);
      exchange.sendResponseHeaders(429, -1);
      exchange.close();
      return;
    }
    byte[] body = createResponse(packetCount, List.of(), new byte[0]);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
