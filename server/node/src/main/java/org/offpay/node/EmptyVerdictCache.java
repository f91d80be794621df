package org.offpay.node;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.offpay.cluster.tls.Identity;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Verdict;
import org.offpay.transport.ServiceHandler;

/**
 * Answers the shared verdict cache calls of a 0.5.0 gateway during an upgrade. Every lookup misses,
 * so the gateway stops sharing. After an error it would resend all of its verdicts three times a
 * second.
 */
final class EmptyVerdictCache implements ServiceHandler {
  private static final int HEADER_BYTES = 3;
  private static final byte CLAIMED_BY_CALLER = 1;

  @Override
  public CompletableFuture<byte[]> handleCall(Identity caller, ByteBuf request) {
    int storeCount = request.skipBytes(HEADER_BYTES).readUnsignedShort();
    int lookupCount =
        request.skipBytes(storeCount * (PacketDigest.LENGTH + Verdict.LENGTH)).readUnsignedShort();
    byte[] response = new byte[Short.BYTES + lookupCount];
    Arrays.fill(response, CLAIMED_BY_CALLER);
    ByteBuffer.wrap(response).putShort((short) lookupCount);
    return CompletableFuture.completedFuture(response);
  }
}
