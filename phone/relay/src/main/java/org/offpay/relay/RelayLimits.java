package org.offpay.relay;

import java.time.Duration;
import org.offpay.protocol.Protocol;

/**
 * The bounds of what a relay holds for other phones. The wallet's own packets do not count.
 *
 * @param packetRetention the least time in which peers can fill the second half of the store. A
 *     packet is not removed by its age.
 */
public record RelayLimits(
    int maxPacketCount,
    int maxPacketCountPerPeer,
    int maxVerdictCount,
    Duration packetRetention,
    Duration verdictRetention) {
  /** At most about 9 MB of live records. */
  public static final RelayLimits DEFAULT =
      new RelayLimits(20_000, 1_000, 10_000, Duration.ofDays(3), Duration.ofDays(1));

  /** For trusted peers. It takes 2 million packets at once, from one peer or many. */
  public static final RelayLimits DEPOT =
      new RelayLimits(4_000_000, 4_000_000, 4_000_000, Duration.ofDays(30), Duration.ofDays(3));

  public RelayLimits {
    Protocol.requirePositive("maxPacketCount", maxPacketCount);
    Protocol.requireRange("maxPacketCountPerPeer", maxPacketCountPerPeer, 1, maxPacketCount);
    Protocol.requirePositive("maxVerdictCount", maxVerdictCount);
    Protocol.requirePositive("packetRetention in milliseconds", packetRetention.toMillis());
    Protocol.requirePositive("verdictRetention in milliseconds", verdictRetention.toMillis());
  }

  /** Returns limits under which one peer may use the whole store. */
  public RelayLimits withoutPeerQuota() {
    return new RelayLimits(
        maxPacketCount, maxPacketCount, maxVerdictCount, packetRetention, verdictRetention);
  }
}
