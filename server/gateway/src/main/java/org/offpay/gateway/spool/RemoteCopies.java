package org.offpay.gateway.spool;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps spooled packets on a second machine, so that they settle without this gateway. */
@FunctionalInterface
public interface RemoteCopies {
  /** Completes with whether another machine has fsynced {@code packets}. It never fails. */
  CompletableFuture<Boolean> storePackets(Partition partition, List<byte[]> packets);
}
