package org.offpay.relay;

import java.time.Duration;
import org.offpay.protocol.Protocol;
import org.offpay.relay.wire.ContactMessage;

/**
 * The bounds of what a relay holds for other phones. The wallet's own packets do not count.
 *
 * @param packetRetention how long a packet is carried without a verdict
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

  public RelayLimits {
    Protocol.requireRange("maxPacketCount", maxPacketCount, 1, ContactMessage.MAX_ITEM_COUNT);
    Protocol.requireRange("maxPacketCountPerPeer", maxPacketCountPerPeer, 1, maxPacketCount);
    Protocol.requireRange("maxVerdictCount", maxVerdictCount, 1, ContactMessage.MAX_ITEM_COUNT);
    Protocol.requirePositive("packetRetention in milliseconds", packetRetention.toMillis());
    Protocol.requirePositive("verdictRetention in milliseconds", verdictRetention.toMillis());
  }
}
