package org.offpay.ledgerclient.shard;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.query.Query;
import org.offpay.transport.Futures;

/**
 * What a node does with shard calls. Methods run on an I/O thread and must not block. They throw or
 * fail with {@link NotLeaderException}, or with an {@code OVERLOADED} {@code RpcException}, to make
 * the client retry.
 */
public interface ShardHandler {
  /** Verifies, decides and signs payments whose payers all belong to {@code shard}. */
  CompletableFuture<SignedDecisions> answerPayments(int shard, VerdictRequest request);

  /**
   * Decides a batch of verified payments whose payers all belong to {@code shard}.
   *
   * @param payments from position to limit, 1 to {@link ShardClient#MAX_BATCH_PAYMENTS} records of
   *     {@code Decision.PAYMENT_LENGTH} bytes. It is a view of the network buffer, valid only until
   *     this method returns.
   * @return one packed decision for each payment, in order
   */
  CompletableFuture<long[]> decidePayments(int shard, ByteBuffer payments);

  /**
   * Like {@link #decidePayments}, but answers {@code Decision.DEFERRED} for a possible copy if the
   * archive is too slow.
   */
  default CompletableFuture<long[]> decideOrDeferPayments(int shard, ByteBuffer payments) {
    return decidePayments(shard, payments);
  }

  /**
   * Executes a validated request that the caller's role permits. A refusal may be returned as a
   * reply or as a failure.
   *
   * @param encodedRequest {@code request} as {@code ShardCodec} encodes it; the handler may keep it
   */
  CompletableFuture<Reply> executeRequest(
      int shard, ShardRequest<?> request, byte[] encodedRequest);

  /** Executes queries that need no scan, and returns one reply for each, in order. */
  default CompletableFuture<List<Reply>> executeQueries(int shard, List<Query<?>> queries) {
    return Futures.collectResults(
        queries.stream()
            .map(
                query ->
                    Futures.captureError(
                            () -> executeRequest(shard, query, ShardCodec.encodeRequest(query)))
                        .exceptionally(ShardServer::convertRefusal))
            .toList());
  }

  /** Returns false only for an added shard that takes no wallets yet. */
  default boolean isShardActive(int shard) {
    return true;
  }

  CompletableFuture<NodeStatus> getStatus();
}
