package org.offpay.consensus.leader;

import com.alipay.sofa.jraft.core.State;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.jraft.JraftNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves leadership away from a slow leader and back to the preferred one. */
public final class LeadershipBalancer {
  private static final Logger logger = LoggerFactory.getLogger(LeadershipBalancer.class);

  /** How long a replica declines leadership after giving it up, or delays another transfer. */
  private static final long BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final int groupId;
  private final JraftNode node;
  private final Followers followers;
  private final LeadershipPolicy policy = new LeadershipPolicy();
  private volatile long declineUntilNanos = System.nanoTime();
  private long nextRebalanceNanos = System.nanoTime();

  public LeadershipBalancer(int groupId, JraftNode node, Followers followers) {
    this.groupId = groupId;
    this.node = node;
    this.followers = followers;
  }

  /** May be called on any thread; the other methods belong to the control thread. */
  public boolean acceptsLeadership() {
    return System.nanoTime() - declineUntilNanos >= 0;
  }

  /** Called once per heartbeat interval, whatever the replica's role. */
  public void checkLeadership(long durableIndex, long appliedIndex, int preferredLeaderId) {
    if (!node.isLeader(false)) {
      policy.reset();
      if (node.getNodeState() != State.STATE_TRANSFERRING) {
        nextRebalanceNanos = System.nanoTime();
      }
      return;
    }
    policy.addSample(
        new LeadershipPolicy.Sample(durableIndex, appliedIndex, followers.listResponsive()),
        preferredLeaderId);
    if (policy.isLeaderSlow()) {
      resignLeadership("its disk or state machine lags behind a follower");
    } else if (policy.isPreferredLeaderReady() && System.nanoTime() - nextRebalanceNanos >= 0) {
      // A transfer that times out suspends proposals for an election timeout.
      if (transferTo(preferredLeaderId, "it is the preferred leader")) {
        nextRebalanceNanos = System.nanoTime() + BACKOFF_NANOS;
      }
    }
  }

  /** Starts a transfer to the most up-to-date follower, and returns whether there was one. */
  public boolean resignLeadership(String cause) {
    declineUntilNanos = System.nanoTime() + BACKOFF_NANOS;
    return followers.listResponsive().stream()
        .filter(FollowerProgress::acceptsLeadership)
        .max(
            Comparator.comparingLong(FollowerProgress::matchIndex)
                .thenComparingLong(FollowerProgress::appliedIndex))
        .map(successor -> transferTo(successor.nodeId(), cause))
        .orElse(false);
  }

  private boolean transferTo(int nodeId, String cause) {
    boolean isStarted = node.transferLeadershipTo(Members.toPeer(nodeId)).isOk();
    if (isStarted) {
      logger.info("Group {} transfers leadership to node {}: {}", groupId, nodeId, cause);
    }
    return isStarted;
  }
}
