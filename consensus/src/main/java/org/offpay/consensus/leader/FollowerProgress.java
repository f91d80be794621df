package org.offpay.consensus.leader;

/**
 * What a follower's last successful append response showed.
 *
 * @param matchIndex the last index that it has acknowledged in {@code term}
 * @param acceptsLeadership whether it is caught up and has not recently given up leadership
 */
public record FollowerProgress(
    int nodeId,
    long term,
    long matchIndex,
    long appliedIndex,
    boolean acceptsLeadership,
    long receivedNanos) {}
