package org.offpay.gateway.warmup;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.offpay.api.PublicEndpoints;
import org.offpay.cluster.config.Address;
import org.offpay.crypto.SyntheticPayer;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.http.EventLoops;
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
  private static final int CONNECTIONS_PER_ROUND = 32;
  private static final int MAX_PACKETS_PER_UPLOAD = 8;
  private static final int DAMAGED_PACKET_INTERVAL = 40;

  private final Random random = new Random();
  private final EventLoops eventLoops = new EventLoops("warm-up", 1);
  private final Address address;
  private final SslContext tls;
  private final List<byte[]> packets;
  private final String balancePath;
  private final String authorization;
  private int nextPacketIndex;

  WarmUpClient(Address address, OnlineKeys keys, SigningKey walletKey) throws SSLException {
    this.address = address;
    tls = createTlsContext();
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
    CompletableFuture<?>[] sessions = new CompletableFuture<?>[CONNECTIONS_PER_ROUND];
    for (int index = 0; index < sessions.length; index++) {
      List<FullHttpRequest> requests = List.of(createUpload(), createUpload(), createBalanceRead());
      sessions[index] =
          ScriptedConnection.sendRequests(eventLoops.listLoops().get(0), address, tls, requests);
    }
    CompletableFuture.allOf(sessions).orTimeout(ROUND_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  @Override
  public void close() {
    eventLoops.close();
    ReferenceCountUtil.release(tls);
  }

  private FullHttpRequest createUpload() {
    return createRequest(
        HttpMethod.POST, PublicEndpoints.PACKETS_PATH, UploadCodec.encodeRequest(takePackets()));
  }

  private FullHttpRequest createBalanceRead() {
    FullHttpRequest request = createRequest(HttpMethod.GET, balancePath, new byte[0]);
    request.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
    return request;
  }

  /** Consecutive uploads overlap, which makes copies. */
  private List<byte[]> takePackets() {
    int count = 1 + random.nextInt(MAX_PACKETS_PER_UPLOAD);
    List<byte[]> taken = packets.subList(nextPacketIndex, nextPacketIndex + count);
    nextPacketIndex = (nextPacketIndex + count / 2) % (PACKET_COUNT - MAX_PACKETS_PER_UPLOAD);
    return taken;
  }

  private FullHttpRequest createRequest(HttpMethod method, String target, byte[] body) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, target, Unpooled.wrappedBuffer(body));
    request.headers().set(HttpHeaderNames.HOST, address.host());
    HttpUtil.setContentLength(request, body.length);
    return request;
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
  private static SslContext createTlsContext() throws SSLException {
    return SslContextBuilder.forClient()
        .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
        .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
        .trustManager(InsecureTrustManagerFactory.INSTANCE)
        .endpointIdentificationAlgorithm(null)
        .build();
  }
}
