package org.offpay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import mockwebserver3.MockResponse;
import mockwebserver3.MockWebServer;
import okio.Buffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.wallet.GatewayList;
import org.offpay.protocol.BankId;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.TokenKeys;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Undecided;

/** The choice between gateways and transports when one of them refuses. */
class SyncClientTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final SecureRandom random = new SecureRandom();
  private final TokenKeys keys =
      new TokenKeys(BankId.fromRootKey(new byte[32]), 1, SecretBytes.generate(random));
  private final TokenStore tokens = TokenStore.createVolatile();
  private MockWebServer https;
  private DatagramSocket udp;

  @BeforeEach
  void startGateway() throws IOException {
    while (udp == null) {
      https = new MockWebServer();
      https.start(LOOPBACK, 0);
      try {
        udp = new DatagramSocket(https.getPort(), LOOPBACK);
      } catch (BindException portInUse) {
        https.close();
      }
    }
  }

  @AfterEach
  void stopGateway() {
    udp.close();
    https.close();
  }

  @Test
  void synchronize_secondGatewayRefusesWhileTheFirstWorks_returnsTheFirstsAnswer()
      throws IOException {
    https.enqueue(
        new MockResponse.Builder()
            .headersDelay(1_500, TimeUnit.MILLISECONDS)
            .body(new Buffer().write(encodeResponse(0, Undecided.PENDING)))
            .build());
    https.enqueue(createOverloadResponse());
    URI address = https.url("/").uri();

    assertThat(uploadPacket(new ApiClient(List.of(address, address), ClientTls.trustPlatform())))
        .isEqualTo(Undecided.PENDING);
  }

  @Test
  void synchronize_datagramIsLostAndHttpsRefuses_takesTheAnswerToTheRepetition()
      throws IOException {
    https.enqueue(createOverloadResponse());
    serveDatagrams(index -> index == 0 ? null : encodeResponse(0, Undecided.PENDING), 300);

    assertThat(uploadPacket(createClient())).isEqualTo(Undecided.PENDING);
  }

  @Test
  void synchronize_datagramIsRefusedForOverload_waitsAndSendsAnotherDatagram() throws IOException {
    serveDatagrams(
        index ->
            index == 0 ? encodeResponse(1, Undecided.RETRY) : encodeResponse(0, Undecided.PENDING),
        0);

    assertThat(uploadPacket(createClient().withRetryTimeout(Duration.ofMinutes(1))))
        .isEqualTo(Undecided.PENDING);
    assertThat(tokens.takeToken()).isEmpty();
  }

  @Test
  void synchronize_gatewayResetsNewConnections_triesNoSmallerRequest() throws IOException {
    AtomicInteger connectionCount = new AtomicInteger();
    try (ServerSocket listener = new ServerSocket(0, 8, LOOPBACK)) {
      runInBackground(
          () -> {
            try (Socket connection = listener.accept()) {
              connectionCount.incrementAndGet();
              connection.setSoLinger(true, 0);
            }
          });
      ApiClient client =
          new ApiClient(
              List.of(URI.create("https://127.0.0.1:" + listener.getLocalPort())),
              ClientTls.trustPlatform());

      assertThatThrownBy(() -> uploadPacket(client)).isInstanceOf(IOException.class);
    }
    assertThat(connectionCount).hasValue(1);
  }

  @Test
  void synchronize_gatewayRefusesVersion2_repeatsAndContinuesInVersion1() throws Exception {
    https.enqueue(
        new MockResponse.Builder()
            .code(400)
            .body(
                new Buffer().write(ApiJson.write(Problem.of(ErrorCode.INVALID_REQUEST, "version"))))
            .build());
    try (ApiClient gateways = createClient()) {
      SyncClient client = new SyncClient(gateways, tokens);
      for (int callIndex = 0; callIndex < 2; callIndex++) {
        https.enqueue(
            new MockResponse.Builder()
                .body(new Buffer().write(encodeResponse(0, Undecided.PENDING)))
                .build());
        assertThat(
                client.synchronize(List.of(new byte[300]), (response, isDatagram) -> {}).results())
            .containsExactly(Undecided.PENDING);
      }
    }

    for (int expectedVersion : new int[] {2, 1, 1}) {
      assertThat((int) https.takeRequest().getBody().getByte(0)).isEqualTo(expectedVersion);
    }
  }

  @Test
  void synchronize_severalGateways_fetchesTheirSitesOnceAndKnowsThemAfterARestart()
      throws IOException {
    List<URI> urls = List.of(https.url("/a").uri(), https.url("/b").uri());
    GatewayList list =
        new GatewayList(List.of(new GatewayList.Entry(7, urls.get(0).toString(), "east", false)));
    AtomicReference<GatewayList> stored = new AtomicReference<>();
    GatewayListStore lists =
        new GatewayListStore() {
          @Override
          public Optional<GatewayList> findList() {
            return Optional.ofNullable(stored.get());
          }

          @Override
          public void storeList(GatewayList newList) {
            stored.set(newList);
          }
        };
    byte[] response = encodeResponse(0, Undecided.PENDING);
    for (byte[] body : List.of(response, ApiJson.write(list), response)) {
      https.enqueue(new MockResponse.Builder().body(new Buffer().write(body)).build());
    }

    for (int processIndex = 0; processIndex < 2; processIndex++) {
      try (ApiClient gateways = new ApiClient(urls, ClientTls.trustPlatform())) {
        new SyncClient(gateways, tokens, lists)
            .synchronize(List.of(new byte[300]), (answer, isDatagram) -> {});
        assertThat(gateways.getSelector().getDirectory().getList()).isEqualTo(list);
      }
    }
    assertThat(https.getRequestCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendDueDatagrams_firstAddressOfTheNameIsClosedOrSilent_usesTheSecond(boolean isSilent)
      throws IOException {
    InetAddress firstAddress = InetAddress.getAllByName("127.0.0.2")[0];
    serveDatagrams(index -> encodeResponse(0, Undecided.PENDING), 0);
    GatewaySelector selector =
        new GatewaySelector(
            new GatewayDirectory(List.of(URI.create("https://gateway.test:" + https.getPort()))),
            0,
            random);
    DatagramExchange exchange =
        new DatagramExchange(
            AesGcm.createCipher(),
            random,
            keys.issueToken(random),
            new SyncRequest(List.of(new byte[300]), 0, null, null),
            0,
            selector,
            0);

    try (DatagramSocket silent = new DatagramSocket(null);
        DatagramSockets sockets =
            new DatagramSockets(selector, host -> List.of(firstAddress, LOOPBACK))) {
      if (isSilent) {
        silent.bind(new InetSocketAddress(firstAddress, https.getPort()));
      }
      for (long waitNanos = 1; waitNanos > 0; ) {
        sockets.receiveAnswers(exchange, waitNanos);
        sockets.sendDueDatagrams(exchange, System.nanoTime());
        waitNanos = exchange.getWaitNanos(System.nanoTime());
      }
    }

    assertThat(exchange.hasAnswer()).isTrue();
    assertThat(selector.getAddressIndex(0)).isOne();
  }

  private ApiClient createClient() {
    return new ApiClient(
        List.of(URI.create("http://127.0.0.1:" + https.getPort())), ClientTls.trustPlatform());
  }

  private UploadResult uploadPacket(ApiClient gateways) throws IOException {
    try (gateways) {
      return new SyncClient(gateways, tokens)
          .synchronize(List.of(new byte[300]), (response, isDatagram) -> {})
          .results()
          .get(0);
    }
  }

  /**
   * Gives the phone two tokens. {@code responses} maps a datagram's index to its response or null.
   */
  private void serveDatagrams(IntFunction<byte[]> responses, long delayMillis) {
    tokens.addTokens(List.of(keys.issueToken(random), keys.issueToken(random)));
    AtomicInteger count = new AtomicInteger();
    runInBackground(
        () -> {
          byte[] buffer = new byte[DatagramToken.MAX_DATAGRAM_LENGTH];
          DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
          udp.receive(packet);
          byte[] response = responses.apply(count.getAndIncrement());
          if (response != null) {
            byte[] datagram = Arrays.copyOf(buffer, packet.getLength());
            byte[] answer =
                keys.recoverToken(datagram)
                    .encryptResponse(AesGcm.createCipher(), random, datagram, response);
            Thread.sleep(delayMillis);
            udp.send(new DatagramPacket(answer, answer.length, packet.getSocketAddress()));
          }
        });
  }

  private interface ServerStep {
    void run() throws IOException, InterruptedException;
  }

  private static void runInBackground(ServerStep step) {
    ClientThreads.EXECUTOR.execute(
        () -> {
          try {
            while (true) {
              step.run();
            }
          } catch (IOException | InterruptedException closed) {
            // The test has ended.
          }
        });
  }

  private static byte[] encodeResponse(int retryAfterSeconds, UploadResult result) {
    return new SyncResponse(
            1, retryAfterSeconds, List.of(result), List.of(), null, null, null, new byte[0])
        .encode();
  }

  private static MockResponse createOverloadResponse() {
    return new MockResponse.Builder()
        .code(429)
        .addHeader("Retry-After", "5")
        .body(new Buffer().write(ApiJson.write(Problem.of(ErrorCode.OVERLOADED, "busy"))))
        .build();
  }
}
