package org.offpay.gateway;

import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.offpay.api.PublicEndpoints;
import org.offpay.gateway.http.Listeners;
import org.offpay.gateway.http.Listeners.Listener;
import org.offpay.gateway.http.UploadHandler;
import org.offpay.gateway.packets.Cluster;
import org.offpay.gateway.packets.CryptoWorkers;
import org.offpay.gateway.packets.PacketPipeline;
import org.offpay.gateway.spool.Spool;
import org.offpay.keyring.OnlineKeys;
import org.offpay.ledger.api.Decision;
import org.offpay.nativecrypto.NativeCryptoProvider;
import org.offpay.nativecrypto.SyntheticPayer;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.rpc.cache.VerdictCacheService;
import org.offpay.rpc.config.Address;
import org.offpay.rpc.monitoring.MonitoringServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs uploads through a private copy of the packet path, so that the JIT compiler has compiled it
 * before the first real request. The copy has throwaway keys, a loopback port and no ledger.
 */
final class WarmUp {
  private static final Logger logger = LoggerFactory.getLogger(WarmUp.class);
  private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();
  private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long REQUEST_TIMEOUT_SECONDS = 30;
  private static final int ROUND_COUNT = 2_000;
  private static final int REQUESTS_PER_ROUND = 4;
  private static final int MAX_PACKETS_PER_REQUEST = 8;

  /** Packets are reused after they have left the cache. */
  private static final int PACKET_COUNT = 1024;

  private static final int CACHE_CAPACITY = PACKET_COUNT / 4;

  /** Settles every payment at once. */
  private record LoopbackCluster(
      OnlineKeys getKeys, VerdictCacheService cache, Executor cacheThread) implements Cluster {
    @Override
    public boolean hasShard(int shard) {
      return true;
    }

    @Override
    public CompletableFuture<?> confirmDocuments() {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public int selectCacheNode(PacketDigest digest) {
      return 0;
    }

    @Override
    public CompletableFuture<byte[]> callCacheNode(
        int nodeId, Supplier<byte[]> request, long timeoutMillis) {
      return CompletableFuture.supplyAsync(() -> cache.answerRequest(request.get()), cacheThread);
    }

    @Override
    public CompletableFuture<long[]> decidePayments(
        int shard, byte[] payments, boolean isSpooled, long timeoutMillis) {
      long[] decisions = new long[payments.length / Decision.PAYMENT_LENGTH];
      Arrays.fill(decisions, Decision.pack(Outcome.SETTLED, getKeys.getSigner().keyId(), 1));
      return CompletableFuture.completedFuture(decisions);
    }
  }

  private WarmUp() {}

  /** Warms up for at most 4 s. A failure only costs speed, so it is logged. */
  static void warmUpPacketPath(Listeners listeners, CryptoWorkers workers, Path spoolDirectory) {
    OnlineKeys keys = OnlineKeys.generateThrowaway(NativeCryptoProvider.INSTANCE);
    MeterRegistry registry = MonitoringServer.createRegistry();
    try (Spool spool = new Spool(spoolDirectory, 0, registry)) {
      PacketPipeline pipeline =
          new PacketPipeline(
              new LoopbackCluster(
                  keys,
                  new VerdictCacheService(CACHE_CAPACITY),
                  task -> listeners.getVertx().runOnContext(unused -> task.run())),
              workers,
              spool,
              CACHE_CAPACITY,
              registry);
      try (Listener listener =
          listeners.startPublicListener(
              new Address(HOST, 0),
              () -> new UploadHandler(pipeline, Router.router(listeners.getVertx()), registry))) {
        HttpClient client =
            listeners.getVertx().createHttpClient(createClientOptions(listener.getPort()));
        uploadPackets(client, createPackets(keys));
        client.close();
      }
    } catch (IOException | RuntimeException e) {
      logger.warn("Warm-up failed, so the first requests will be slow", e);
    }
  }

  private static List<byte[]> createPackets(OnlineKeys keys) {
    SyntheticPayer payer =
        new SyntheticPayer(
            keys.getPublicKeys().findCurrentKey(KeyPurpose.SEALING, 0).orElseThrow(),
            keys.getAddressKey());
    List<byte[]> packets =
        IntStream.range(0, PACKET_COUNT).mapToObj(index -> payer.createPacket(index % 3)).toList();
    // A branch that was never taken is compiled as a trap, which the first damaged packet would
    // hit.
    for (int index = 0; index < PacketHeader.PACKET_LENGTH; index += 40) {
      packets.get(index)[index] ^= 2;
    }
    return packets;
  }

  private static void uploadPackets(HttpClient client, List<byte[]> packets) {
    long startNanos = System.nanoTime();
    Random random = new Random();
    int first = 0;
    for (int round = 0;
        round < ROUND_COUNT && System.nanoTime() - startNanos < MAX_DURATION_NANOS;
        round++) {
      List<Future<Buffer>> responses = new ArrayList<>();
      for (int index = 0; index < REQUESTS_PER_ROUND; index++) {
        int count = 1 + random.nextInt(MAX_PACKETS_PER_REQUEST);
        responses.add(
            sendRequest(client, packets.subList(first, first + count), /* keepAlive= */ index > 0));
        // Consecutive requests overlap, which makes copies.
        first = (first + count / 2) % (PACKET_COUNT - MAX_PACKETS_PER_REQUEST);
      }
      Future.all(responses)
          .timeout(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    }
  }

  private static Future<Buffer> sendRequest(
      HttpClient client, List<byte[]> packets, boolean keepAlive) {
    Buffer body = Buffer.buffer(UploadCodec.encodeRequest(packets));
    return client
        .request(HttpMethod.POST, PublicEndpoints.PACKETS_PATH)
        .compose(
            request ->
                request
                    .putHeader(
                        HttpHeaders.CONNECTION,
                        keepAlive ? HttpHeaders.KEEP_ALIVE : HttpHeaders.CLOSE)
                    .send(body)
                    .expecting(HttpResponseExpectation.SC_OK)
                    .compose(HttpClientResponse::body));
  }

  /** The peer is this process and the packets are worthless, so its certificate is not checked. */
  private static HttpClientOptions createClientOptions(int port) {
    HttpClientOptions options =
        new HttpClientOptions()
            .setDefaultHost(HOST)
            .setDefaultPort(port)
            .setSsl(true)
            .setTrustAll(true)
            .setVerifyHost(false);
    return OpenSSLEngineOptions.isAvailable()
        ? options.setSslEngineOptions(new OpenSSLEngineOptions())
        : options;
  }
}
