package org.offpay.bench.setup;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_MILLI;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.bank.RegisteredWallet;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.bench.cluster.BankConnection;
import org.offpay.bench.group.GeneratorId;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.RecordArray;
import org.offpay.bench.http.Attempt;
import org.offpay.bench.http.ClosedLoop;
import org.offpay.bench.http.GatewayClient.Reply;
import org.offpay.bench.plan.PaymentSampler;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.workload.Workload;
import org.offpay.client.BankCalls;
import org.offpay.client.WalletCalls;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SignatureWithHint;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.sync.WalletVersions;

/**
 * The wallets of one generator, by index. Only active wallets get a key. External references and
 * private keys derive from the run id, so the generators of a run register the same shared payees.
 */
public final class GeneratorWallets {
  private static final int BATCH_SIZE = 2_000;
  private static final int MAX_BATCHES_IN_FLIGHT = 24;
  private static final int MIN_CALLS_IN_FLIGHT = 128;

  /** A busy gateway batches for tens of milliseconds, so throughput needs many calls in flight. */
  private static final int CALLS_IN_FLIGHT_PER_GATEWAY = 2_048;

  /** Each needs a connection, of which one client has about 10,000. */
  private static final int MAX_CALLS_IN_FLIGHT = 8_000;

  /** Makes a phone's signatures and hints without a point multiplication for each request. */
  private record KeyPair(SecretBytes privateKey, byte[] publicKey) implements SigningKey {
    @Override
    public byte[] getPublicKey() {
      return publicKey;
    }

    @Override
    public byte[] sign(byte[] message) {
      return signWithHint(message).signature();
    }

    @Override
    public SignatureWithHint signWithHint(byte[] message) {
      return BulkSigner.getForThread().signMessage(privateKey, message);
    }
  }

  private final BankConnection connection;
  private final Plan plan;
  private final GeneratorId generator;
  private final int firstPayee;
  private final KeySequence ownKeys;
  private final KeySequence sharedKeys;
  private final long[] ids;
  private final long[] identityVersions;
  private final int signingKeyId;
  private final RecordArray publicKeys;
  private final PayeeAddress[] payeeAddresses;
  private final AtomicIntegerArray requestSequences;
  private volatile long bankClockOffsetMicros;

  public GeneratorWallets(
      BankConnection connection, Plan plan, GeneratorId generator, int activeWalletCount) {
    this.connection = connection;
    this.plan = plan;
    Workload workload = plan.workload();
    signingKeyId =
        connection
            .fetchKeys()
            .findCurrentKey(KeyPurpose.SIGNING, System.currentTimeMillis())
            .map(KeyCertificate::keyId)
            .orElse(0);
    identityVersions = new long[activeWalletCount];
    this.generator = generator;
    firstPayee = PaymentSampler.getFirstPayee(workload);
    ownKeys = new KeySequence(generator.runId() + "/" + generator.index());
    sharedKeys = new KeySequence(generator.runId());
    ids = new long[activeWalletCount];
    publicKeys = new RecordArray(activeWalletCount, WalletKey.LENGTH);
    requestSequences = new AtomicIntegerArray(activeWalletCount);
    payeeAddresses = new PayeeAddress[workload.payeeCount()];
  }

  public void registerAll() throws InterruptedException {
    runBatches(0, plan.getWalletCount(), this::registerBatch);
  }

  /** Deposits a positive amount into each active wallet. */
  public void depositAll(long[] amounts) throws InterruptedException {
    // A lone deposit has a short round trip, which bounds the offset of the bank's clock.
    Reply<List<Transaction>> first = depositBatch(0, 1, amounts).join();
    long bankMicros = first.value().get(0).timeMillis() * MICROS_PER_MILLI;
    Attempt attempt = first.attempt();
    bankClockOffsetMicros =
        bankMicros - Math.max(attempt.startMicros(), Math.min(attempt.endMicros(), bankMicros));
    runBatches(1, amounts.length, (start, end) -> depositBatch(start, end, amounts));
  }

  /** Returns the id of each active wallet. */
  public long[] getIds() {
    return ids;
  }

  private boolean isPayee(int wallet) {
    return wallet >= firstPayee && wallet < firstPayee + payeeAddresses.length;
  }

  public PayeeAddress getPayeeAddress(int wallet) {
    return payeeAddresses[wallet - firstPayee];
  }

  public long getBankClockOffsetMicros() {
    return bankClockOffsetMicros;
  }

  public long getBankTimeMillis() {
    return (HistoryClock.getMicros() + bankClockOffsetMicros) / MICROS_PER_MILLI;
  }

  /** Returns the version of the payee certificate that the wallet's phone holds. */
  public long getIdentityVersion(int wallet) {
    return identityVersions[wallet];
  }

  /** Returns the key that signed the phones' certificates and allowances. */
  public int getSigningKeyId() {
    return signingKeyId;
  }

