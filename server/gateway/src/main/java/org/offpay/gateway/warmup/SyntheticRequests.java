package org.offpay.gateway.warmup;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import javax.crypto.Cipher;
import org.offpay.api.ApiJson;
import org.offpay.api.Endpoint;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.BankInfo;
import org.offpay.crypto.SyntheticPacketFactory;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.http.ServerResponse;
import org.offpay.protocol.BankId;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.request.HttpCall;
import org.offpay.protocol.request.WalletAuthorization;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncLoad;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.sync.SyncSection.BalanceRead;
import org.offpay.protocol.sync.WalletVersions;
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
  private static final int PACKETS_PER_DATAGRAM = 3;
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
  private final DatagramToken token;
  private final Cipher cipher = AesGcm.createCipher();
  private final List<SyncSection> datagramSections;
  private final SyncHoldings holdings;
  private final SyncSection httpsSection;
  private final List<SyncExtensions> httpsExtensions;
  private int nextPacketIndex;

  SyntheticRequests(OnlineKeys keys, BankInfo bank, SigningKey walletKey) {
    this.walletKey = walletKey;
    bankId = keys.getBankId();
    packets = createPackets(keys);
    token = keys.getTokenKeys().issueToken(random);
    SyncSection status = createClaims(true, BalanceRead.NONE).sign(bankId, walletKey, token, null);
    datagramSections =
        List.of(
            status,
            status,
            createClaims(false, BalanceRead.STRONG).sign(bankId, walletKey, token, null));
    holdings =
        new SyncHoldings(
            requireNonNull(bank.version()),
            new WalletVersions(
                0,
                0,
                WalletVersions.digestAllowances(
                    new TreeMap<>(Map.of(0L, keys.getSigner().keyId()))),
                WalletVersions.UNKNOWN),
            1,
            "0-0");
    httpsSection =
        createClaims(true, BalanceRead.AVAILABLE).sign(bankId, walletKey, null, holdings);
    balanceRead = signRequest(PublicEndpoints.GET_BALANCE, "", new byte[0]);
    byte[] terms = ApiJson.write(new AllowanceRequest(1, SERIAL_COUNT, null, null, null));
    FullHttpRequest issue = signRequest(PublicEndpoints.ISSUE_ALLOWANCE, "", terms);
    SyncLoad load =
        new SyncLoad(
            WalletAuthorization.parseHeader(issue.headers().get("Authorization")),
            WalletAuthorization.parseHint(issue.headers().get(WalletAuthorization.HINT_HEADER)),
            terms);
    httpsExtensions =
        List.of(
            SyncExtensions.EMPTY.with(SyncExtensions.Tag.LOAD, load.encode()),
            SyncExtensions.EMPTY.with(SyncExtensions.Tag.CREDITS_IN_TRANSIT, new byte[0]));
    rareRequests =
        List.of(
            issue,
            signRequest(PublicEndpoints.GET_BALANCE, "?consistency=strong", new byte[0]),
            signRequest(PublicEndpoints.GET_STATEMENT, "?limit=1", new byte[0]));
  }

  /** Returns the requests of one connection. */
  List<FullHttpRequest> createSynchronization() {
    if (random.nextBoolean()) {
      SyncExtensions extensions = httpsExtensions.get(random.nextInt(httpsExtensions.size()));
      byte[] body = new SyncRequest(takePackets(), 1, holdings, httpsSection, extensions).encode();
      return List.of(createRequest(new HttpCall("POST", PublicEndpoints.SYNC_PATH, body)));
    }
    FullHttpRequest call =
        random.nextInt(3) > 0 ? balanceRead : rareRequests.get(random.nextInt(rareRequests.size()));
    boolean isJunk = random.nextInt(JUNK_UPLOAD_INTERVAL) == 0;
    return List.of(createUpload(isJunk ? createJunk() : takePackets()), call.retainedDuplicate());
  }

  /** Returns the datagrams of one phone, and now and then a damaged one. */
  List<byte[]> createDatagrams() {
    List<byte[]> taken = takePackets();
    List<byte[]> datagrams = new ArrayList<>();
    for (int start = 0; start < taken.size(); start += PACKETS_PER_DATAGRAM) {
      SyncSection section =
          start == 0 ? datagramSections.get(random.nextInt(datagramSections.size())) : null;
      SyncRequest request =
          new SyncRequest(
              taken.subList(start, Math.min(start + PACKETS_PER_DATAGRAM, taken.size())),
              section == null ? 0 : 1,
              null,
              section,
              SyncExtensions.EMPTY);
      datagrams.add(token.encryptRequest(cipher, random, request.encode()));
    }
    if (random.nextInt(JUNK_UPLOAD_INTERVAL) == 0) {
      datagrams.get(0)[random.nextInt(DatagramToken.REQUEST_OVERHEAD)] ^= 2;
    }
    return datagrams;
  }

  private SyncSection.Claims createClaims(boolean readsStatus, BalanceRead balance) {
    return new SyncSection.Claims(WALLET, WalletKey.of(walletKey), 0, readsStatus, balance);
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
