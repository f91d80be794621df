package org.offpay.gateway.warmup;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.offpay.api.PublicEndpoints;
import org.offpay.cluster.config.Address;
import org.offpay.crypto.SyntheticPayer;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.request.HttpCall;
import org.offpay.protocol.request.WalletAuthorization;
import org.offpay.protocol.upload.UploadCodec;

/**
 * Sends a mix like a storm's: new packets, copies, damaged packets, handshakes and balance reads.
 */
final class WarmUpClient implements AutoCloseable {
  /** Packets are sent again after they have left the caches, which must be smaller than this. */
  static final int PACKET_COUNT = 1024;

  private static final long ROUND_TIMEOUT_SECONDS = 30;

  // A round waits about 20 ms for paced writes and polls, so small rounds leave the compiler idle.
  private static final int UPLOADS_PER_ROUND = 64;
  private static final int READS_PER_ROUND = 32;
  private static final int HANDSHAKES_PER_ROUND = 8;
  private static final int MAX_PACKETS_PER_UPLOAD = 8;
  private static final int DAMAGED_PACKET_INTERVAL = 40;

  private final Random random = new Random();
  private final HttpClient client;
  private final List<byte[]> packets;
  private final String balancePath;
  private final String authorization;
  private int nextPacketIndex;

  WarmUpClient(Vertx vertx, Address address, OnlineKeys keys, SigningKey walletKey) {
    client =
        vertx.createHttpClient(
            createOptions(address),
            new PoolOptions().setHttp1MaxSize(UPLOADS_PER_ROUND + READS_PER_ROUND));
    packets = createPackets(keys);
    WalletId wallet = WalletId.of(0, 1);
    balancePath = PublicEndpoints.GET_BALANCE.path().replace("{wallet}", wallet.toString());
    authorization =
        WalletAuthorization.sign(
                keys.getBankId(),
                wallet,
                walletKey,
                new HttpCall("GET", balancePath, new byte[0]),
                0,
                0)
            .formatHeader();
  }

  /** Sends one round of concurrent requests, and throws unless all succeed. */
  void sendRound() {
    List<Future<Buffer>> responses = new ArrayList<>();
    for (int index = 0; index < UPLOADS_PER_ROUND; index++) {
      responses.add(
          sendRequest(
              HttpMethod.POST,
              PublicEndpoints.PACKETS_PATH,
              HttpHeaders.CONNECTION,
              index < HANDSHAKES_PER_ROUND ? HttpHeaders.CLOSE : HttpHeaders.KEEP_ALIVE,
              UploadCodec.encodeRequest(takePackets())));
      if (index < READS_PER_ROUND) {
        responses.add(
            sendRequest(
                HttpMethod.GET,
                balancePath,
                HttpHeaders.AUTHORIZATION,
                authorization,
                new byte[0]));
      }
    }
    Future.all(responses)
        .toCompletionStage()
        .toCompletableFuture()
        .orTimeout(ROUND_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  @Override
  public void close() {
    client.close();
  }

  /** Consecutive uploads overlap, which makes copies. */
  private List<byte[]> takePackets() {
    int count = 1 + random.nextInt(MAX_PACKETS_PER_UPLOAD);
    List<byte[]> taken = packets.subList(nextPacketIndex, nextPacketIndex + count);
    nextPacketIndex = (nextPacketIndex + count / 2) % (PACKET_COUNT - MAX_PACKETS_PER_UPLOAD);
    return taken;
  }

  private Future<Buffer> sendRequest(
      HttpMethod method, String path, CharSequence header, CharSequence value, byte[] body) {
    return client
        .request(method, path)
        .compose(
            request ->
                request
                    .putHeader(header, value)
                    .send(Buffer.buffer(body))
                    .expecting(HttpResponseExpectation.SC_OK)
                    .compose(HttpClientResponse::body));
  }

  private static List<byte[]> createPackets(OnlineKeys keys) {
    SyntheticPayer payer = new SyntheticPayer(keys);
    List<byte[]> packets =
        IntStream.range(0, PACKET_COUNT)
            .mapToObj(index -> payer.createPacket(index % LoopbackNode.SHARD_COUNT))
            .toList();
    // A branch that was never taken is compiled as a trap, which the first damaged packet would
    // hit.
    for (int index = 0; index < PacketHeader.PACKET_LENGTH; index += DAMAGED_PACKET_INTERVAL) {
      packets.get(index)[index] ^= 2;
    }
    return packets;
  }

  /** The peer is this process and the packets are worthless, so its certificate is not checked. */
  private static HttpClientOptions createOptions(Address address) {
    HttpClientOptions options =
        new HttpClientOptions()
            .setDefaultHost(address.host())
            .setDefaultPort(address.port())
            .setSsl(true)
            .setTrustAll(true)
            .setVerifyHost(false);
    return OpenSSLEngineOptions.isAvailable()
        ? options.setSslEngineOptions(new OpenSSLEngineOptions())
        : options;
  }
}
