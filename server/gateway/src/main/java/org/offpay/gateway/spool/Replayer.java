package org.offpay.gateway.spool;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Submits spooled packets again. */
@FunctionalInterface
public interface Replayer {
  /** Returns those of {@code packets} that must stay in {@code partition}. Must not block. */
  CompletableFuture<List<byte[]>> replayPackets(Partition partition, List<byte[]> packets);
}
