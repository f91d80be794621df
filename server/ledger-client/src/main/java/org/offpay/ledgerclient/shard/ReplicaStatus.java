package org.offpay.ledgerclient.shard;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its shard.
 *
 * @param leaderId null if the replica knows no leader
 * @param caughtUp whether it has recovered and has applied what a current leader recently committed
 * @param awaitedNodeIds the members whose answer a recovering replica still needs
 * @param detail why the replica waits or has failed; otherwise empty
 * @param paymentCount settled payments
 * @param creditCount applied credit rows
 * @param outboxAgeMillis the age of the oldest unacknowledged credit; 0 if there is none
 * @param syncMillis the duration of its recent fsyncs; 0 from release 0.5.0
 * @param missingBytes the part of the archive that it has yet to fetch. It holds a full copy of the
 *     shard once it is caught up and this is 0, which is omitted because release 0.7.0 refuses the
 *     field.
 */
public record ReplicaStatus(
    int shard,
    ReplicaRole role,
    long term,
    @Nullable Integer leaderId,
    List<Integer> memberIds,
    long commitIndex,
    long appliedIndex,
    boolean caughtUp,
    List<Integer> awaitedNodeIds,
    String detail,
    long paymentCount,
    long creditCount,
    long outboxAgeMillis,
    long syncMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long missingBytes) {}
