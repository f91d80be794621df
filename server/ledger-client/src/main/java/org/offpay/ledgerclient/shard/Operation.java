package org.offpay.ledgerclient.shard;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * One caller's request or payments, from submission until its answer or its deadline.
 *
 * @param decoder consumes this operation's part of an answer
 */
record Operation<R>(
    byte[] body, long deadlineNanos, Function<ByteBuffer, R> decoder, CompletableFuture<R> result) {
  /** Approximates the objects around the body, so that byte bounds also limit small operations. */
  private static final int OVERHEAD_BYTES = 256;

  Operation(byte[] body, long timeoutMillis, Function<ByteBuffer, R> decoder) {
    this(
        body,
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis),
        decoder,
        new CompletableFuture<>());
  }

  int getChargedBytes() {
    return body.length + OVERHEAD_BYTES;
  }

  void complete(ByteBuffer answer) {
    try {
      result.complete(decoder.apply(answer));
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }
}
