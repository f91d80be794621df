package org.offpay.relay;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides how many packets a peer may add. No packet is evicted for another, because under any
 * eviction rule a peer with enough identities displaces the rest. Such a peer could still fill the
 * store, so its second half is admitted at a fixed rate, and has capacity again as soon as the
 * flood ends.
 */
final class PacketQuota {
  private final RelayLimits limits;
  private final Map<String, Integer> countsByPeer = new HashMap<>();
  private int totalCount;
  private double reserveTokens;
  private long refilledAtMillis;

  PacketQuota(RelayLimits limits, long nowMillis) {
    this.limits = limits;
    this.refilledAtMillis = nowMillis;
  }

  int computeAvailableCount(String peerId, long nowMillis) {
    refillTokens(nowMillis);
    int unreservedCount = Math.max(0, getUnreservedCapacity() - totalCount);
    int storeCount =
        Math.min(limits.maxPacketCount() - totalCount, unreservedCount + (int) reserveTokens);
    int peerCount = limits.maxPacketCountPerPeer() - countsByPeer.getOrDefault(peerId, 0);
    return Math.max(0, Math.min(storeCount, peerCount));
  }

  void addPacket(String peerId) {
    if (totalCount >= getUnreservedCapacity()) {
      reserveTokens = Math.max(0, reserveTokens - 1);
    }
    totalCount++;
    countsByPeer.merge(peerId, 1, Integer::sum);
  }

  void removePacket(String peerId) {
    totalCount--;
    countsByPeer.computeIfPresent(peerId, (id, count) -> count == 1 ? null : count - 1);
  }

  private int getUnreservedCapacity() {
    return (limits.maxPacketCount() + 1) / 2;
  }

  /** A full bucket plus the refill of one retention period equals the reserved capacity. */
  private void refillTokens(long nowMillis) {
    double reservedCapacity = limits.maxPacketCount() - getUnreservedCapacity();
    double maxTokens = Math.min(limits.maxPacketCountPerPeer(), reservedCapacity / 2);
    double tokensPerMilli = (reservedCapacity - maxTokens) / limits.packetRetention().toMillis();
    reserveTokens =
        Math.min(
            maxTokens, reserveTokens + Math.max(0, nowMillis - refilledAtMillis) * tokensPerMilli);
    refilledAtMillis = nowMillis;
  }
}
