package org.offpay.consensus.replica;

import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.offpay.cluster.tls.Identity;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.jraft.JraftNode;
import org.offpay.consensus.recovery.StateQuery;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election as soon as the leader's process has ended, instead of after the election
 * timeout. A wrong suspicion changes nothing: the pre-vote needs a majority that shares it.
 */
final class LeaderCrashDetector {
  private static final Logger logger = LoggerFactory.getLogger(LeaderCrashDetector.class);

  /** Members start one after another, so that their votes do not split. */
  private static final long STAGGER_MILLIS = 15;

  /** A pre-vote fails if the other members have not yet noticed the crash, so it is repeated. */
  private static final int ATTEMPT_COUNT = 4;

  private final ReplicaContext context;
  private final JraftNode node;
  private final Supplier<Members> members;

  /** The leader has several connections, which close together. */
  private final AtomicBoolean isProbing = new AtomicBoolean();

  LeaderCrashDetector(ReplicaContext context, JraftNode node, Supplier<Members> members) {
    this.context = context;
    this.node = node;
    this.members = members;
  }

  /** Called on a network thread when a connection from {@code caller} has closed. */
  void handleDisconnect(Identity caller) {
    node.findLeaderId().stream()
        .filter(leaderId -> caller.equals(Identity.ofNode(leaderId)))
        .forEach(this::probeLeader);
  }

  private void probeLeader(int nodeId) {
    if (isProbing.compareAndSet(false, true)) {
      StateQuery.probeUnreachable(context.channel(), nodeId)
          .thenAccept(
              isUnreachable -> {
                isProbing.set(false);
                if (isUnreachable && isLeader(nodeId)) {
                  startElection(nodeId);
                }
              });
    }
  }

  private boolean isLeader(int nodeId) {
    return node.findLeaderId().equals(OptionalInt.of(nodeId));
  }

  private void startElection(int leaderId) {
    logger.info(
        "Node {}, the leader of group {}, refuses connections",
        leaderId,
        context.options().groupId());
    node.expireLeaderLease();
    List<Integer> candidateIds =
        members.get().getAllIds().stream().filter(id -> id != leaderId).sorted().toList();
    // Rotated by group, so that the shards of one node do not all move to the same other node.
    int rank =
        Math.floorMod(
            candidateIds.indexOf(context.host().nodeId()) + context.options().groupId(),
            Math.max(1, candidateIds.size()));
    for (long attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      long delayMillis = (attempt * candidateIds.size() + rank) * STAGGER_MILLIS;
      CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, context.workers())
          .execute(() -> context.failureHandler().runOrFail(node::runElectionTimer));
    }
  }
}
