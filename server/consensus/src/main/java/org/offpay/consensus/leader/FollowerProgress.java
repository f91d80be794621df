package org.offpay.consensus.leader;

/**
 * What a follower's last successful append response showed.
 *
 * @param matchIndex the last index that it has acknowledged in {@code term}
 * @param acceptsLeadership whether it is caught up and has not recently resigned leadership
 * @param latestEntryFormat the highest entry format that its state machine reads
 */
public record FollowerProgress(
    int nodeId,
    long term,
    long matchIndex,
    long appliedIndex,
    boolean acceptsLeadership,
    int latestEntryFormat,
    long receivedNanos) {

  /** Keeps the highest match of a term: a heartbeat names index 0 during a snapshot transfer. */
  FollowerProgress mergeLater(FollowerProgress later) {
    long highestMatch = Math.max(later.matchIndex, term == later.term ? matchIndex : 0);
    return new FollowerProgress(
        nodeId,
        later.term,
        highestMatch,
        later.appliedIndex,
        later.acceptsLeadership,
        later.latestEntryFormat,
        later.receivedNanos);
  }
}
