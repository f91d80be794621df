package org.offpay.consensus.leader;

import com.alipay.sofa.jraft.core.State;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.health.ReplicaHealth;
import org.offpay.consensus.health.Slowness;
import org.offpay.consensus.jraft.JraftNode;
import org.offpay.consensus.jraft.JraftOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leadership away from a slow leader, and as {@link LeaderAllocator} decides. Confined to the
 * periodic checks.
 */
public final class LeadershipBalancer {
  private static final Logger logger = LoggerFactory.getLogger(LeadershipBalancer.class);

  /** How long a replica declines leadership after giving it up, or delays another transfer. */
  private static final long BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A transfer that times out suspends proposals for an election timeout. */
  private static final long HANDOVER_RETRY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A better balance is not worth a longer interruption. */
  private static final long MAX_REBALANCE_ELECTION_MILLIS = 500;

  private static final long REBALANCE_RETRY_NANOS =
      TimeUnit.MILLISECONDS.toNanos(LeaderAllocator.SETTLING_MILLIS);

  private static final long SUCCESSOR_HINT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Transfer(int successorId, long startNanos) {}

  private final int groupId;
  private final JraftNode node;
  private final Followers followers;
  private final ReplicaHealth health;
  private final LoadExchange loadExchange;
  private final LeadershipPolicy policy = new LeadershipPolicy();
  private volatile long declineUntilNanos = System.nanoTime();
  private volatile @Nullable Transfer latestTransfer;
  private long nextHandoverNanos = System.nanoTime();
  private long nextRebalanceNanos = System.nanoTime();

  public LeadershipBalancer(
      int groupId,
      JraftNode node,
      Followers followers,
      ReplicaHealth health,
      LoadExchange loadExchange) {
    this.loadExchange = loadExchange;
    this.health = health;
    this.groupId = groupId;
    this.node = node;
    this.followers = followers;
  }

  /** May be called on any thread. */
  public boolean acceptsLeadership() {
    return System.nanoTime() - declineUntilNanos >= 0 && health.findSlowness().isEmpty();
  }

  /** Returns the target of a transfer that has just started. May be called on any thread. */
  public OptionalInt findSuccessorId() {
    Transfer transfer = latestTransfer;
    return transfer != null && System.nanoTime() - transfer.startNanos() < SUCCESSOR_HINT_NANOS
        ? OptionalInt.of(transfer.successorId())
        : OptionalInt.empty();
  }

  /** Called once per heartbeat interval, whatever the replica's role. */
  public void checkLeadership(
      long appliedIndex, Set<Integer> fasterMemberIds, int preferredLeaderId) {
    boolean isLeader = node.isLeader(false);
    loadExchange.recordRole(groupId, isLeader);
    if (!isLeader) {
      policy.reset();
      if (node.getNodeState() != State.STATE_TRANSFERRING) {
        nextHandoverNanos = System.nanoTime();
        nextRebalanceNanos = nextHandoverNanos;
      }
      return;
    }
    loadExchange.pollIfDue(listRecentFollowers());
    policy.addSample(new LeadershipPolicy.Sample(appliedIndex, followers.listResponsive()));
    if (policy.isStateMachineStalled()) {
      health.recordSlowness(Slowness.STATE_MACHINE);
      handOver(nodeId -> true);
    } else if (!fasterMemberIds.isEmpty()) {
      handOver(fasterMemberIds::contains);
    } else if (System.nanoTime() - nextRebalanceNanos >= 0) {
      rebalanceLeadership(preferredLeaderId);
    }
  }

  private void rebalanceLeadership(int preferredLeaderId) {
    LeaderAllocator.Group group =
        new LeaderAllocator.Group(
            groupId,
            preferredLeaderId,
            policy.listKeepingUp(listRecentFollowers()),
            health.getElectionMillis() <= MAX_REBALANCE_ELECTION_MILLIS
                ? policy.listStableIds()
                : Set.of());
    loadExchange
        .selectMove(group)
        .ifPresent(
            move -> {
              // A transfer cannot start during a change of membership.
              boolean isStarted = transferTo(move.successorId(), move.cause());
              nextRebalanceNanos =
                  System.nanoTime() + (isStarted ? BACKOFF_NANOS : REBALANCE_RETRY_NANOS);
            });
  }

  /** Starts a transfer to the most up-to-date follower, and returns whether there was one. */
  public boolean resignLeadership(String cause) {
    declineUntilNanos = System.nanoTime() + BACKOFF_NANOS;
    return transferToBest(followers.listResponsive().stream(), cause);
  }

  /** The responses that a slow leader has seen are older than those of a healthy one. */
  private List<FollowerProgress> listRecentFollowers() {
    return followers.listResponsive(JraftOptions.ELECTION_TIMEOUT_MILLIS);
  }

  private void handOver(IntPredicate isEligible) {
    Stream<FollowerProgress> candidates =
        listRecentFollowers().stream().filter(follower -> isEligible.test(follower.nodeId()));
    String cause = health.findSlowness().map(Slowness::getDescription).orElse("");
    if (System.nanoTime() - nextHandoverNanos >= 0 && transferToBest(candidates, cause)) {
      nextHandoverNanos = System.nanoTime() + HANDOVER_RETRY_NANOS;
    }
  }

  private boolean transferToBest(Stream<FollowerProgress> candidates, String cause) {
    return candidates
        .filter(FollowerProgress::acceptsLeadership)
        .max(
            Comparator.comparingLong(FollowerProgress::matchIndex)
                .thenComparingLong(FollowerProgress::appliedIndex))
        .map(
            successor -> {
              node.abortCatchUp(); // The successor starts the change again.
              return transferTo(successor.nodeId(), cause);
            })
        .orElse(false);
  }

  private boolean transferTo(int nodeId, String cause) {
    boolean isStarted = node.transferLeadershipTo(Members.toPeer(nodeId)).isOk();
    if (isStarted) {
      latestTransfer = new Transfer(nodeId, System.nanoTime());
      logger.info("Group {} transfers leadership to node {}: {}", groupId, nodeId, cause);
    }
    return isStarted;
  }
}
