package org.offpay.gateway.banking;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.transport.Futures;

/** What every operation needs: the ledger, the bank's keys and threads for expensive work. */
public record BankContext(
    LedgerClient ledger, Supplier<OnlineKeys> keys, CryptoProvider crypto, Executor workers) {
  public OnlineKeys getKeys() {
    return keys.get();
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
