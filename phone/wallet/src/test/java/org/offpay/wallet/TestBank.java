package org.offpay.wallet;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import okhttp3.HttpUrl;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.claim.ClaimRequest;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.AllowancePage.AllowanceUsage;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.Decline;
import org.offpay.api.wallet.DeclinePage;
import org.offpay.api.wallet.DenyListUpdate;
import org.offpay.api.wallet.EnrolmentRequest;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.api.wallet.RefundId;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.api.wallet.RefundResult;
import org.offpay.client.ApiClient;
import org.offpay.client.ClientTls;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.AddressKey;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.protocol.keys.RootSigner;
import org.offpay.protocol.request.WalletAuthorization;
import org.offpay.protocol.sync.SyncLoad;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.TokenKeys;
import org.offpay.protocol.ticket.TicketKeys;
import org.offpay.protocol.upload.PacketCheck;
import org.offpay.protocol.upload.PacketVerifier;
import org.offpay.protocol.upload.UploadResult;

/** A minimal bank behind the real HTTP client. The system tests use a real cluster instead. */
final class TestBank implements AutoCloseable {
  static final CryptoProvider CRYPTO = PortableCryptoProvider.INSTANCE;
  static final Currency CURRENCY = new Currency("EUR", 2);
  static final long START_MILLIS = 1_800_000_000_000L;
  static final long DAY_MILLIS = 86_400_000;
  static final long INITIAL_BALANCE = 1_000_000;
  static final long MAX_PAYMENT_AMOUNT = 5_000;

  final Random random = new Random(1);
  final RootSigner root = new RootSigner(CRYPTO.importEd25519Key(SecretBytes.generate(random)));
  final BankId bankId = root.getBankId();
  final AddressKey addressKey = new AddressKey(bankId, 1, SecretBytes.generate(random));
  final ApiClient client;

  volatile long timeMillis = START_MILLIS;
  volatile BankKeys keys = BankKeys.fromRootKey(root.key().getPublicKey());
  volatile BankSigner signer;
  volatile Currency currency = CURRENCY;
  final TestLedger ledger = new TestLedger(() -> timeMillis);

  final TestSyncEndpoint sync = new TestSyncEndpoint(this);
  volatile boolean dropsDatagrams;

  volatile long defaultLifetimeMillis = DAY_MILLIS;
  volatile boolean issuesTickets = true;
  volatile @Nullable Long expiryMarginMillis;
  volatile boolean opensTickets = true;
  volatile List<AllowanceId> deniedIds = List.of();
  volatile long denyListAgeMillis;
  volatile boolean failsUploads;
  volatile List<Decline> declines = List.of();
  volatile String droppedPathSuffix = "";
  volatile Consumer<AllowanceRequest> beforeLoad = request -> {};
  final Set<WalletId> frozenWallets = ConcurrentHashMap.newKeySet();

  private final List<String> httpCalls = new ArrayList<>();
  private volatile boolean dropsAnswers;
  private HttpServer server;
  private TestDatagramPort datagramPort;
  private final Map<Integer, SecretBytes> sealingKeys = new HashMap<>();
  private final Map<WalletId, String> names = new HashMap<>();
  private final Map<WalletId, LatestWrite> latestWrites = new HashMap<>();
  private final Map<RefundId, RefundResult> refundsById = new HashMap<>();
  private long backupMillis;
  private AllowanceLimits limits = AllowanceLimits.UNRESTRICTED;

  private record LatestWrite(long sequence, byte[] body, Object answer) {}

