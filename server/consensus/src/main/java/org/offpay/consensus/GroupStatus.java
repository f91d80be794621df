package org.offpay.consensus;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.offpay.consensus.health.Slowness;
import org.offpay.ledgerclient.shard.ReplicaRole;

/**
 * One replica's view of its group.
 *
 * @param memberIds the members in the replica's latest configuration
 * @param caughtUp whether recovery is finished, and the replica is connected to a majority and has
 *     applied what a current leader had recently committed
 * @param awaitedNodeIds the members whose answer a recovering replica still needs
 * @param slowness why the replica is avoided as leader
 * @param detail for operators: why the replica waits, is avoided or has failed; otherwise empty
 * @param syncMillis the duration of its recent fsyncs
 * @param missingBytes the size of the shared files that it has yet to fetch
 */
public record GroupStatus(
    int groupId,
    ReplicaRole role,
    long term,
    OptionalInt leaderId,
    List<Integer> memberIds,
    long lastLogIndex,
    long commitIndex,
    long appliedIndex,
    long snapshotIndex,
    boolean caughtUp,
    List<Integer> awaitedNodeIds,
    Optional<Slowness> slowness,
    String detail,
    long syncMillis,
    long missingBytes) {}
