package org.offpay.banking;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.wallet.Consistency;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.MarkNoEarlyWrites;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.query.CheckNoEarlyWrites;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.transport.Futures;

/** What every operation needs: the ledger, the bank's keys and threads for expensive work. */
public record BankContext(
    LedgerClient ledger, Supplier<OnlineKeys> keys, CryptoProvider crypto, Executor workers) {
  /** The answer of a gateway that no node has answered since its start. */
  public static final Problem UNCONFIRMED =
      Problem.of(
          ErrorCode.UNAVAILABLE,
          "this gateway has not read the bank's policy, keys and revocations since its start, or a restore has left the currency unconfirmed");

  private static final long AVAILABLE_TIMEOUT_MILLIS = 2_000;

  public OnlineKeys getKeys() {
    return keys.get();
  }

  DocumentWatcher<?> getKeyWatcher() {
    return ledger.getDocuments().getWatcher(DocumentType.OPAQUE_KEY_RING.name());
  }

  /**
   * Returns the newest known topology, or throws {@code unavailable} if it or the keys may be
   * outdated.
   */
  public Topology requireRevocations() {
    return getKeyWatcher()
        .findConfirmed()
        .flatMap(unused -> ledger.getTopologyWatcher().findConfirmed())
        .orElseThrow(() -> new ApiException(UNCONFIRMED))
        .value();
  }

  boolean isRestored() {
    return !RestoreEpoch.listEpochs(getKeys().getPublicKeys()).isEmpty();
  }

  /**
   * Lets transactions that name {@code wallet} by id bypass its directory shard, if that shard has
   * no answer to any of them. It does not fail: a later transaction repeats it.
   */
  CompletableFuture<Done> markNoEarlyWrites(WalletId wallet, String walletReference) {
    int directoryShard = RegisterWallet.getDirectoryShard(wallet);
    CompletableFuture<Done> done = CompletableFuture.completedFuture(new Done());
    return directoryShard == wallet.shard()
        ? done
        : ledger
            .callShard(
                directoryShard, new CheckNoEarlyWrites(walletReference), AVAILABLE_TIMEOUT_MILLIS)
            .thenCompose(
                hasNone ->
                    hasNone
                        ? ledger.callShard(
                            wallet.shard(), new MarkNoEarlyWrites(wallet), AVAILABLE_TIMEOUT_MILLIS)
                        : done)
            .exceptionally(error -> new Done());
  }

  /** Returns the key that signs a record that a shard stored under {@code keyId}. */
  BankSigner getSigner(int keyId) {
    BankSigner signer = getKeys().findSigner(keyId);
    if (signer == null) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "this gateway does not have signing key " + keyId + " yet");
    }
    return signer;
  }

  /** Reads the number of shards that may hold wallets. This gateway's topology could be stale. */
  CompletableFuture<Integer> readShardCount() {
    return ledger.callShard(0, new ReadShard()).thenApply(ShardState::shardCount);
  }

  /**
   * With {@code AVAILABLE}, asks the shard of {@code wallet}, and trusts the topology if that is
   * down.
   */
  CompletableFuture<Integer> readShardCount(WalletId wallet, Consistency consistency) {
    int knownCount = ledger.getTopology().getActiveShardCount();
    return consistency == Consistency.STRONG
        ? readShardCount()
        : readShard(Math.min(wallet.shard(), knownCount - 1), new ReadShard(), consistency)
            .thenApply(state -> state.map(ShardState::shardCount).orElse(knownCount));
  }

  /** With {@code AVAILABLE}, returns nothing if {@code shard} does not answer in time. */
  <R> CompletableFuture<Optional<R>> readShard(
      int shard, ShardRequest<R> query, Consistency consistency) {
    if (consistency == Consistency.STRONG) {
      return ledger.callShard(shard, query).thenApply(Optional::of);
    }
    CompletableFuture<Optional<R>> read =
        ledger.callShard(shard, query, AVAILABLE_TIMEOUT_MILLIS).thenApply(Optional::of);
    return read.exceptionallyCompose(
        error ->
            Futures.unwrapError(error) instanceof ShardUnavailableException
                ? CompletableFuture.completedFuture(Optional.empty())
                : read);
  }

  /** Runs {@code operation} for every shard, and returns the results in order of shard. */
  <R> CompletableFuture<List<R>> mapShards(IntFunction<CompletableFuture<R>> operation) {
    return readShardCount()
        .thenCompose(
            count ->
                Futures.collectResults(IntStream.range(0, count).mapToObj(operation).toList()));
  }

  <R> CompletableFuture<List<R>> callAllShards(ShardRequest<R> request) {
    return mapShards(shard -> ledger.callShard(shard, request));
  }
}
