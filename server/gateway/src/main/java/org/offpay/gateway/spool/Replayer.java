package org.offpay.gateway.spool;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Submits spooled packets again. */
@FunctionalInterface
public interface Replayer {
  /**
   * Returns those of {@code packets} that must stay in {@code partition}. Must not block. For
   * {@code minReceivedAtMillis}, see {@link CopiedPacket}.
   */
  CompletableFuture<List<byte[]>> replayPackets(
      Partition partition,
      List<byte[]> packets,
      long receivedAtNanos,
      ToLongFunction<byte[]> minReceivedAtMillis);
}
