package org.offpay.gateway.warmup;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.offpay.api.ApiJson;
import org.offpay.api.Endpoint;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.crypto.SyntheticPacketFactory;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.http.ServerResponse;
import org.offpay.protocol.BankId;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.request.HttpCall;
import org.offpay.protocol.request.WalletAuthorization;
import org.offpay.protocol.upload.UploadCodec;

/**
 * The requests of a storm's phones: new packets, copies, damaged packets, balance reads, statements
 * and allowances. Not thread-safe.
 */
final class SyntheticRequests {
  /** Packets are sent again after they have left the caches, which must be smaller than this. */
  static final int PACKET_COUNT = 1024;

  private static final WalletId WALLET = WalletId.of(0, 1);
  private static final int MAX_PACKETS_PER_UPLOAD = 12;
  private static final int HPKE_PACKET_INTERVAL = 20;
  private static final int DAMAGED_PACKET_INTERVAL = 25;
  private static final int SERIAL_COUNT = 20;
  private static final int JUNK_UPLOAD_INTERVAL = 200;
  private static final int PACKETS_PER_JUNK_UPLOAD = 200;

  private final Random random = new Random();
  private final BankId bankId;
  private final SigningKey walletKey;
  private final List<byte[]> packets;
  private final FullHttpRequest balanceRead;
  private final List<FullHttpRequest> rareRequests;
  private int nextPacketIndex;

  SyntheticRequests(OnlineKeys keys, SigningKey walletKey) {
    this.walletKey = walletKey;
    bankId = keys.getBankId();
    packets = createPackets(keys);
    balanceRead = signRequest(PublicEndpoints.GET_BALANCE, "", new byte[0]);
    byte[] terms = ApiJson.write(new AllowanceRequest(1, SERIAL_COUNT, null, null, null));
    rareRequests =
        List.of(
            signRequest(PublicEndpoints.ISSUE_ALLOWANCE, "", terms),
            signRequest(PublicEndpoints.GET_BALANCE, "?consistency=strong", new byte[0]),
            signRequest(PublicEndpoints.GET_STATEMENT, "?limit=1", new byte[0]));
  }

  /** Returns the requests of one connection. */
  List<FullHttpRequest> createSynchronization() {
    FullHttpRequest call =
        random.nextInt(3) > 0 ? balanceRead : rareRequests.get(random.nextInt(rareRequests.size()));
    boolean isJunk = random.nextInt(JUNK_UPLOAD_INTERVAL) == 0;
    return List.of(createUpload(isJunk ? createJunk() : takePackets()), call.retainedDuplicate());
  }

  /** Consecutive uploads overlap, which makes copies. */
  private List<byte[]> takePackets() {
    int count = 1 + random.nextInt(MAX_PACKETS_PER_UPLOAD);
    List<byte[]> taken = packets.subList(nextPacketIndex, nextPacketIndex + count);
    nextPacketIndex = (nextPacketIndex + count * 2 / 3) % (PACKET_COUNT - MAX_PACKETS_PER_UPLOAD);
    return taken;
  }

  private List<byte[]> createJunk() {
    List<byte[]> junk = new ArrayList<>();
    for (int index = 0; index < PACKETS_PER_JUNK_UPLOAD; index++) {
      byte[] packet = packets.get(HPKE_PACKET_INTERVAL + index % 2).clone();
      ByteBuffer.wrap(packet).putLong(packet.length - Long.BYTES, random.nextLong());
      junk.add(packet);
    }
    return junk;
  }

  private FullHttpRequest signRequest(Endpoint<?, ?> endpoint, String query, byte[] body) {
    String target = endpoint.path().replace("{wallet}", WALLET.toString()) + query;
    HttpCall call = new HttpCall(endpoint.method(), target, body);
    FullHttpRequest request = createRequest(call);
    WalletAuthorization.createHeaders(bankId, WALLET, walletKey, call, 0, 1)
        .forEach(request.headers()::set);
    return request;
  }

  private static FullHttpRequest createUpload(List<byte[]> packets) {
    FullHttpRequest request =
        createRequest(
            new HttpCall("POST", PublicEndpoints.PACKETS_PATH, UploadCodec.encodeRequest(packets)));
    request.headers().set(ServerResponse.CONTENT_TYPE, UploadCodec.CONTENT_TYPE);
    return request;
  }

  private static FullHttpRequest createRequest(HttpCall call) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(call.method()),
            call.target(),
            Unpooled.wrappedBuffer(call.body()));
    request.headers().set("Host", "localhost");
    HttpUtil.setContentLength(request, call.body().length);
    return request;
  }

  private static List<byte[]> createPackets(OnlineKeys keys) {
    SyntheticPacketFactory payer = new SyntheticPacketFactory(keys);
    List<byte[]> packets = new ArrayList<>();
    for (int index = 0; index < PACKET_COUNT; index++) {
      int shard = index % LoopbackNode.SHARD_COUNT;
      packets.add(
          index % HPKE_PACKET_INTERVAL == 0
              ? payer.createPacket(shard)
              : payer.createTicketPacket(shard));
    }
    // A branch that was never taken is compiled as a trap, which a damaged packet would hit.
    for (int index = 0; index < PacketHeader.PACKET_LENGTH; index += DAMAGED_PACKET_INTERVAL) {
      packets.get(index)[index] ^= 2;
    }
    return packets;
  }
}
