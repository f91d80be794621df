package org.offpay.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import mockwebserver3.MockResponse;
import mockwebserver3.MockWebServer;
import okhttp3.EventListener;
import okhttp3.OkHttpClient;
import okio.Buffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.offpay.api.ApiJson;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.VersionedPolicy;

/** Delays the first attempt's name lookup, which is silence before it has a connection. */
class HedgedCallTest {
  private static final VersionedPolicy POLICY = new VersionedPolicy(3, Policy.DEFAULT);

  private final MockWebServer gateway = new MockWebServer();
  private final CompletableFuture<Boolean> firstLookup = new CompletableFuture<>();

  @BeforeEach
  void startGateway() throws IOException {
    gateway.start(InetAddress.getLoopbackAddress(), 0);
    for (int index = 0; index < 2; index++) {
      gateway.enqueue(
          new MockResponse.Builder()
              .headersDelay(500, TimeUnit.MILLISECONDS)
              .body(new Buffer().write(ApiJson.write(POLICY)))
              .build());
    }
  }

  @AfterEach
  void stopGateway() {
    firstLookup.complete(true);
    gateway.close();
  }

  @Test
  void execute_firstAttemptConnectsAfterTheSecond_sendsOneRequest() throws IOException {
    CompletableFuture<Boolean> unused =
        CompletableFuture.supplyAsync(() -> awaitRequest() && firstLookup.complete(true));
    URI url = gateway.url("/").newBuilder().host("gateway.test").build().uri();
    GatewaySelector selector =
        new GatewaySelector(new GatewayDirectory(List.of(url, url)), 0, new Random(1));
    HedgedCall<VersionedPolicy> call =
        new HedgedCall<>(
            this::createClient,
            selector,
            new GatewayFailover(selector, new Random(1)),
            BankCalls.getPolicy());

    assertThat(call.execute()).isEqualTo(POLICY);

    assertThat(call.getFinishedIndex()).isOne();
    assertThat(firstLookup).isDone();
    assertThat(gateway.getRequestCount()).isOne();
  }

  private boolean awaitRequest() {
    try {
      return gateway.takeRequest(30, TimeUnit.SECONDS) != null;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private OkHttpClient createClient(int attemptIndex) {
    return new OkHttpClient.Builder()
        .eventListenerFactory(call -> call.request().tag(EventListener.class))
        .proxy(Proxy.NO_PROXY)
        .dns(
            host -> {
              if (attemptIndex == 0) {
                firstLookup.join();
              }
              return List.of(InetAddress.getLoopbackAddress());
            })
        .build();
  }
}
