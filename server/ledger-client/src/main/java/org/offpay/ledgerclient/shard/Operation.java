package org.offpay.ledgerclient.shard;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One caller's request or payments, from submission until its answer or its timeout.
 *
 * @param format shared by all operations of a call
 * @param decoder consumes this operation's part of an answer
 */
record Operation<R>(
    byte[] body,
    boolean isReplay,
    CallFormat format,
    long submittedAtNanos,
    long timeoutNanos,
    Function<ByteBuffer, R> decoder,
    CompletableFuture<R> result) {
  /** Approximates the objects around the body, so that byte bounds also limit small operations. */
  private static final int OVERHEAD_BYTES = 256;

  int getChargedBytes() {
    return body.length + OVERHEAD_BYTES;
  }

  /** Returns the time since the submission or, if that is later, since {@code startNanos}. */
  long getWaitNanos(long startNanos, long nowNanos) {
    return Math.min(nowNanos - submittedAtNanos, nowNanos - startNanos);
  }

  void complete(ByteBuffer answer) {
    try {
      result.complete(decoder.apply(answer));
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }
}
