package org.offpay.relay;

/** What one side of a contact transferred. Received items count only if they were stored. */
public record ContactSummary(
    int sentPacketCount, int sentVerdictCount, int receivedPacketCount, int receivedVerdictCount) {}
