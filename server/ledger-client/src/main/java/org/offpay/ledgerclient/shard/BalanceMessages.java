package org.offpay.ledgerclient.shard;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.query.PendingCredits;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadPendingCredits;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.protocol.WalletId;

/**
 * The bodies of the balance service, which carries the queries of many balance reads in one call. A
 * request is a sequence of wallet ids: each means {@link ReadWallet} on its home shard and {@link
 * ReadPendingCredits} on any other. The answer has {@code length:i32 reply} for each, or {@code
 * 0:i32 oldest_sequence:i64} for no pending credits. The legacy service omits that sequence.
 */
final class BalanceMessages {
  static final int MAX_BATCH_QUERIES = 256;

  private BalanceMessages() {}

  /** Returns null unless the balance service of {@code shard} answers {@code request}. */
  static byte @Nullable [] encodeQuery(int shard, ShardRequest<?> request) {
    if (request instanceof ReadWallet read && read.wallet().shard() == shard) {
      return encodeWallet(read.wallet());
    }
    if (request instanceof ReadPendingCredits read && read.wallet().shard() != shard) {
      return encodeWallet(read.wallet());
    }
    return null;
  }

  static List<Query<?>> decodeQueries(int shard, ByteBuffer body) {
    int queryCount = body.remaining() / Long.BYTES;
    if (body.remaining() % Long.BYTES != 0 || queryCount < 1 || queryCount > MAX_BATCH_QUERIES) {
      throw new IllegalArgumentException(
          "a batch must hold 1 to %d wallet ids, got %d bytes"
              .formatted(MAX_BATCH_QUERIES, body.remaining()));
    }
    List<Query<?>> queries = new ArrayList<>(queryCount);
    while (body.hasRemaining()) {
      WalletId wallet = new WalletId(body.getLong());
      queries.add(
          wallet.shard() == shard ? new ReadWallet(wallet) : new ReadPendingCredits(wallet));
    }
    return queries;
  }

  @SuppressWarnings("ByteBufferBackingArray") // allocateAnswer returns an exactly sized buffer.
  static byte[] encodeReplies(List<Reply> replies, boolean isLegacy) {
    List<byte[]> bodies = replies.stream().map(reply -> encodeReply(reply, isLegacy)).toList();
    ByteBuffer answer =
        ShardMessages.allocateAnswer(bodies.stream().mapToInt(body -> body.length).sum());
    bodies.forEach(answer::put);
    return answer.array();
  }

  /** Consumes the next reply of {@code answer}, even if it throws that reply's refusal. */
  @SuppressWarnings("unchecked") // Only ReadPendingCredits has an empty reply.
  static <R> R decodeReply(int shard, ShardRequest<R> request, ByteBuffer answer) {
    int length = answer.getInt();
    if (length == 0 && request instanceof ReadPendingCredits) {
      return (R) new PendingCredits(shard, List.of(), answer.getLong());
    }
    ByteBuffer reply = answer.slice(answer.position(), length);
    answer.position(answer.position() + length);
    return ShardMessages.decodeReply(request, reply);
  }

  private static byte[] encodeReply(Reply reply, boolean isLegacy) {
    if (reply instanceof Reply.Success success
        && success.result() instanceof PendingCredits pending
        && pending.credits().isEmpty()) {
      return isLegacy
          ? new byte[Integer.BYTES]
          : ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
              .putLong(Integer.BYTES, pending.oldestSequence())
              .array();
    }
    byte[] body = ShardCodec.encodeReply(reply);
    return ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).array();
  }

  private static byte[] encodeWallet(WalletId wallet) {
    return ByteBuffer.allocate(Long.BYTES).putLong(wallet.value()).array();
  }
}
