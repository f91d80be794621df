package org.offpay.gateway.packets;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.ledgerclient.shard.VerdictRequest;
import org.offpay.protocol.BankId;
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

  /** Returns the offset of each payment in the body of a request for verdicts. */
  public static int[] listOffsets(byte[] body) {
    return IntStream.iterate(
            BankId.LENGTH,
            offset -> offset < body.length,
            offset -> offset + VerdictRequest.RECORD_LENGTH)
        .toArray();
  }

  /**
   * Returns unsigned answers to the payments in {@code body}; {@code decider} gets their offsets.
   */
  public static SignedDecisions decidePayments(byte[] body, IntToLongFunction decider) {
    int[] offsets = listOffsets(body);
    SignedDecisions answers = SignedDecisions.allocate(offsets.length);
    for (int index = 0; index < offsets.length; index++) {
      answers.setDecision(index, decider.applyAsLong(offsets[index]));
    }
    return answers;
  }

  public static byte[] encodeAnswers(SignedDecisions answers) {
    return new ByteWriter().writeUint8(0).writeBytes(answers.bytes()).toBytes();
  }

  public static byte[] encodeProbeResult() {
    return new ByteWriter()
        .writeUint8(0)
        .writeBytes(ShardCodec.encodeReply(new Reply.Success(EntryFormat.V6)))
        .toBytes();
  }
}
