package org.offpay.gateway.spool;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps journaled packets on a second machine, so that they settle without this gateway. Call it on
 * the spool's owner.
 */
@FunctionalInterface
public interface RemoteCopies {
  /**
   * Completes, on the owner, with whether another machine has fsynced {@code packets}. It never
   * fails. Any gateway replays them once {@code partition} is available to it.
   */
  CompletableFuture<Boolean> storePackets(Partition partition, List<KeyedPacket> packets);

  /**
   * Keeps {@code packets} until {@code completion}, as far as there is room. Other gateways replay
   * them only if this one fails before that.
   */
  default void leasePackets(List<KeyedPacket> packets, CompletableFuture<?> completion) {}
}
