package org.offpay.relay;

/**
 * What one side of a contact transferred. Received items count only if they were stored.
 *
 * @param withheldPacketCount packets that the peer lacks and had no capacity for
 * @param refusedPacketCount the peer's packets that this relay lacks and had no capacity for
 */
public record ContactSummary(
    int sentPacketCount,
    int sentVerdictCount,
    int receivedPacketCount,
    int receivedVerdictCount,
    int withheldPacketCount,
    int refusedPacketCount) {

  /** Creates the summary of a contact that no limit cut short. */
  public ContactSummary(
      int sentPacketCount,
      int sentVerdictCount,
      int receivedPacketCount,
      int receivedVerdictCount) {
    this(sentPacketCount, sentVerdictCount, receivedPacketCount, receivedVerdictCount, 0, 0);
  }
}