  TestBank() {
    rotateKeys();
    try {
      bindPorts();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.createContext("/", this::handleExchange);
    server.start();
    client =
        new ApiClient(
            List.of(URI.create("http://localhost:" + server.getAddress().getPort())),
            ClientTls.trustPlatform());
  }

  /** If set, writes and uploads take effect and then get no answer, and the UDP port is closed. */
  void setDropsAnswers(boolean isEnabled) {
    dropsAnswers = isEnabled;
    datagramPort.setReachable(!isEnabled);
  }

  boolean dropsAnswers() {
    return dropsAnswers;
  }

  /** Returns the method and last path segment of each request since the previous call. */
  synchronized List<String> takeHttpCalls() {
    List<String> calls = List.copyOf(httpCalls);
    httpCalls.clear();
    return calls;
  }

  synchronized void rotateKeys() {
    int keyId = sealingKeys.size() + 1;
    signer = new BankSigner(bankId, keyId, CRYPTO.importEd25519Key(SecretBytes.generate(random)));
    sealingKeys.put(keyId, SecretBytes.generate(random));
    long notAfterMillis = timeMillis + 365 * DAY_MILLIS;
    keys =
        keys.addKeys(
            CRYPTO,
            List.of(
                root.certifyKey(
                    KeyPurpose.SIGNING,
                    keyId,
                    signer.key().getPublicKey(),
                    timeMillis,
                    notAfterMillis),
                root.certifyKey(
                    KeyPurpose.SEALING,
                    keyId,
                    CRYPTO.importX25519Key(sealingKeys.get(keyId)).getPublicKey(),
                    timeMillis,
                    notAfterMillis)),
            List.of());
  }

  synchronized void revokeKey(KeyPurpose purpose) {
    keys = keys.addKeys(CRYPTO, List.of(), List.of(root.revokeKey(purpose, signer.keyId())));
  }

  synchronized void revokeSigningKey() {
    revokeKey(KeyPurpose.SIGNING);
    rotateKeys();
  }

  /** The ledger's times run ahead of the clock by a millisecond for each event. */
  synchronized void createBackup() {
    advanceTime(1_000);
    backupMillis = timeMillis;
  }

  synchronized void restoreBackup() {
    ledger.restoreTo(backupMillis);
    refundsById.values().removeIf(refund -> refund.timeMillis() >= backupMillis);
    rotateKeys();
    // As if another shard's log had ended earlier, so that surviving receipts are in doubt too.
    KeyCertificate epoch =
        new RestoreEpoch(signer.keyId(), backupMillis - 60_000).signStatement(root);
    keys = keys.addKeys(CRYPTO, List.of(epoch), List.of());
  }

  synchronized void advanceTime(long durationMillis) {
    timeMillis += durationMillis;
  }

  /** Publishes the limit that every allowance has. */
  synchronized void limitPayments() {
    limits =
        new AllowanceLimits(
            limits.maxCeiling(),
            MAX_PAYMENT_AMOUNT,
            limits.serialCount(),
            limits.lifetimeMillis(),
            limits.graceMillis());
  }

  synchronized BankInfo getInfo() {
    return BankInfo.of(keys, currency, limits, issuesTickets, expiryMarginMillis);
  }

  synchronized void resetSequence(WalletId wallet) {
    latestWrites.remove(wallet);
  }

  long getBalanceChange(WalletId wallet) {
    return ledger.getBalanceChange(wallet);
  }

  synchronized PacketVerifier createVerifier() {
    return new PacketVerifier(CRYPTO, bankId, sealingKeys, Map.of(1, addressKey));
  }

  synchronized Verdict decidePacket(byte[] packet) {
    if (!opensTickets && PacketHeader.tryParse(packet).hasTicket()) {
      return signer.signVerdict(PacketDigest.compute(packet), Outcome.TAMPERED, 0);
    }
    PacketCheck check = createVerifier().verifyPacket(packet);
    SignedPayment signed = SignedPayment.decode(((PacketCheck.Verified) check).signedPayment());
    Outcome outcome = ledger.decidePayment(signed);
    return signer.signVerdict(
        signed.payment().computeId(), outcome, outcome == Outcome.SERIAL_CONFLICT ? 0 : timeMillis);
  }

  /** The enrolment code is the display name, and equal names are one wallet. */
  synchronized PayeeIdentity enrolWallet(String name, WalletKey key) {
    WalletId wallet = WalletId.of(0, Integer.toUnsignedLong(name.hashCode()));
    names.put(wallet, name);
    return new PayeeIdentity(
        wallet, name, signer.signPayeeCertificate(addressKey.issueAddress(wallet), key, name));
  }

  @Override
  public void close() {
    client.close();
    server.stop(0);
    try {
      datagramPort.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<UploadResult> decidePackets(List<byte[]> packets) {
    return packets.stream()
        .<UploadResult>map(packet -> new UploadResult.Decided(decidePacket(packet).encode()))
        .toList();
  }

  TokenKeys createTokenKeys(int keyId) {
    return new TokenKeys(bankId, keyId, sealingKeys.get(keyId));
  }

  DenyList signDenyList() {
    return signer.signDenyList(timeMillis - denyListAgeMillis, deniedIds);
  }

  PayeeIdentity certifyPayee(WalletId wallet, WalletKey key) {
    return enrolWallet(names.get(wallet), key);
  }

  Balance readBalance(WalletId wallet) {
    return new Balance(
        wallet,
        INITIAL_BALANCE + getBalanceChange(wallet),
        ledger.getEscrow(wallet),
        false,
        getLatestWrite(wallet).sequence(),
        timeMillis,
        true,
        frozenWallets.contains(wallet) ? Boolean.TRUE : null);
  }

  AllowancePage listAllowances(WalletId wallet) {
    return new AllowancePage(
        ledger.listAllowances().stream()
            .filter(allowance -> allowance.wallet().equals(wallet))
            .map(this::computeUsage)
            .toList(),
        null);
  }

  /** The UDP port with the number of a free TCP port may be in use. */
  private void bindPorts() throws IOException {
    while (datagramPort == null) {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      try {
        datagramPort = new TestDatagramPort(server.getAddress(), this::answerDatagram);
      } catch (BindException e) {
        server.stop(0);
      }
    }
  }

  private synchronized byte[] answerDatagram(byte[] datagram) {
    byte[] answer = sync.answerDatagram(datagram);
    return dropsDatagrams ? null : answer;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      int status = 200;
      byte[] requestBody = exchange.getRequestBody().readAllBytes();
      Object answer;
      try {
        answer =
            answerCall(
                exchange.getRequestMethod()
                    + " "
                    + Path.of(exchange.getRequestURI().getPath()).getFileName(),
                HttpUrl.get("http://localhost" + exchange.getRequestURI()),
                exchange.getRequestHeaders().getFirst("Authorization"),
                requestBody);
      } catch (ApiException e) {
        status = e.getProblem().status();
        answer = e.getProblem();
      }
      boolean isRead =
          exchange.getRequestURI().getPath().equals(PublicEndpoints.SYNC_PATH)
              && SyncRequest.decode(requestBody).packets().isEmpty();
      if (!(dropsAnswers
          && !isRead
          && exchange.getRequestMethod().equals("POST")
          && exchange.getRequestURI().getPath().endsWith(droppedPathSuffix))) {
        byte[] body = answer instanceof byte[] bytes ? bytes : ApiJson.write(answer);
        exchange.getResponseHeaders().add("Connection", "close");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  private synchronized Object answerCall(
      String call, HttpUrl url, String authorization, byte[] body) {
    httpCalls.add(call);
    return switch (call) {
      case "GET keys" -> getInfo();
      case "GET deny-list" -> new DenyListUpdate(signDenyList());
      case "POST claims" -> ledger.fileClaim(ApiJson.readRequest(body, ClaimRequest.class));
      case "POST sync" -> {
        SyncRequest request = SyncRequest.decode(body);
        if (failsUploads && !request.packets().isEmpty()) {
          throw new ApiException(ErrorCode.UNAVAILABLE, "the upload has failed");
        }
        yield sync.answerRequest(request).encode();
      }
      case "POST enrolments" -> {
        EnrolmentRequest request = ApiJson.readRequest(body, EnrolmentRequest.class);
        yield enrolWallet(request.code(), request.publicKey());
      }
      default -> answerSignedCall(call, url, WalletAuthorization.parseHeader(authorization), body);
    };
  }

  private Object answerSignedCall(
      String call, HttpUrl url, WalletAuthorization caller, byte[] body) {
    WalletId wallet = caller.wallet();
    return switch (call) {
      case "GET statement" ->
          ledger.readStatement(
              wallet,
              Long.parseLong(Objects.requireNonNullElse(url.queryParameter("cursor"), "0")),
              Integer.parseInt(url.queryParameter("limit")));
      case "GET balance" -> readBalance(wallet);
      case "GET declines" -> new DeclinePage(declines);
      case "POST allowances" ->
          applyOnce(
              caller,
              body,
              () -> issueAllowance(caller, ApiJson.readRequest(body, AllowanceRequest.class)));
      case "POST refunds" -> {
        RefundRequest request = ApiJson.readRequest(body, RefundRequest.class);
        yield refundsById.computeIfAbsent(
            Objects.requireNonNull(request.refundId()),
            id -> ledger.refundPayment(wallet, request));
      }
      default ->
          ledger.listAllowances().stream()
              .filter(allowance -> call.equals("GET " + allowance.firstSerial()))
              .map(this::signWithTickets)
              .findFirst()
              .orElseThrow(() -> new ApiException(ErrorCode.NOT_FOUND, call));
    };
  }

  /** Returns null if the load is refused. */
  IssuedAllowance answerLoad(SyncLoad load) {
    try {
      return (IssuedAllowance)
          answerSignedCall("POST allowances", null, load.authorization(), load.body());
    } catch (ApiException e) {
      return null;
    }
  }

  private Object applyOnce(WalletAuthorization caller, byte[] body, Supplier<Object> write) {
    LatestWrite latest = getLatestWrite(caller.wallet());
    if (caller.requestSequence() > latest.sequence()) {
      latest = new LatestWrite(caller.requestSequence(), body, write.get());
      latestWrites.put(caller.wallet(), latest);
    } else if (caller.requestSequence() < latest.sequence()
        || !Arrays.equals(body, latest.body())) {
      throw new ApiException(ErrorCode.STALE_REQUEST_SEQUENCE, "latest is " + latest.sequence());
    }
    return latest.answer();
  }

  private LatestWrite getLatestWrite(WalletId wallet) {
    return latestWrites.getOrDefault(wallet, new LatestWrite(0, new byte[0], ""));
  }

  /** What a daily limit leaves for the next load. */
  volatile long maxLoad = Long.MAX_VALUE;

  private IssuedAllowance issueAllowance(WalletAuthorization caller, AllowanceRequest request) {
    if (request.ceiling() > maxLoad) {
      throw new ApiException(ErrorCode.POLICY_VIOLATION, "the ceiling exceeds max_daily_load");
    }
    if (frozenWallets.contains(caller.wallet())) {
      throw new ApiException(ErrorCode.WALLET_FROZEN, caller.wallet().toString());
    }
    beforeLoad.accept(request);
    long expiresAtMillis =
        timeMillis + Objects.requireNonNullElse(request.lifetimeMillis(), defaultLifetimeMillis);
    Allowance allowance =
        new Allowance(
            caller.wallet(),
            AllowanceId.generate(random),
            caller.key(),
            request.ceiling(),
            MAX_PAYMENT_AMOUNT,
            (ledger.listAllowances().size() + 1L) * Allowance.MAX_SERIAL_COUNT,
            Objects.requireNonNullElse(request.serialCount(), 200),
            expiresAtMillis,
            expiresAtMillis + Objects.requireNonNullElse(request.graceMillis(), 7 * DAY_MILLIS));
    ledger.addAllowance(allowance);
    return signWithTickets(allowance);
  }

  private IssuedAllowance signWithTickets(Allowance allowance) {
    TicketKeys ticketKeys =
        new TicketKeys(CRYPTO, bankId, signer.keyId(), sealingKeys.get(signer.keyId()));
    return IssuedAllowance.of(
        signer.signAllowance(allowance),
        issuesTickets ? ticketKeys.issueBook(allowance, signer) : null);
  }

  private AllowanceUsage computeUsage(Allowance allowance) {
    long[] amounts = ledger.listSettledAmounts(allowance.id());
    return new AllowanceUsage(
        IssuedAllowance.of(signer.signAllowance(allowance)),
        Arrays.stream(amounts).sum(),
        amounts.length,
        timeMillis > allowance.uploadDeadlineMillis() + ledger.expiryDelayMillis);
  }
}
