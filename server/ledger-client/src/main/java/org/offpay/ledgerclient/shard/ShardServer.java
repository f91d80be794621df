package org.offpay.ledgerclient.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.offpay.cluster.tls.Identity;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.transport.Futures;
import org.offpay.transport.RpcException;
import org.offpay.transport.RpcServer;
import org.offpay.transport.Service;
import org.offpay.transport.ServiceHandler;

/** Decodes, validates and authorizes shard calls, and passes them to a {@link ShardHandler}. */
public final class ShardServer {
  private final ShardHandler handler;

  private ShardServer(ShardHandler handler) {
    this.handler = handler;
  }

  /** Registers the shard, payment and status services on {@code server}. */
  public static void registerServices(RpcServer server, ShardHandler handler) {
    ShardServer shardServer = new ShardServer(handler);
    server.register(Service.SHARD, encodeLeaderHints(shardServer::handleRequest));
    server.register(
        Service.PAYMENTS,
        encodeLeaderHints((caller, payload) -> shardServer.handlePayments(payload)));
    server.register(
        Service.VERDICTS,
        encodeLeaderHints((caller, payload) -> shardServer.handleVerdictRequest(payload)));
    server.register(
        Service.BALANCES,
        encodeLeaderHints((caller, payload) -> shardServer.handleBalanceQueries(payload, false)));
    server.register(
        Service.LEGACY_BALANCES,
        encodeLeaderHints((caller, payload) -> shardServer.handleBalanceQueries(payload, true)));
    server.register(
        Service.STATUS, (caller, payload) -> handler.getStatus().thenApply(Cbor::encode));
  }

  private CompletableFuture<byte[]> handleRequest(Identity caller, ByteBuf payload) {
    int shard = payload.getUnsignedShort(payload.readerIndex());
    byte[] encodedRequest =
        ByteBufUtil.getBytes(payload.skipBytes(ShardMessages.REQUEST_HEADER_BYTES));
    ShardRequest<?> request =
        RequestPermissions.decodePermitted(
            caller, encodedRequest, () -> handler.isShardActive(shard));
    return Futures.captureError(() -> handler.executeRequest(shard, request, encodedRequest))
        .exceptionally(ShardServer::convertRefusal)
        .thenApply(ShardServer::encodeReply);
  }

  private CompletableFuture<byte[]> handlePayments(ByteBuf payload) {
    boolean acceptsDeferred =
        (payload.getByte(payload.readerIndex() + Short.BYTES) & ShardMessages.ACCEPTS_DEFERRED)
            != 0;
    int shard = payload.getUnsignedShort(payload.readerIndex());
    ByteBuffer payments = payload.skipBytes(ShardMessages.REQUEST_HEADER_BYTES).nioBuffer();
    ShardMessages.validatePayments(shard, payments, Decision.PAYMENT_LENGTH);
    CompletableFuture<long[]> decisions =
        acceptsDeferred
            ? handler.decideOrDeferPayments(shard, payments)
            : handler.decidePayments(shard, payments);
    return decisions.thenApply(ShardServer::encodeDecisions);
  }

  @SuppressWarnings("ByteBufferBackingArray")
  private CompletableFuture<byte[]> handleVerdictRequest(ByteBuf payload) {
    int shard = payload.getUnsignedShort(payload.readerIndex());
    ByteBuffer body = payload.skipBytes(ShardMessages.REQUEST_HEADER_BYTES).nioBuffer();
    return handler
        .answerPayments(shard, VerdictRequest.decode(shard, body))
        .thenApply(
            answers ->
                ShardMessages.allocateAnswer(answers.bytes().length).put(answers.bytes()).array());
  }

  private CompletableFuture<byte[]> handleBalanceQueries(ByteBuf payload, boolean isLegacy) {
    int shard = payload.getUnsignedShort(payload.readerIndex());
    ByteBuffer body = payload.skipBytes(ShardMessages.REQUEST_HEADER_BYTES).nioBuffer();
    return handler
        .executeQueries(shard, BalanceMessages.decodeQueries(shard, body))
        .thenApply(replies -> BalanceMessages.encodeReplies(replies, isLegacy));
  }

  private static ServiceHandler encodeLeaderHints(ServiceHandler service) {
    return (caller, payload) ->
        Futures.captureError(() -> service.handleCall(caller, payload))
            .exceptionally(
                error -> {
                  if (Futures.unwrapError(error) instanceof NotLeaderException notLeader) {
                    return ShardMessages.encodeNotLeader(notLeader);
                  }
                  throw RpcException.from(error);
                });
  }

  static Reply convertRefusal(Throwable error) {
    if (Futures.unwrapError(error) instanceof RefusalException refusal) {
      return new Reply.Refusal(refusal.getCode(), refusal.getMessage());
    }
    throw new CompletionException(error);
  }

  @SuppressWarnings(
      "ByteBufferBackingArray") // allocateAnswer returns an exactly sized heap buffer.
  private static byte[] encodeReply(Reply reply) {
    byte[] body = ShardCodec.encodeReply(reply);
    return ShardMessages.allocateAnswer(body.length).put(body).array();
  }

  @SuppressWarnings("ByteBufferBackingArray")
  private static byte[] encodeDecisions(long[] decisions) {
    ByteBuffer answer = ShardMessages.allocateAnswer(decisions.length * Long.BYTES);
    answer.asLongBuffer().put(decisions);
    return answer.array();
  }
}
