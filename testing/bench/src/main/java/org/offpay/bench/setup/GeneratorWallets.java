package org.offpay.bench.setup;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import org.offpay.api.wallet.Consistency;
import org.offpay.bench.cluster.BankConnection;
import org.offpay.bench.group.GeneratorId;
import org.offpay.bench.history.BalanceRead;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.ReadLog;
import org.offpay.bench.history.RecordArray;
import org.offpay.bench.http.Attempt;
import org.offpay.bench.http.ClosedLoop;
import org.offpay.bench.http.GatewayClient;
import org.offpay.bench.http.GatewayClient.Reply;
import org.offpay.bench.plan.PaymentSampler;
import org.offpay.bench.workload.Workload;
import org.offpay.client.BankCalls;
import org.offpay.client.WalletCalls;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.crypto.SignatureWithHint;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncSection;

/**
 * The wallets of one generator, by index. Only active wallets get a key. External references and
 * private keys derive from the run id, so the generators of a run register the same payees.
 */
public final class GeneratorWallets {
  private static final int BATCH_SIZE = 2_000;
  private static final int MAX_BATCHES_IN_FLIGHT = 24;
  private static final int MIN_CALLS_IN_FLIGHT = 128;

  /** A busy gateway batches for tens of milliseconds, so throughput needs many calls in flight. */
  private static final int MAX_CALLS_IN_FLIGHT = 2_048;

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
  private final Workload workload;
  private final GeneratorId generator;
  private final int firstPayee;
  private final long[] ids;
  private final RecordArray publicKeys;
  private final PayeeAddress[] payeeAddresses;
  private final AtomicIntegerArray requestSequences;
  private volatile long bankClockOffsetMicros;

  public GeneratorWallets(
      BankConnection connection, Workload workload, GeneratorId generator, int activeWalletCount) {
    this.connection = connection;
    this.workload = workload;
    this.generator = generator;
    firstPayee = PaymentSampler.getFirstPayee(workload);
    ids = new long[activeWalletCount];
    publicKeys = new RecordArray(activeWalletCount, WalletKey.LENGTH);
    requestSequences = new AtomicIntegerArray(activeWalletCount);
    payeeAddresses = new PayeeAddress[workload.payeeCount()];
  }

  public void registerAll() throws InterruptedException {
    runBatches(0, workload.walletCount(), this::registerBatch);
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

  public boolean isPayee(int wallet) {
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

  /** Returns this generator's share of the calls that set-up and the audit keep in flight. */
  int getMaxCallsInFlight() {
    return Math.max(MIN_CALLS_IN_FLIGHT, MAX_CALLS_IN_FLIGHT / generator.count());
  }

  long takeRequestSequence(int wallet) {
    return requestSequences.incrementAndGet(wallet);
  }

  public WalletKey getPublicKey(int wallet) {
    return new WalletKey(publicKeys.read(wallet, WalletKey.LENGTH));
  }

  private SigningKey derivePrivateKey(int wallet) {
    return NativeCryptoProvider.INSTANCE.importP256Key(derivePrivateScalar(wallet));
  }

  SecretBytes derivePrivateScalar(int wallet) {
    byte[] scalar = Sha256.computeDigest(getExternalReference(wallet).getBytes(UTF_8));
    // Clearing the top bit keeps the scalar below the group order.
    scalar[0] &= Byte.MAX_VALUE;
    return new SecretBytes(scalar);
  }

  WalletCalls createCalls(int wallet) {
    SigningKey key = new KeyPair(derivePrivateScalar(wallet), getPublicKey(wallet).toBytes());
    return new WalletCalls(
        connection.getBankId(), new WalletId(ids[wallet]), key, getBankTimeMillis());
  }

  /** Reads a balance as a phone does, in a sync message. */
  public CompletableFuture<BalanceRead> synchronizeBalance(GatewayClient client, int wallet) {
    return client
        .readBalance(token -> signBalanceSection(wallet, token))
        .thenApply(
            reply ->
                createRead(
                    wallet, reply.attempt(), reply.value().balance(), reply.value().escrow()));
  }

  private SyncSection signBalanceSection(int wallet, @Nullable DatagramToken token) {
    WalletCalls calls = createCalls(wallet);
    return new SyncSection.Claims(
            calls.wallet(),
            getPublicKey(wallet),
            calls.bankTimeMillis() + PublicEndpoints.MAX_REQUEST_LIFETIME_MILLIS / 2,
            /* readsStatus= */ false,
            SyncSection.BalanceRead.STRONG)
        .sign(calls.bankId(), calls.key(), token, null);
  }

  private CompletableFuture<BalanceRead> readBalance(GatewayClient client, int wallet) {
    return client
        .sendCall(() -> createCalls(wallet).getBalance(Consistency.STRONG))
        .thenApply(
            reply ->
                createRead(
                    wallet, reply.attempt(), reply.value().balance(), reply.value().escrow()));
  }

  private static BalanceRead createRead(int wallet, Attempt attempt, long balance, long escrow) {
    return new BalanceRead(
        wallet, attempt.gateway(), attempt.startMicros(), attempt.endMicros(), balance, escrow);
  }

  /** Reads {@code wallets} in a closed loop, into a log that is indexed by wallet. */
  public void readBalances(int[] wallets, ReadLog log) throws InterruptedException {
    ClosedLoop.runTasks(
        wallets.length,
        getMaxCallsInFlight(),
        index ->
            readBalance(connection.getPublicClient(), wallets[index])
                .thenAccept(read -> log.recordRead(read.wallet(), read)));
  }

  public void readAllBalances(ReadLog log) throws InterruptedException {
    readBalances(IntStream.range(0, ids.length).toArray(), log);
  }

  private String getExternalReference(int wallet) {
    return "bench-"
        + generator.runId()
        + (isPayee(wallet)
            ? "-payee-" + (wallet - firstPayee)
            : "-" + generator.index() + "-" + wallet);
  }

  /** Builds batches on all cores, since each active wallet costs a point multiplication. */
  private void runBatches(
      int startWallet, int endWallet, BiFunction<Integer, Integer, CompletableFuture<?>> sender)
      throws InterruptedException {
    ClosedLoop.runTasks(
        (endWallet - startWallet + BATCH_SIZE - 1) / BATCH_SIZE,
        Math.max(
            1,
            Math.min(MAX_BATCHES_IN_FLIGHT, 2 * Runtime.getRuntime().availableProcessors())
                / generator.count()),
        batch ->
            CompletableFuture.completedFuture(startWallet + batch * BATCH_SIZE)
                .thenComposeAsync(
                    start -> sender.apply(start, Math.min(endWallet, start + BATCH_SIZE))));
  }

  private CompletableFuture<Void> registerBatch(int start, int end) {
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
                if (isPayee(wallet)) {
                  payeeAddresses[wallet - firstPayee] = registered.payeeAddress();
                }
              }
            });
  }

  private Registration createRegistration(int wallet) {
    if (wallet >= ids.length) {
      return new Registration(getExternalReference(wallet), null, null);
    }
    publicKeys.write(wallet, derivePrivateKey(wallet).getPublicKey());
    return new Registration(getExternalReference(wallet), null, getPublicKey(wallet));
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
