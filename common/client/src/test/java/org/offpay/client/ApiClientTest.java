package org.offpay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import mockwebserver3.MockResponse;
import mockwebserver3.MockWebServer;
import okio.Buffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.wallet.DenyListUpdate;
import org.offpay.api.wallet.GatewayList;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;

class ApiClientTest {
  private static final VersionedPolicy POLICY = new VersionedPolicy(3, Policy.DEFAULT);
  private static final Problem UNAVAILABLE = Problem.of(ErrorCode.UNAVAILABLE, "shard 1");

  private final MockWebServer gateway = new MockWebServer();
  private ApiClient client;

  @BeforeEach
  void startGateway() throws IOException {
    gateway.start(InetAddress.getLoopbackAddress(), 0);
    client = new ApiClient(List.of(gateway.url("/").uri()), ClientTls.trustPlatform());
  }

  @AfterEach
  void stopGateway() {
    client.close();
    gateway.close();
  }

  @Test
  void execute_oneGatewayFails_usesTheOtherAndStays() throws IOException {
    try (MockWebServer failing = new MockWebServer()) {
      failing.start(InetAddress.getLoopbackAddress(), 0);
      enqueueJson(failing, 503, UNAVAILABLE);
      // A client starts at a random gateway.
      while (failing.getRequestCount() == 0) {
        try (ApiClient both =
            new ApiClient(
                List.of(failing.url("/").uri(), gateway.url("/").uri()),
                ClientTls.trustPlatform())) {
          for (int call = 0; call < 3; call++) {
            enqueueJson(gateway, 200, POLICY);
            assertThat(both.execute(BankCalls.getPolicy())).isEqualTo(POLICY);
          }
        }
      }
      assertThat(failing.getRequestCount()).isOne();
    }
  }

  @Test
  void execute_withRetryTimeout_retriesUnknownOutcomesButNotRefusals() {
    enqueueJson(gateway, 503, UNAVAILABLE);
    enqueueJson(gateway, 429, Problem.of(ErrorCode.OVERLOADED, "busy"));
    enqueueJson(gateway, 403, Problem.of(ErrorCode.FORBIDDEN, "wrong role"));
    assertThatThrownBy(
            () -> client.withRetryTimeout(Duration.ofMinutes(1)).execute(BankCalls.getPolicy()))
        .hasMessage("forbidden: wrong role");
    assertThat(gateway.getRequestCount()).isEqualTo(3);
  }

  @Test
  void execute_retryAfterExceedsTheTimeout_triesNoOtherGateway() {
    gateway.enqueue(
        new MockResponse.Builder()
            .code(429)
            .addHeader("Retry-After", "25")
            .body(new Buffer().write(ApiJson.write(Problem.of(ErrorCode.OVERLOADED, "busy"))))
            .build());
    enqueueJson(gateway, 200, POLICY);
    URI address = gateway.url("/").uri();

    try (ApiClient both = new ApiClient(List.of(address, address), ClientTls.trustPlatform())) {
      assertThatThrownBy(
              () -> both.withRetryTimeout(Duration.ofSeconds(20)).execute(BankCalls.getPolicy()))
          .isInstanceOfSatisfying(
              ApiException.class, refusal -> assertThat(refusal.getRetryAfter()).hasSeconds(25));
    }
    assertThat(gateway.getRequestCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"200,<html>", "403,<html>", "403,{}", "403,'{\"status\":403}'", "302,''"})
  void execute_responseNotFromGateway_isNoRefusal(int status, String body) {
    gateway.enqueue(new MockResponse.Builder().code(status).body(body).build());
    assertThatThrownBy(() -> client.execute(PublicCalls.getKeys())).isInstanceOf(IOException.class);
  }

  @Test
  void uploadPackets_fewerResultsThanPackets_fails() {
    gateway.enqueue(
        new MockResponse.Builder()
            .body(new Buffer().write(UploadCodec.encodeResponse(List.of())))
            .build());
    assertThatThrownBy(() -> client.execute(PublicCalls.uploadPackets(List.of(new byte[1]))))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("result count");
  }

