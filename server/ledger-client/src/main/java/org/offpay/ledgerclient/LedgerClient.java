package org.offpay.ledgerclient;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.ClusterConfig;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.FlushOutbox;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.CreateWallet;
import org.offpay.ledger.api.command.Debit;
import org.offpay.ledger.api.command.ExcludeWalletId;
import org.offpay.ledger.api.command.RegisterFormerWallet;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.query.CheckRegistration;
import org.offpay.ledger.api.query.FindRegistration;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledgerclient.document.ClusterDocuments;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;
import org.offpay.transport.Transport;

/**
 * A process's access to the whole ledger: a {@link ShardClient} whose topology stays current, and
 * the operations that span shards. Threading and failures are those of {@link ShardClient}.
 */
public final class LedgerClient implements AutoCloseable {
  private static final long DELIVERY_TIMEOUT_MILLIS = 2_000;

  private final ShardClient shardClient;
  private final ClusterDocuments documents;
  private final DocumentWatcher<Topology> topologyWatcher;
  private final TransitReader transitReader = new TransitReader(this);
  private @Nullable Transport ownedTransport;

  /**
   * Starts a client without waiting for the cluster.
   *
   * @param initialTopology version 0, as {@code DocumentType.TOPOLOGY.readInitialValue(directory)}
   *     returns it
   * @param peerAddresses by node id, addresses that override the topology's
   * @param cacheDirectory where the latest version of each watched document is kept
   */
  public LedgerClient(
      Transport transport,
      Topology initialTopology,
      Map<Integer, Address> peerAddresses,
      Path cacheDirectory) {
    shardClient = new ShardClient(transport, initialTopology, peerAddresses);
    documents = new ClusterDocuments(shardClient, cacheDirectory);
    topologyWatcher = documents.watchDocument(DocumentType.TOPOLOGY, initialTopology);
    topologyWatcher.addListener(shardClient::updateTopology);
    documents.startDiscovery(topologyWatcher, transport, peerAddresses);
  }

  /**
   * Starts a client, with its own transport, from {@code cluster.json} and the credentials beside
   * it.
   */
  public static LedgerClient connectAsOperator(Path clusterConfigFile) {
    Topology topology = ClusterConfig.read(clusterConfigFile).topology();
    Path operatorDirectory = clusterConfigFile.resolveSibling(FileNames.OPERATOR_DIRECTORY);
    Transport transport = new Transport(TlsCredentials.load(operatorDirectory), 1);
    LedgerClient client = new LedgerClient(transport, topology, Map.of(), operatorDirectory);
    client.ownedTransport = transport;
    return client;
  }

  public ShardClient getShardClient() {
    return shardClient;
  }

  public ClusterDocuments getDocuments() {
    return documents;
  }

  public DocumentWatcher<Topology> getTopologyWatcher() {
    return topologyWatcher;
  }

  public Topology getTopology() {
    return shardClient.getTopology();
  }

  public Snapshots getSnapshots() {
    return new Snapshots(this);
  }

  /** Returns whether the cluster has {@code shard}. A negative answer is confirmed by shard 0. */
  public CompletableFuture<Boolean> checkShardExists(int shard) {
    if (shard >= Limits.MAX_SHARD_COUNT) {
      return CompletableFuture.completedFuture(false);
    }
    return isShardKnown(shard)
        ? CompletableFuture.completedFuture(true)
        : topologyWatcher.refresh().thenApply(latest -> shard < latest.value().shards().size());
  }

  public <R> CompletableFuture<R> callShard(int shard, ShardRequest<R> request) {
    return callShard(shard, request, ShardClient.DEFAULT_TIMEOUT_MILLIS);
  }

  /** Calls {@code shard}, after a refresh of the topology if the shard is not in it. */
  public <R> CompletableFuture<R> callShard(
      int shard, ShardRequest<R> request, long timeoutMillis) {
    return checkShardExists(shard)
        .thenCompose(exists -> shardClient.call(shard, request, timeoutMillis));
  }

  /**
   * Calls the home shard of {@code wallet}; fails with {@code UNKNOWN_WALLET} if there is no such
   * shard.
   */
  public <R> CompletableFuture<R> callHomeShard(WalletId wallet, ShardRequest<R> request) {
    return requireHomeShard(wallet)
        .thenCompose(unused -> shardClient.call(wallet.shard(), request));
  }

