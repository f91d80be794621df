package org.offpay.consensus;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The settings of one local replica.
 *
 * @param groupId identifies the group within the cluster
 * @param directory holds the log, metadata and snapshots; owned by the group, and on the same file
 *     system as any file that the state machine hard-links
 * @param membership the desired membership at start
 * @param isNewGroup whether members without any log found the group without an operator's consent
 * @param snapshotLogBytes a snapshot is saved after this many bytes of entries
 * @param snapshotInterval a snapshot is also saved this long after the last, if entries were
 *     applied
 */
public record GroupOptions(
    int groupId,
    Path directory,
    Membership membership,
    boolean isNewGroup,
    long snapshotLogBytes,
    Duration snapshotInterval) {

  /** Uses the production snapshot triggers. */
  public GroupOptions(int groupId, Path directory, Membership membership, boolean isNewGroup) {
    this(groupId, directory, membership, isNewGroup, 128L << 20, Duration.ofMinutes(10));
  }
}
