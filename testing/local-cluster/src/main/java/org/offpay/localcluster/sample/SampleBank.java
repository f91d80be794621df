package org.offpay.localcluster.sample;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.Polling;
import org.offpay.api.bank.RegisteredWallet;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.client.SyncClient;
import org.offpay.client.TokenStore;
import org.offpay.client.WalletClient;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.PacketSealer;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Decided;

/** Creates sample customers on a cluster and uploads their packets. Blocking and thread-safe. */
public final class SampleBank implements Closeable {
  /** The time within which the cluster promises to settle a delivered payment. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  private static final CryptoProvider CRYPTO = PortableCryptoProvider.INSTANCE;

  private final GatewayClients gateways;
  private final ApiClient bankApi;
  private final ApiClient publicApi;
  private final Map<Integer, ApiClient> publicApisByGatewayId = new ConcurrentHashMap<>();
  private volatile BankKeys keys;

  public SampleBank(ClusterDirectory directory) throws IOException {
    gateways = GatewayClients.load(directory.configFile());
    bankApi = gateways.createBankClient().withRetryTimeout(RETRY_TIMEOUT);
    publicApi = gateways.createPublicClient().withRetryTimeout(RETRY_TIMEOUT);
    keys = fetchKeys();
  }

  public ApiClient getBankApi() {
    return bankApi;
  }

  /** Registers a wallet with a new key. {@code name} is also its external reference. */
  public SampleWallet createWallet(String name) throws IOException {
    SigningKey key = CRYPTO.importP256Key(SecretBytes.generate(new SecureRandom()));
    RegisteredWallet registered =
        bankApi.execute(BankCalls.registerWallet(new Registration(name, name, WalletKey.of(key))));
    return new SampleWallet(name, registered.wallet(), registered.payeeAddress(), key);
  }

  /** Deposits {@code depositAmount} into the wallet, which then requests an allowance. */
  public SamplePayer createPayer(SampleWallet wallet, long depositAmount, AllowanceRequest request)
      throws IOException {
    WalletClient client = createWalletClient(wallet);
    long sequence =
        client.execute(calls -> calls.getBalance(Consistency.AVAILABLE)).requestSequence() + 1;
    bankApi.execute(
        BankCalls.depositFunds(
            TransactionRequest.of(wallet.id(), depositAmount, "deposit-" + sequence)));
    IssuedAllowance issued = client.execute(calls -> calls.issueAllowance(request, sequence));
    KeyCertificate sealingKey =
        keys.findCurrentKey(KeyPurpose.SEALING, System.currentTimeMillis()).orElseThrow();
    return new SamplePayer(
        wallet,
        issued.signedAllowance().allowance(),
        gateways.bankId(),
        new PacketSealer(CRYPTO, gateways.bankId(), sealingKey),
        issued.ticketBook());
  }

  public WalletClient createWalletClient(SampleWallet wallet) {
    return new WalletClient(
        publicApi, gateways.bankId(), wallet.id(), wallet.key(), Clock.systemUTC());
  }

  public Balance readBalance(SampleWallet wallet) throws IOException {
    return createWalletClient(wallet).execute(calls -> calls.getBalance(Consistency.STRONG));
  }

  public Snapshot takeSnapshot() throws IOException {
    return bankApi.execute(BankCalls.takeSnapshot());
  }

  /** Uploads {@code packets} to one gateway, and returns its first answer. */
  public List<UploadResult> uploadPackets(int gatewayId, List<byte[]> packets) {
    ApiClient client =
        publicApisByGatewayId.computeIfAbsent(
            gatewayId,
            id -> gateways.selectGateway(id).createPublicClient().withRetryTimeout(RETRY_TIMEOUT));
    try {
      return client.execute(PublicCalls.uploadPackets(packets));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Repeats the upload until every packet has a verdict, and verifies the bank's signatures. */
  public List<Verdict> uploadUntilDecided(int gatewayId, List<byte[]> packets) throws IOException {
    return repeatUntilDecided(() -> uploadPackets(gatewayId, packets));
  }

  /**
   * Returns a phone that has synchronized once, and so holds datagram tokens. It starts at a random
   * gateway.
   */
  public SyncClient createPhone() throws IOException {
    SyncRequest request = new SyncRequest(List.of(), SyncRequest.MAX_TOKEN_COUNT, null, null);
    TokenStore tokens = TokenStore.createVolatile();
    tokens.addTokens(publicApi.execute(PublicCalls.synchronize(request)).tokens());
    return new SyncClient(publicApi.withRandomGateway(), tokens);
  }

  /** As {@link #uploadUntilDecided}, in synchronizations of {@code phone}. */
  public List<Verdict> synchronizeUntilDecided(SyncClient phone, List<byte[]> packets)
      throws IOException {
    return repeatUntilDecided(
        () -> {
          try {
            return phone.synchronize(packets, (response, isDatagram) -> {}).results();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private List<Verdict> repeatUntilDecided(Supplier<List<UploadResult>> upload) throws IOException {
    List<Verdict> verdicts =
        Polling.waitForValue(RETRY_TIMEOUT, upload, SampleBank::findUndecided).stream()
            .map(result -> ((Decided) result).decodeVerdict())
            .toList();
    for (Verdict verdict : verdicts) {
      verifySignature(verdict);
    }
    return verdicts;
  }

  @Override
  public void close() {
    bankApi.close();
    publicApi.close();
    publicApisByGatewayId.values().forEach(ApiClient::close);
  }

  private static Optional<String> findUndecided(List<UploadResult> results) {
    return results.stream()
        .filter(result -> !(result instanceof Decided))
        .findFirst()
        .map(result -> "a packet is answered with " + result);
  }

  private void verifySignature(Verdict verdict) throws IOException {
    if (keys.findKey(KeyPurpose.SIGNING, verdict.signingKeyId()).isEmpty()) {
      keys = fetchKeys();
    }
    if (!keys.verifySignature(CRYPTO, verdict)) {
      throw new IOException("the bank did not sign " + verdict);
    }
  }

  private BankKeys fetchKeys() throws IOException {
    return publicApi.execute(PublicCalls.getKeys()).verifyKeys(CRYPTO, gateways.bankId());
  }
}