  /**
   * As {@link #callHomeShard}, for a bank's write. If there is no such shard, the refusal is final:
   * the id will never be assigned.
   */
  public <R> CompletableFuture<R> writeToHomeShard(WalletId wallet, Command<R> command) {
    int directoryShard = RegisterWallet.getDirectoryShard(wallet);
    boolean isAssignable =
        wallet.shard() < Limits.MAX_SHARD_COUNT
            && directoryShard < getTopology().foundingShardCount();
    return checkShardExists(wallet.shard())
        .thenCompose(
            exists ->
                exists || !isAssignable
                    ? CompletableFuture.completedFuture(new Done())
                    : shardClient.call(directoryShard, new ExcludeWalletId(wallet)))
        // The shard may have been added, and the id assigned, before the exclusion.
        .thenCompose(done -> callHomeShard(wallet, command));
  }

  /** Reads a balance that reflects every receipt issued before this call, and nothing unsettled. */
  public CompletableFuture<WalletBalance> readBalance(
      WalletId wallet, ReadConsistency consistency) {
    return requireHomeShard(wallet)
        .thenCompose(
            unused ->
                new BalanceReader(this, transitReader, wallet, consistency)
                    .execute(getTopology().getActiveShardCount()));
  }

  /**
   * Returns those of the first {@code shardCount} shards that hold an unacknowledged credit for
   * {@code wallet}, other than its home shard. It fails unless all of them answer.
   */
  public CompletableFuture<List<Integer>> listOwingShards(WalletId wallet, int shardCount) {
    return transitReader
        .readCredits(wallet, shardCount, ReadConsistency.CONSISTENT)
        .thenApply(
            answers ->
                answers.stream()
                    .filter(answer -> !answer.credits().isEmpty())
                    .map(PendingCredits::sourceShard)
                    .toList());
  }

  /** Executes {@code debit}. It succeeds if the balance covers it, credits in transit included. */
  public <R> CompletableFuture<R> executeDebit(Debit<R> debit) {
    return executeDebit(debit, null);
  }

  /** As {@link #executeDebit(Debit)}, for a debit that the bank makes. */
  public <R> CompletableFuture<R> executeDebit(Debit<R> debit, @Nullable Attribution attribution) {
    WalletId wallet = debit.wallet();
    return Futures.recoverRefusal(
        callHomeShard(wallet, Attributed.wrap(debit, attribution)),
        RefusalCode.INSUFFICIENT_FUNDS,
        () ->
            flushOutboxes(wallet)
                .thenCompose(
                    done ->
                        callShard(
                            wallet.shard(), Attributed.wrap(debit.afterFlush(), attribution))));
  }

  /** Sends one shard's credits to another now. It never fails, and waits at most 2 s. */
  public CompletableFuture<Done> tryDeliverCredits(int sourceShard, int destinationShard) {
    return callShard(sourceShard, new FlushOutbox(destinationShard), DELIVERY_TIMEOUT_MILLIS)
        .exceptionally(error -> new Done());
  }

  /**
   * Registers a wallet once per {@code externalReference}. A retry completes an interrupted
   * registration.
   */
  public CompletableFuture<RegisterWallet.Result> registerWallet(
      String externalReference, String displayName, byte @Nullable [] publicKey) {
    return registerWallet(externalReference, displayName, publicKey, null, null);
  }

  /** With {@code formerWallet}, registers as {@link RegisterFormerWallet} describes. */
  public CompletableFuture<RegisterWallet.Result> registerWallet(
      String externalReference,
      String displayName,
      byte @Nullable [] publicKey,
      @Nullable WalletId formerWallet,
      @Nullable Attribution attribution) {
    return prepareRegistration(externalReference, displayName, publicKey, formerWallet)
        .thenCompose(
            registration ->
                executeRegistration(
                    registration,
                    formerWallet == null
                        ? registration
                        : new RegisterFormerWallet(registration, formerWallet),
                    attribution));
  }

  /** Gets the answer that {@code registerWallet} would get now, and changes nothing. */
  public CompletableFuture<RegisterWallet.Result> checkRegistration(
      String externalReference,
      String displayName,
      byte @Nullable [] publicKey,
      @Nullable WalletId formerWallet) {
    return prepareRegistration(externalReference, displayName, publicKey, formerWallet)
        .thenCompose(
            registration ->
                callShard(
                    getDirectoryShard(externalReference),
                    new CheckRegistration(registration, formerWallet)));
  }

  @SuppressWarnings("NullAway") // javac 17 does not expose array annotations from class files.
  private CompletableFuture<RegisterWallet> prepareRegistration(
      String externalReference,
      String displayName,
      byte @Nullable [] publicKey,
      @Nullable WalletId formerWallet) {
    return Futures.captureError(
        () -> {
          int homeShard =
              RegisterWallet.selectShard(externalReference, getTopology().getActiveShardCount());
          RegisterWallet registration =
              new RegisterWallet(externalReference, homeShard, displayName, publicKey);
          return formerWallet == null
              ? CompletableFuture.completedFuture(registration)
              : requireActiveShard(formerWallet)
                  .thenCompose(active -> requireRestoredShard(formerWallet))
                  .thenApply(unused -> registration);
        });
  }