  @Test
  void execute_gatewayNeverAnswers_usesAnotherBesideItAndStays() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        ApiClient both =
            new ApiClient(
                    List.of(
                        URI.create("http://127.0.0.1:" + paused.getLocalPort()),
                        gateway.url("/").uri()),
                    ClientTls.trustPlatform())
                .withResponseTimeout(Duration.ofHours(1))) {
      both.getSelector().setPreferredIndex(0);
      enqueueJson(gateway, 200, new DenyListUpdate(null));

      assertThat(both.execute(PublicCalls.getDenyList(0)).denyList()).isNull();
      assertThat(both.getSelector().selectFirst(System.nanoTime())).isOne();
    }
  }

  @Test
  void execute_serverErrorThenLastGatewayNeverAnswers_returnsToTheFirst() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        ApiClient both =
            new ApiClient(
                    List.of(
                        gateway.url("/").uri(),
                        URI.create("http://127.0.0.1:" + paused.getLocalPort())),
                    ClientTls.trustPlatform())
                .withResponseTimeout(Duration.ofHours(1))) {
      both.getSelector().setPreferredIndex(0);
      enqueueJson(gateway, 503, UNAVAILABLE);
      enqueueJson(gateway, 200, new DenyListUpdate(null));

      assertThat(both.execute(PublicCalls.getDenyList(0)).denyList()).isNull();
    }
  }

  @Test
  void execute_gatewayRefusesForItself_usesAnotherAtOnceAndStays() throws IOException {
    try (MockWebServer busy = new MockWebServer()) {
      busy.start(InetAddress.getLoopbackAddress(), 0);
      busy.enqueue(
          new MockResponse.Builder()
              .code(429)
              .addHeader("Retry-After", "25")
              .addHeader("Offpay-Refusal", "gateway")
              .body(new Buffer().write(ApiJson.write(Problem.of(ErrorCode.OVERLOADED, "busy"))))
              .build());
      try (ApiClient both =
          new ApiClient(
              List.of(busy.url("/").uri(), gateway.url("/").uri()), ClientTls.trustPlatform())) {
        for (int call = 0; call < 2; call++) {
          both.getSelector().setPreferredIndex(0);
          enqueueJson(gateway, 200, POLICY);
          assertThat(both.execute(BankCalls.getPolicy())).isEqualTo(POLICY);
        }
      }
      assertThat(busy.getRequestCount()).isOne();
    }
  }

  @Test
  @Timeout(20)
  void execute_longUploadToAGatewayThatIsReportedDown_isRepeatedWithoutWaitingForASlowLink()
      throws Exception {
    List<byte[]> packets = Collections.nCopies(1_000, new byte[300]);
    List<UploadResult> results =
        Collections.nCopies(packets.size(), UploadResult.Undecided.PENDING);
    try (ServerSocket paused = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      List<URI> urls =
          List.of(URI.create("http://127.0.0.1:" + paused.getLocalPort()), gateway.url("/").uri());
      GatewayList list =
          new GatewayList(
              List.of(
                  new GatewayList.Entry(0, urls.get(0).toString(), "a", true),
                  new GatewayList.Entry(1, urls.get(1).toString(), "b", false)));
      enqueueJson(gateway, 200, list);
      gateway.enqueue(
          new MockResponse.Builder()
              .body(new Buffer().write(UploadCodec.encodeResponse(results)))
              .build());
      try (ApiClient both = new ApiClient(urls, ClientTls.trustPlatform())) {
        both.getSelector().recordList(list, System.nanoTime() - TimeUnit.DAYS.toNanos(3));
        both.getSelector().setPreferredIndex(0);

        assertThat(both.execute(PublicCalls.uploadPackets(packets))).isEqualTo(results);
      }
    }
    assertThat(gateway.takeRequest().getTarget()).isEqualTo("/v1/gateways");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/off%20pay", "/off%20pay/"})
  void execute_urlWithPath_keepsItAsAPrefix(String path) throws Exception {
    enqueueJson(gateway, 200, POLICY);
    try (ApiClient prefixed =
        new ApiClient(List.of(gateway.url(path).uri()), ClientTls.trustPlatform())) {
      prefixed.execute(BankCalls.getPolicy());
    }
    assertThat(gateway.takeRequest().getTarget()).isEqualTo("/off%20pay/v1/bank/policy");
  }

  @Test
  void execute_loneUrlIsUnavailable_retriesOnANewConnection() throws Exception {
    enqueueJson(gateway, 503, UNAVAILABLE);
    enqueueJson(gateway, 200, POLICY);

    client.withRetryTimeout(Duration.ofMinutes(1)).execute(BankCalls.getPolicy());

    assertThat(gateway.takeRequest().getConnectionIndex())
        .isNotEqualTo(gateway.takeRequest().getConnectionIndex());
  }

  @Test
  void execute_slowBankCall_isNotRepeated() throws IOException {
    gateway.enqueue(
        new MockResponse.Builder()
            .headersDelay(1_500, TimeUnit.MILLISECONDS)
            .body(new Buffer().write(ApiJson.write(POLICY)))
            .build());
    URI address = gateway.url("/").uri();

    try (ApiClient both = new ApiClient(List.of(address, address), ClientTls.trustPlatform())) {
      assertThat(both.execute(BankCalls.getPolicy())).isEqualTo(POLICY);
    }
    assertThat(gateway.getRequestCount()).isOne();
  }

  @Test
  void execute_responseTrickles_failsAtTheDeadline() {
    gateway.enqueue(
        new MockResponse.Builder()
            .body(" ".repeat(100_000))
            .throttleBody(100, 500, TimeUnit.MILLISECONDS)
            .build());

    assertThatThrownBy(
            () -> client.withResponseTimeout(Duration.ofSeconds(2)).execute(PublicCalls.getKeys()))
        .isInstanceOf(IOException.class)
        .hasCauseInstanceOf(SocketTimeoutException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1799454262778", "-1", "Fri, 31 Dec 2027 23:59:59 GMT"})
  void execute_proxyErrorWithUnusualRetryAfter_triesAnotherGateway(String retryAfter)
      throws IOException {
    gateway.enqueue(
        new MockResponse.Builder().code(503).addHeader("Retry-After", retryAfter).build());
    enqueueJson(gateway, 200, POLICY);
    URI address = gateway.url("/").uri();

    try (ApiClient both = new ApiClient(List.of(address, address), ClientTls.trustPlatform())) {
      assertThat(both.execute(BankCalls.getPolicy())).isEqualTo(POLICY);
    }
  }

  @ParameterizedTest
  @CsvSource({"PENDING,false", "RETRY,false", "PENDING,true", "RETRY,true"})
  void execute_undecidedPacket_sendsNextCallToAnotherGateway(
      UploadResult.Undecided result, boolean isSync) throws IOException {
    List<byte[]> packets = List.of(new byte[100]);
    SyncRequest request = new SyncRequest(packets, 0, null, null);
    ApiCall<?> call =
        isSync ? PublicCalls.synchronize(request) : PublicCalls.uploadPackets(packets);
    byte[] body =
        isSync
            ? new SyncResponse(0, 0, List.of(result), List.of(), null, null, null, new byte[0])
                .encode()
            : UploadCodec.encodeResponse(List.of(result));
    gateway.enqueue(new MockResponse.Builder().body(new Buffer().write(body)).build());
    URI address = gateway.url("/").uri();

    try (ApiClient both = new ApiClient(List.of(address, address), ClientTls.trustPlatform())) {
      both.getSelector().setPreferredIndex(0);
      both.execute(call);

      assertThat(both.getSelector().selectFirst(System.nanoTime())).isOne();
    }
  }

  @Test
  @Timeout(12)
  void execute_silentGatewayBeforeUnreachableOnes_skipsThoseAtOnce() throws IOException {
    enqueueJson(gateway, 200, new DenyListUpdate(null));
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket unreachable = new Socket()) {
      unreachable.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      List<URI> addresses = new ArrayList<>();
      addresses.add(URI.create("http://127.0.0.1:" + silent.getLocalPort()));
      addresses.addAll(
          Collections.nCopies(8, URI.create("http://127.0.0.1:" + unreachable.getLocalPort())));
      addresses.add(gateway.url("/").uri());
      try (ApiClient all = new ApiClient(addresses, ClientTls.trustPlatform())) {
        all.getSelector().setPreferredIndex(0);

        assertThat(all.execute(PublicCalls.getDenyList(0))).isEqualTo(new DenyListUpdate(null));
      }
    }
  }

  private static void enqueueJson(MockWebServer server, int status, Object body) {
    server.enqueue(
        new MockResponse.Builder()
            .code(status)
            .body(new Buffer().write(ApiJson.write(body)))
            .build());
  }
}
