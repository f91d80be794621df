package org.offpay.consensus.replica;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Disk;
import org.offpay.consensus.network.MemberClocks;
import org.offpay.consensus.network.PeerNetwork;
import org.offpay.consensus.recovery.RecoveryRecords;

/**
 * The network, clock and disk that the replicas of a node share.
 *
 * @param recordDirectory holds the recovery records; null on a machine without tmpfs
 */
public record HostEnvironment(
    int nodeId,
    PeerNetwork network,
    MemberClocks clocks,
    Disk disk,
    @Nullable Path recordDirectory) {
  @Nullable Path getRecordFile(int groupId) {
    return recordDirectory == null
        ? null
        : RecoveryRecords.getRecordFile(recordDirectory, nodeId, groupId);
  }
}
