package org.offpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.budget.ByteBudget;

@Timeout(120)
class HttpListenerTest {
  private static final int MAX_CONNECTION_COUNT = 16;

  /** The rest of the limit is reserved for accepted sockets that are not yet registered. */
  private static final int MAX_OPEN_COUNT = 13;

  private static final int MAX_ECHO_BYTES = 100_000;
  private static final int LARGE_BYTES = 16 << 20;
  private static final ServerResponse EMPTY = ServerResponse.ofContent("text/plain", new byte[0]);

  private final EventLoops eventLoops = new EventLoops("test", 1);
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final BlockingQueue<ServerRequest> heldRequests = new LinkedBlockingQueue<>();

  private final AtomicLong budgetClockNanos = new AtomicLong();

  /** Its share for reads is half full with three large requests. */
  private final ByteBudget budget =
      new ByteBudget(24L * LARGE_BYTES + (1 << 20), budgetClockNanos::get);

  private final List<RawClient> clients = new ArrayList<>();
  private HttpListener listener;

  @BeforeEach
  void startListener() throws IOException {
    RequestHandler describe =
        request ->
            request.sendResponse(
                ServerResponse.ofJson(List.of(request.getPathParameters(), request.parseQuery())));
    List<Route> routes =
        List.of(
            new Route("GET", "/items/{id}", 0, describe),
            new Route(
                "GET",
                "/slow",
                0,
                request -> {
                  LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(30));
                  request.sendResponse(EMPTY);
                }),
            new Route(
                "POST",
                "/echo",
                MAX_ECHO_BYTES,
                request ->
                    request.sendResponse(
                        ServerResponse.ofContent("text/plain", request.takeBody()))),
            new Route("POST", "/held", LARGE_BYTES, heldRequests::add));
    listener =
        new HttpListener(
            new ListenerOptions(
                "test",
                new Address("127.0.0.1", 0),
                Optional.empty(),
                MAX_CONNECTION_COUNT,
                budget),
            routes,
            eventLoops,
            registry);
  }

  @AfterEach
  void stopListener() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    eventLoops.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void pipelinedRequests_randomFragments_getOneResponseEachInOrder(long seed) throws Exception {
    Random random = new Random(seed);
    StringBuilder stream = new StringBuilder();
    List<String> expectedTexts = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      String body = index + "x".repeat(random.nextInt(1 << random.nextInt(19)));
      boolean isRouted = random.nextInt(5) > 0;
      stream.append(isRouted ? "POST /echo" : "POST /absent").append(" HTTP/1.1\r\nHost: a\r\n");
      stream.append(
          random.nextBoolean()
              ? "Content-Length: %d\r\n\r\n%s".formatted(body.length(), body)
              : "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"
                  .formatted(body.length(), body));
      String routedText = body.length() > MAX_ECHO_BYTES ? "request_too_large" : body;
      expectedTexts.add(isRouted ? routedText : "not_found");
    }
    RawClient client = connect();
    FutureTask<Void> writer =
        new FutureTask<>(
            () -> {
              for (int start = 0, end; start < stream.length(); start = end) {
                end =
                    Math.min(stream.length(), start + 1 + random.nextInt(1 << random.nextInt(16)));
                client.writeText(stream.substring(start, end));
              }
              return null;
            });
    new Thread(writer).start();

    for (String expectedText : expectedTexts) {
      assertThat(client.readResponse().body()).contains(expectedText);
    }
    writer.get();
  }

  @Test
  void pipelinedRequests_firstInProgress_secondIsNotStarted() throws Exception {
    RawClient client = connect().writeText("POST /held HTTP/1.1\r\nHost: a\r\n\r\n".repeat(2));
    ServerRequest first = heldRequests.take();
    assertServed(connect());
    assertThat(heldRequests).isEmpty();

    first.sendResponse(EMPTY);
    heldRequests.take().sendResponse(EMPTY);

    assertThat(client.readResponse().status()).isEqualTo(200);
    assertThat(client.readResponse().status()).isEqualTo(200);
  }

  @Test
  void isConnected_clientDisconnectsDuringRequest_becomesFalse() throws Exception {
    RawClient client = connect();
    ServerRequest request = startHeldRequest(client, 0);
    assertThat(request.isConnected()).isTrue();

    client.close();

    await().until(() -> !request.isConnected());
    request.sendResponse(EMPTY);
    await().until(() -> listener.getConnectionCount() == 0);
  }

  @Test
  void accept_atLimit_evictsLongestIdleButNoRequestInProgress() throws Exception {
    RawClient busy = connect();
    ServerRequest request = startHeldRequest(busy, 0);
    RawClient recentlyUsed = connect();
    RawClient silent = connect();
    RawClient abandoned = assertServed(connect());
    while (clients.size() < MAX_OPEN_COUNT) {
      assertServed(connect());
    }
    assertServed(recentlyUsed);

    assertServed(connect());
    assertServed(connect());

    assertThat(silent.isClosedByServer()).isTrue();
    assertThat(abandoned.isClosedByServer()).isTrue();
    assertThat(getDropCount("connection_limit")).isEqualTo(2);
    assertServed(recentlyUsed);
    request.sendResponse(EMPTY);
    assertThat(busy.readResponse().status()).isEqualTo(200);
  }

  @Test
  void accept_allConnectionsBusy_closesNewConnection() throws Exception {
    List<ServerRequest> requests = new ArrayList<>();
    while (clients.size() < MAX_OPEN_COUNT) {
      requests.add(startHeldRequest(connect(), 0));
    }

    assertThat(connect().isClosedByServer()).isTrue();
    assertThat(requests).allMatch(ServerRequest::isConnected);
  }

  @Test
  void accept_backlogOfSeveralSeconds_refusesAndCountsTheExcess() throws Exception {
    while (clients.size() < 200) {
      connect().writeText("GET /slow HTTP/1.0\r\n\r\n");
    }

    int refusedCount = 0;
    for (RawClient client : clients) {
      refusedCount += client.isClosedByServer() ? 1 : 0;
    }

    assertThat(refusedCount).isBetween(100, 199);
    await().until(() -> getDropCount("overload") >= 100);
    assertServed(connect());
  }

  @Test
  void accept_slowStart_limitGrowsWithServedRequestsUntilItEnds() throws Exception {
    listener.setSlowStart(true);
    while (clients.size() < 8) {
      assertServed(connect());
    }
    assertThat(connect().isClosedByServer()).isTrue();

    for (RawClient client : clients.subList(0, 8)) {
      assertServed(client);
    }
    assertServed(connect());
    assertThat(connect().isClosedByServer()).isTrue();

    listener.setSlowStart(false);
    assertServed(connect());
  }

  @Test
  void post_largeRequestsHoldBudget_refusesOnlyLargeOnesUntilAnswered() throws Exception {
    ServerRequest first = startHeldRequest(connect(), LARGE_BYTES);
    startHeldRequest(connect(), LARGE_BYTES);
    startHeldRequest(connect(), LARGE_BYTES);
    clients.get(0).close();
    await().until(() -> !first.isConnected());
    RawClient client = connect();

    client.writePost("/held", LARGE_BYTES, new byte[LARGE_BYTES]);
    assertThat(client.readResponse().status()).as("after a disconnect").isEqualTo(429);
    assertThat(sendEcho(client, MAX_ECHO_BYTES)).isEqualTo(200);

    first.sendResponse(EMPTY);
    assertThat(startHeldRequest(client, LARGE_BYTES).takeBody()).hasSize(LARGE_BYTES);
  }

  @Test
  void post_stalledBodiesHoldBudget_evictsOldestAndLeaksNothing() throws Exception {
    budget.registerMetrics(registry);
    Gauge usedRatio = registry.get("offpay.gateway.budget.used.ratio").tag("class", "read").gauge();
    for (int count = 1; count <= 3; count++) {
      connect().writePost("/held", LARGE_BYTES, new byte[LARGE_BYTES - 1]);
      double expectedRatio = count / 6.1;
      await().until(() -> usedRatio.value() > expectedRatio);
    }
    budgetClockNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));

    startHeldRequest(connect(), LARGE_BYTES).sendResponse(EMPTY);

    assertThat(clients.get(0).isClosedByServer()).isTrue();
    assertThat(getDropCount("buffer_limit")).isEqualTo(1);
    for (RawClient client : clients) {
      client.close();
    }
    await().until(() -> usedRatio.value() == 0);
  }

  @Test
  void post_smallRequestBehindLargeOnes_isHandledFirst() throws Exception {
    int largeLength = AcceptedConnection.MAX_SMALL_BODY_BYTES + 1;
    List<Integer> lengths = List.of(largeLength, largeLength, 1);
    while (clients.size() < lengths.size()) {
      assertServed(connect());
    }
    CompletableFuture<Void> loopBlocked = new CompletableFuture<>();
    CompletableFuture<Void> requestsSent = new CompletableFuture<>();
    eventLoops
        .listLoops()
        .get(0)
        .execute(
            () -> {
              loopBlocked.complete(null);
              requestsSent.join();
            });
    loopBlocked.join();

    for (int index = 0; index < lengths.size(); index++) {
      clients.get(index).writePost("/held", lengths.get(index), new byte[lengths.get(index)]);
    }
    requestsSent.complete(null);

    for (int expectedLength : List.of(1, largeLength, largeLength)) {
      assertThat(heldRequests.take().takeBody()).hasSize(expectedLength);
    }
  }

  @Test
  void sendResponse_clientsDoNotRead_evictsOldestAtBufferLimit() throws Exception {
    ServerResponse large = ServerResponse.ofContent("text/plain", new byte[LARGE_BYTES]);
    for (int index = 0; index < 4; index++) {
      ServerRequest request = startHeldRequest(connect(), 0);
      budgetClockNanos.addAndGet(TimeUnit.SECONDS.toNanos(5));
      request.sendResponse(large);
    }

    await().until(() -> getDropCount("buffer_limit") == 1);
    assertThat(clients.get(0).readResponse().body().length()).isLessThan(LARGE_BYTES);
    assertThat(clients.get(3).readResponse().body().length()).isEqualTo(LARGE_BYTES);
  }

  @Test
  void sendResponse_readersProgress_evictsOnlyTheOneThatStalled() throws Exception {
    ServerResponse large = ServerResponse.ofContent("text/plain", new byte[LARGE_BYTES]);
    for (int index = 0; index < 3; index++) {
      startHeldRequest(connect().limitReceiveBuffer(), 0).sendResponse(large);
      clients.get(index).readHead();
    }
    assertServed(connect());
    budgetClockNanos.addAndGet(TimeUnit.SECONDS.toNanos(10));
    assertThat(clients.get(0).skipBytes(LARGE_BYTES / 2)).isEqualTo(LARGE_BYTES / 2);

    startHeldRequest(connect(), 0).sendResponse(large);

    await().until(() -> getDropCount("buffer_limit") == 1);
    assertThat(clients.get(0).skipBytes(LARGE_BYTES / 2)).isEqualTo(LARGE_BYTES / 2);
  }

  @Test
  void close_requestInProgress_isAnsweredFirst() throws Exception {
    RawClient idle = assertServed(connect());
    RawClient busy = connect();
    ServerRequest request = startHeldRequest(busy, 0);

    CompletableFuture<Void> closure = CompletableFuture.runAsync(listener::close);
    assertThat(idle.isClosedByServer()).isTrue();
    request.sendResponse(EMPTY);

    assertThat(busy.readResponse().headers()).containsEntry("Connection", "close");
    assertThat(busy.isClosedByServer()).isTrue();
    closure.join();
  }

  private RawClient connect() throws IOException {
    RawClient client = new RawClient(listener.getPort(), SocketFactory.getDefault());
    clients.add(client);
    return client;
  }

  private ServerRequest startHeldRequest(RawClient client, int length) throws Exception {
    client.writePost("/held", length, new byte[length]);
    return heldRequests.take();
  }

  private static int sendEcho(RawClient client, int length) throws IOException {
    return client.writePost("/echo", length, new byte[length]).readResponse().status();
  }

  private static RawClient assertServed(RawClient client) throws IOException {
    assertThat(client.writeGet("/items/1").readResponse().status()).isEqualTo(200);
    return client;
  }

  private double getDropCount(String reason) {
    return registry
        .get("offpay.gateway.connections.dropped")
        .tag("reason", reason)
        .counter()
        .count();
  }
}
