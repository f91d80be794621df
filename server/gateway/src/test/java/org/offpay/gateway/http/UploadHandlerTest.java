package org.offpay.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.gateway.packets.IntakeFixture.waitUntil;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.ApiJson;
import org.offpay.api.Problem;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.packets.FakeCluster;
import org.offpay.gateway.packets.IntakeFixture;
import org.offpay.gateway.packets.PacketCrypto;
import org.offpay.gateway.spool.Spool;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.transport.Scheduler;

@Timeout(120)
class UploadHandlerTest {
  private static final String HOST = "127.0.0.1";
  private static final long UPLOAD_SHARE_BYTES = 24 << 20;

  private final EventLoops eventLoops = new EventLoops("test", 1);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Socket> sockets = new ArrayList<>();
  private final BlockingQueue<ServerRequest> slowRequests = new LinkedBlockingQueue<>();
  private final AtomicLong clockNanos = new AtomicLong();
  private final ByteBudget budget = new ByteBudget(64 << 20, clockNanos::get);
  private FakeCluster cluster;
  private IntakeFixture gateway;
  private HttpListener listener;
  private int port;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    cluster = new FakeCluster(directory);
    startServer(new IntakeFixture(cluster, directory, 4 << 20));
  }

  private void startServer(IntakeFixture newGateway) throws IOException {
    gateway = newGateway;
    Route route = UploadHandler.createRoute(gateway.intake, gateway.registry);
    ListenerOptions options =
        new ListenerOptions("test", new Address(HOST, 0), Optional.empty(), 100, budget);
    listener =
        new HttpListener(
            options,
            List.of(route, new Route("PUT", "/slow", 33_000, slowRequests::add)),
            eventLoops,
            gateway.registry);
    port = listener.getPort();
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    eventLoops.close();
    gateway.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, UploadCodec.MAX_PACKET_COUNT})
  void post_validPackets_returnsOneVerdictEach(int count) throws Exception {
    HttpResponse<byte[]> response =
        postChunked(UploadCodec.encodeRequest(cluster.createPackets(0, count)));
    assertThat(UploadCodec.decodeResponse(response.body()))
        .hasSize(count)
        .hasOnlyElementsOfType(UploadResult.Decided.class);
  }

  @Test
  void post_truncatedBody_returns400AndSettlesNothing() throws Exception {
    HttpResponse<byte[]> response =
        postChunked(Arrays.copyOf(UploadCodec.encodeRequest(cluster.createPackets(0, 2)), 400));
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(ApiJson.readResponse(response.body(), Problem.class).detail())
        .contains("truncated: 400 bytes");
    assertThat(gateway.getUploadCount("processed")).isZero();
  }

  @Test
  void post_oversizedBody_returns413WithoutWaitingForIt() throws Exception {
    assertThat(postChunked(new byte[UploadCodec.MAX_REQUEST_LENGTH + 1]).statusCode())
        .isEqualTo(413);
    assertThat(sendRequest(1L << 40, new byte[0]).getInputStream().readNBytes(12))
        .asString(US_ASCII)
        .isEqualTo("HTTP/1.1 413");
  }

  @Test
  void post_clientHangsUpWhileShardIsDown_settlesLater() throws IOException {
    cluster.downShards.add(1);
    sendAndHangUp(cluster.createPackets(1, 10));
    waitUntil(() -> !gateway.spool.isEmpty());
    cluster.downShards.clear();
    waitUntil(() -> cluster.decisions.size() == 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void post_clientPipelinesUploadsAndLeaves_settlesEach(boolean isReset) throws IOException {
    cluster.commitGate = new CompletableFuture<>();
    Socket socket = openSocket();
    try (RawClient phone = new RawClient(socket)) {
      for (int count = 0; count < 5; count++) {
        byte[] body = UploadCodec.encodeRequest(cluster.createPackets(0, 20));
        phone.writePost("/v1/packets", body.length, body);
      }
      waitUntil(() -> cluster.decisions.size() == 20);
      socket.setSoLinger(isReset, 0);
    }
    cluster.commitGate.complete(null);

    waitUntil(() -> listener.getConnectionCount() == 0);
    waitUntil(() -> cluster.decisions.size() == 100);
  }

  @Test
  void post_clientHangsUpDuringOverload_settlesLater() throws IOException {
    CompletableFuture<Void> overload = gateway.overloadWorkers();
    sendAndHangUp(cluster.createPackets(1, 10));
    waitUntil(() -> !gateway.spool.isEmpty());
    waitUntil(() -> gateway.getUploadCount("refused") == 10);
    overload.complete(null);
    waitUntil(() -> cluster.decisions.size() == 10);
  }

  @Test
  void post_overloaded_returns429WithRetryAfter() throws Exception {
    CompletableFuture<Void> overload = gateway.overloadWorkers();
    HttpResponse<byte[]> response =
        postChunked(UploadCodec.encodeRequest(cluster.createPackets(0, 3)));
    overload.complete(null);
    assertThat(response.statusCode()).isEqualTo(429);
    assertThat(response.headers().firstValue("Retry-After")).contains("1");
    assertThat(response.headers().firstValue("Offpay-Refusal")).contains("gateway");
  }

  @Test
  void post_uploadShareIsFull_returns429WithGrowingRetryAfter(@TempDir Path directory)
      throws Exception {
    // Its time stands still, because every 100 ms another slot with a delay of 1 s would open.
    listener.close();
    gateway.close();
    Scheduler stoppedTime = new StoppedClock(cluster.getShardClient().getScheduler());
    Spool.Threads threads = new Spool.Threads(stoppedTime, stoppedTime, stoppedTime, () -> {});
    startServer(
        new IntakeFixture(
            cluster, PacketCrypto.REAL, registry -> new Spool(directory, 0, registry, threads)));
    assertThat(
            Stream.generate(() -> budget.tryReserve(WorkClass.UPLOAD, 0))
                .takeWhile(Objects::nonNull))
        .isNotEmpty();
    byte[] body = UploadCodec.encodeRequest(cluster.createPackets(0, 1));

    HttpResponse<byte[]> first = postChunked(body);
    IntStream.range(0, 2_000).forEach(unused -> gateway.intake.scheduleRetry(64));
    HttpResponse<byte[]> second = postChunked(body);

    assertThat(List.of(first.statusCode(), second.statusCode())).containsOnly(429);
    assertThat(first.headers().firstValue("Retry-After")).contains("1");
    assertThat(second.headers().firstValue("Retry-After")).contains("25");
    assertThat(cluster.decisions).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 150})
  void post_clientHangsUpWhileUploadShareIsFull_settlesOnceThereIsRoom(int count) throws Exception {
    ByteBudget.Lease wholeShare = budget.createLease(WorkClass.UPLOAD);
    wholeShare.forceResize(64 << 20);
    sendAndHangUp(cluster.createPackets(0, count));
    byte[] laterBody = UploadCodec.encodeRequest(cluster.createPackets(0, 1));
    assertThat(postChunked(laterBody).statusCode()).isEqualTo(429);
    // Only the refused packet is in the overflow log, and it settles without a repetition.
    waitUntil(() -> !cluster.decisions.isEmpty() && gateway.spool.isEmpty());
    assertThat(cluster.decisions).hasSize(1);

    wholeShare.release();

    waitUntil(() -> cluster.decisions.size() == count + 1);
  }

  @Test
  void close_uploadWaitsForFullShare_isSpooled() throws Exception {
    budget.createLease(WorkClass.UPLOAD).forceResize(UPLOAD_SHARE_BYTES);
    sendAndHangUp(cluster.createPackets(0, 150));
    assertSmallUploadIsRefused();

    listener.close();

    waitUntil(() -> cluster.decisions.size() == 150);
  }

  @Test
  void post_clientResetsWhileUploadShareIsFull_settlesOnceThereIsRoom() throws Exception {
    ByteBudget.Lease wholeShare = budget.createLease(WorkClass.UPLOAD);
    wholeShare.forceResize(UPLOAD_SHARE_BYTES);
    byte[] body = UploadCodec.encodeRequest(cluster.createPackets(0, 150));
    Socket socket = sendRequest(body.length, body);
    assertSmallUploadIsRefused();
    socket.setSoLinger(true, 0);
    socket.close();
    assertSmallUploadIsRefused();

    wholeShare.release();

    waitUntil(() -> cluster.decisions.size() == 150);
  }

  @Test
  void post_stalledUploadsHaveReservedAllRoom_passesThemBeforeTheyAreLate() throws Exception {
    for (int count = 0; count < 64; count++) {
      sendRequest(UploadCodec.MAX_REQUEST_LENGTH, new byte[20_000]);
    }
    assertThat(postChunked(UploadCodec.encodeRequest(List.of())).statusCode()).isEqualTo(200);

    // The budget's clock stands still, so no client is ever late.
    assertThat(postChunked(UploadCodec.encodeRequest(cluster.createPackets(0, 300))).statusCode())
        .isEqualTo(200);
  }

  @Test
  void post_manyShortPackets_needRoomForAsManyWholeOnes() throws Exception {
    budget.createLease(WorkClass.UPLOAD).forceResize(UPLOAD_SHARE_BYTES * 4 / 5);
    byte[] shortPackets = UploadCodec.encodeRequest(Collections.nCopies(1_024, new byte[4]));
    byte[] wholePackets = UploadCodec.encodeRequest(cluster.createPackets(0, 20));

    assertThat(postChunked(shortPackets).statusCode()).isEqualTo(429);
    assertThat(wholePackets.length).isGreaterThan(shortPackets.length);
    assertThat(postChunked(wholePackets).statusCode()).isEqualTo(200);
  }

  @Test
  void post_headsWithoutBodies_reserveNothing() throws Exception {
    for (int count = 0; count < 64; count++) {
      sendRequest(UploadCodec.MAX_REQUEST_LENGTH, new byte[1]);
    }

    assertThat(postChunked(UploadCodec.encodeRequest(cluster.createPackets(0, 200))).statusCode())
        .isEqualTo(200);
    waitUntil(() -> budget.getUsedRatio(WorkClass.UPLOAD) == 0);
  }

  @Test
  void post_stalledClientsExceedBudget_evictsOldestAndServesOthers() throws Exception {
    for (int count = 0; count < 64; count++) {
      sendRequest(UploadCodec.MAX_REQUEST_LENGTH, new byte[UploadCodec.MAX_REQUEST_LENGTH - 1]);
      assertThat(postChunked(UploadCodec.encodeRequest(List.of())).statusCode()).isEqualTo(200);
      clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
    }
    assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);
    assertThat(postChunked(UploadCodec.encodeRequest(cluster.createPackets(0, 100))).statusCode())
        .isEqualTo(200);
    assertThat(cluster.decisions).hasSize(100);
  }

  @Test
  void connect_backlogOfHungUpClients_isServedAndBacklogSettles() throws Exception {
    CompletableFuture<Void> overload = gateway.overloadWorkers();
    sendAndHangUp(cluster.createPackets(0, UploadCodec.MAX_PACKET_COUNT));
    sendAndHangUp(cluster.createPackets(1, UploadCodec.MAX_PACKET_COUNT));
    waitUntil(() -> gateway.getUploadCount("refused") == 2 * UploadCodec.MAX_PACKET_COUNT);

    assertThat(postChunked(UploadCodec.encodeRequest(List.of())).statusCode()).isEqualTo(200);

    overload.complete(null);
    waitUntil(() -> cluster.decisions.size() == 2 * UploadCodec.MAX_PACKET_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void post_pipelinedBehindSlowRequestAndClientLeaves_settlesAfterThatRequest(boolean isReset)
      throws Exception {
    byte[] body = UploadCodec.encodeRequest(cluster.createPackets(0, 20));
    Socket socket = openSocket();
    String slowHead = "PUT /slow HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";
    socket.getOutputStream().write(slowHead.getBytes(US_ASCII));
    ServerRequest slowRequest = slowRequests.take();
    writeRequest(socket, body.length, body);
    // The event loop answers this only after it has read what the socket had received.
    postChunked(UploadCodec.encodeRequest(List.of()));
    socket.setSoLinger(isReset, 0);
    socket.close();
    postChunked(UploadCodec.encodeRequest(List.of()));
    assertThat(cluster.decisions).isEmpty();

    slowRequest.sendResponse(ServerResponse.ofContent("text/plain", new byte[0]));

    waitUntil(() -> cluster.decisions.size() == 20);
  }

  private record StoppedClock(Scheduler thread) implements Scheduler {
    @Override
    public long getNowNanos() {
      return 0;
    }

    @Override
    public Instant getWallClockTime() {
      return Instant.EPOCH;
    }

    @Override
    public void scheduleTask(Runnable task, long delayNanos) {
      thread.scheduleTask(task, delayNanos);
    }
  }

  /** This takes 0.3 s, in which the same event loop reads what earlier clients have sent. */
  private void assertSmallUploadIsRefused() throws Exception {
    assertThat(postChunked(UploadCodec.encodeRequest(List.of())).statusCode()).isEqualTo(429);
  }

  private HttpResponse<byte[]> postChunked(byte[] body) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://" + HOST + ":" + port + "/v1/packets"))
            .POST(HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  private void sendAndHangUp(List<byte[]> packets) throws IOException {
    byte[] body = UploadCodec.encodeRequest(packets);
    sendRequest(body.length, body).close();
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    socket.setSoTimeout(60_000);
    return socket;
  }

  private Socket sendRequest(long declaredLength, byte[] body) throws IOException {
    return writeRequest(openSocket(), declaredLength, body);
  }

  private static Socket writeRequest(Socket socket, long declaredLength, byte[] body)
      throws IOException {
    socket
        .getOutputStream()
        .write(
            ("POST /v1/packets HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
                    + declaredLength
                    + "\r\n\r\n")
                .getBytes(US_ASCII));
    socket.getOutputStream().write(body);
    return socket;
  }
}