  /** A joining shard must hold no wallet, because balance reads may still omit its outbox. */
  private CompletableFuture<Void> requireActiveShard(WalletId formerWallet) {
    if (formerWallet.shard() < getTopology().getActiveShardCount()) {
      return CompletableFuture.allOf();
    }
    return topologyWatcher
        .refresh()
        .thenAccept(
            latest -> {
              if (formerWallet.shard() >= latest.value().getActiveShardCount()) {
                throw createMissingShardRefusal(formerWallet);
              }
            });
  }

  /**
   * A shard that was added after the restore would reuse the wallet's serials, and pay no claim.
   */
  private CompletableFuture<Void> requireRestoredShard(WalletId formerWallet) {
    return callShard(formerWallet.shard(), new ReadRestoreStatus())
        .thenAcceptBoth(
            callShard(0, new ReadRestoreStatus()),
            (home, first) -> {
              if (home.serialFloor() == 0 && first.serialFloor() > 0) {
                throw createMissingShardRefusal(formerWallet);
              }
            });
  }

  private static RefusalException createMissingShardRefusal(WalletId formerWallet) {
    return new RefusalException(
        RefusalCode.INVALID_ARGUMENT,
        "former_wallet %s needs shard %d: restore again with --shards and the old cluster's total; a shard that is added instead cannot recover its claims"
            .formatted(formerWallet, formerWallet.shard()));
  }

  private CompletableFuture<RegisterWallet.Result> executeRegistration(
      RegisterWallet registration,
      Command<RegisterWallet.Result> command,
      @Nullable Attribution attribution) {
    int directoryShard = getDirectoryShard(registration.externalReference());
    return shardClient
        .call(directoryShard, Attributed.wrap(command, attribution))
        .thenCompose(
            result -> {
              WalletId wallet = result.wallet();
              return wallet.shard() == directoryShard
                  ? CompletableFuture.completedFuture(result)
                  : callShard(
                          wallet.shard(),
                          Attributed.wrap(new CreateWallet(wallet, registration), attribution))
                      .thenApply(done -> result);
            });
  }

  /** Finds the wallet of a completed registration, or fails with {@code NOT_FOUND}. */
  public CompletableFuture<WalletId> findRegistration(String externalReference) {
    int directoryShard = getDirectoryShard(externalReference);
    CompletableFuture<WalletId> existingWallet =
        Futures.captureError(
                () -> shardClient.call(directoryShard, new FindRegistration(externalReference)))
            .thenCompose(
                wallet ->
                    wallet.shard() == directoryShard
                        ? CompletableFuture.completedFuture(wallet)
                        : callShard(wallet.shard(), new ReadWallet(wallet))
                            .thenApply(state -> wallet));
    return Futures.recoverRefusal(
        existingWallet,
        RefusalCode.UNKNOWN_WALLET,
        () -> {
          throw new RefusalException(
              RefusalCode.NOT_FOUND,
              "the registration of " + externalReference + " was interrupted; send it again");
        });
  }

  /** Returns the shard that holds the registration of {@code externalReference}. */
  public int getDirectoryShard(String externalReference) {
    return RegisterWallet.selectShard(externalReference, getTopology().foundingShardCount());
  }

  /**
   * Flushes the outboxes that hold a credit for {@code wallet}, and that of its home shard. Takes
   * the shard count from it, because this process's topology may be stale.
   */
  private CompletableFuture<List<Done>> flushOutboxes(WalletId wallet) {
    FlushOutbox flush = new FlushOutbox(wallet.shard());
    return callShard(wallet.shard(), new ReadShard())
        .thenCompose(home -> listOwingShards(wallet, home.shardCount()))
        .thenCompose(
            shards ->
                Futures.collectResults(
                    Stream.concat(Stream.of(wallet.shard()), shards.stream())
                        .map(shard -> callShard(shard, flush))
                        .toList()));
  }

  private CompletableFuture<Void> requireHomeShard(WalletId wallet) {
    return checkShardExists(wallet.shard())
        .thenAccept(
            exists -> {
              if (!exists) {
                throw new RefusalException(
                    RefusalCode.UNKNOWN_WALLET, "wallet " + wallet + " does not exist");
              }
            });
  }

  private boolean isShardKnown(int shard) {
    return shard < getTopology().shards().size();
  }

  @Override
  public void close() {
    documents.close();
    shardClient.close();
    if (ownedTransport != null) {
      ownedTransport.close();
    }
  }
}
