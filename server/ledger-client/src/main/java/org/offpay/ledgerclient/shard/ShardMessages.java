package org.offpay.ledgerclient.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

/**
 * The payloads of the shard and payment services. A request is {@code shard:u16 flags:u8 body}. A
 * response is {@code 0 body}, or {@code 1 leader_id:i32} from a node that does not lead the shard.
 */
final class ShardMessages {
  static final int REQUEST_HEADER_BYTES = 3;

  /** Set by a gateway of release 0.7.0, whose payments may get {@link Decision#DEFERRED}. */
  static final int ACCEPTS_DEFERRED = 2;

  private static final byte ANSWER = 0;
  private static final byte NOT_LEADER = 1;

  private ShardMessages() {}

  /** Returns a request with its header written and capacity for {@code bodyBytes}. */
  static ByteBuf allocateRequest(int shard, int bodyBytes) {
    return ByteBufAllocator.DEFAULT
        .directBuffer(REQUEST_HEADER_BYTES + bodyBytes)
        .writeShort(shard)
        .writeByte(0);
  }

  /** Returns a response with its header written and capacity for exactly {@code bodyBytes}. */
  static ByteBuffer allocateAnswer(int bodyBytes) {
    return ByteBuffer.allocate(1 + bodyBytes).put(ANSWER);
  }

  static byte[] encodeNotLeader(NotLeaderException error) {
    return ByteBuffer.allocate(1 + Integer.BYTES)
        .put(NOT_LEADER)
        .putInt(error.getLeaderId())
        .array();
  }

  /** Returns the body of {@code response}, or throws its {@link NotLeaderException}. */
  static ByteBuffer readAnswer(byte[] response) {
    ByteBuffer buffer = ByteBuffer.wrap(response);
    byte status = buffer.get();
    return switch (status) {
      case ANSWER -> buffer;
      case NOT_LEADER -> throw new NotLeaderException(buffer.getInt());
      default -> throw new IllegalArgumentException("unknown response status " + status);
    };
  }

  static <R> R decodeReply(ShardRequest<R> request, ByteBuffer answer) {
    byte[] reply = new byte[answer.remaining()];
    answer.get(reply);
    return ShardCodec.decodeReply(request, reply);
  }

  /**
   * Checks a batch and returns its payment count. A misrouted payment would be decided as forged.
   */
  static int validatePayments(int shard, ByteBuffer payments, int recordLength) {
    int paymentCount = payments.remaining() / recordLength;
    if (payments.remaining() % recordLength != 0
        || paymentCount < 1
        || paymentCount > ShardClient.MAX_BATCH_PAYMENTS) {
      throw new IllegalArgumentException(
          "a batch must hold 1 to %d payments of %d bytes, got %d bytes"
              .formatted(ShardClient.MAX_BATCH_PAYMENTS, recordLength, payments.remaining()));
    }
    for (int index = 0; index < paymentCount; index++) {
      int offset = payments.position() + index * recordLength;
      int payerShard = WalletId.getShard(payments.getLong(offset + PaymentLayout.PAYER_OFFSET));
      if (payerShard != shard) {
        throw new IllegalArgumentException(
            "payment %d belongs to shard %d, not %d".formatted(index, payerShard, shard));
      }
    }
    return paymentCount;
  }
}
