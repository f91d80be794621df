package org.offpay.gateway.packets;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.protocol.encoding.ByteWriter;

/** The node's side of the shard and payment services, for test doubles. */
public final class ShardFrames {
  private ShardFrames() {}

  /** Returns the bytes of {@code request}, and releases it. */
  public static byte[] consumeRequest(ByteBuf request) {
    byte[] bytes = ByteBufUtil.getBytes(request);
    request.release();
    return bytes;
  }

  public static int getShard(byte[] request) {
    return ByteBuffer.wrap(request).getShort();
  }

  public static byte[] getBody(byte[] request) {
    return Arrays.copyOfRange(request, 3, request.length);
  }

  /** Returns the response to {@code payments}; {@code decider} gets the offset of each. */
  public static byte[] encodeDecisions(byte[] payments, IntToLongFunction decider) {
    ByteBuffer response =
        ByteBuffer.allocate(1 + payments.length / Decision.PAYMENT_LENGTH * Long.BYTES);
    response.put((byte) 0);
    for (int offset = 0; offset < payments.length; offset += Decision.PAYMENT_LENGTH) {
      response.putLong(decider.applyAsLong(offset));
    }
    return response.array();
  }

  public static byte[] encodeProbeResult() {
    return new ByteWriter()
        .writeUint8(0)
        .writeBytes(ShardCodec.encodeReply(new Reply.Success(EntryFormat.V6)))
        .toBytes();
  }
}