  /** Returns this generator's share of the calls that set-up keeps in flight. */
  int getMaxCallsInFlight() {
    int count =
        CALLS_IN_FLIGHT_PER_GATEWAY
            * connection.getTopology().gateways().size()
            / generator.count();
    return Math.max(MIN_CALLS_IN_FLIGHT, Math.min(MAX_CALLS_IN_FLIGHT, count));
  }

  long takeRequestSequence(int wallet) {
    return requestSequences.incrementAndGet(wallet);
  }

  public WalletKey getPublicKey(int wallet) {
    return new WalletKey(publicKeys.read(wallet, WalletKey.LENGTH));
  }

  SecretBytes derivePrivateScalar(int wallet) {
    return plan.isSharedPayee(wallet)
        ? sharedKeys.getPrivateKey(wallet - firstPayee)
        : ownKeys.getPrivateKey(wallet);
  }

  WalletCalls createCalls(int wallet) {
    SigningKey key = new KeyPair(derivePrivateScalar(wallet), getPublicKey(wallet).toBytes());
    return new WalletCalls(
        connection.getBankId(), new WalletId(ids[wallet]), key, getBankTimeMillis());
  }

  /** Signs a section for a datagram under {@code token}, or for HTTPS with {@code holdings}. */
  public SyncSection signSection(
      int wallet,
      boolean readsStatus,
      SyncSection.BalanceRead balanceRead,
      @Nullable DatagramToken token,
      @Nullable SyncHoldings holdings) {
    WalletCalls calls = createCalls(wallet);
    long expiresAtMillis = calls.bankTimeMillis() + PublicEndpoints.MAX_REQUEST_LIFETIME_MILLIS / 2;
    return new SyncSection.Claims(
            calls.wallet(), getPublicKey(wallet), expiresAtMillis, readsStatus, balanceRead)
        .sign(calls.bankId(), calls.key(), token, holdings);
  }

  private String getExternalReference(int wallet) {
    return "bench-"
        + generator.runId()
        + (plan.isSharedPayee(wallet)
            ? "-payee-" + (wallet - firstPayee)
            : "-" + generator.index() + "-" + wallet);
  }

  /** Builds batches on all cores, since each active wallet needs a public key. */
  private void runBatches(
      int startWallet, int endWallet, BiFunction<Integer, Integer, CompletableFuture<?>> sender)
      throws InterruptedException {
    ClosedLoop.runTasks(
        (endWallet - startWallet + BATCH_SIZE - 1) / BATCH_SIZE,
        computeMaxBatchesInFlight(),
        batch ->
            CompletableFuture.completedFuture(startWallet + batch * BATCH_SIZE)
                .thenComposeAsync(
                    start -> sender.apply(start, Math.min(endWallet, start + BATCH_SIZE))));
  }

  /**
   * All generators together keep four batches in flight for each shard, or more on a small cluster.
   */
  private int computeMaxBatchesInFlight() {
    int ownLimit = Math.min(MAX_BATCHES_IN_FLIGHT, 2 * Runtime.getRuntime().availableProcessors());
    int clusterLimit = Math.max(ownLimit, 4 * connection.getTopology().shards().size());
    return Math.max(1, Math.min(ownLimit, clusterLimit / generator.count()));
  }

  private CompletableFuture<Void> registerBatch(int start, int end) {
    List<byte[]> keys =
        ownKeys.computePublicKeys(start, Math.max(start, Math.min(end, ids.length)));
    for (int wallet = start; wallet < start + keys.size(); wallet++) {
      int rank = wallet - firstPayee;
      publicKeys.write(
          wallet,
          plan.isSharedPayee(wallet)
              ? sharedKeys.computePublicKeys(rank, rank + 1).get(0)
              : keys.get(wallet - start));
    }
    List<Registration> registrations =
        IntStream.range(start, end).mapToObj(this::createRegistration).toList();
    return connection
        .getBankClient()
        .sendCall(new BatchCall<>(registrations, BankCalls::registerWallets))
        .thenAccept(
            reply -> {
              for (int wallet = start; wallet < Math.min(end, ids.length); wallet++) {
                RegisteredWallet registered = reply.value().get(wallet - start);
                ids[wallet] = registered.wallet().value();
                identityVersions[wallet] =
                    WalletVersions.computeDigest(
                        PayeeCertificate.encodeBody(
                            registered.payeeAddress(), getPublicKey(wallet), "", signingKeyId));
                if (isPayee(wallet)) {
                  payeeAddresses[wallet - firstPayee] = registered.payeeAddress();
                }
              }
            });
  }

  private Registration createRegistration(int wallet) {
    return new Registration(
        getExternalReference(wallet), null, wallet < ids.length ? getPublicKey(wallet) : null);
  }

  private CompletableFuture<Reply<List<Transaction>>> depositBatch(
      int start, int end, long[] amounts) {
    List<TransactionRequest> deposits =
        IntStream.range(start, end)
            .mapToObj(
                wallet ->
                    TransactionRequest.of(new WalletId(ids[wallet]), amounts[wallet], "bench"))
            .toList();
    return connection.getBankClient().sendCall(new BatchCall<>(deposits, BankCalls::depositBatch));
  }
}
