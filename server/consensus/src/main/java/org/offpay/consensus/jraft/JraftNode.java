package org.offpay.consensus.jraft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.alipay.sofa.jraft.util.Utils;
import java.io.IOException;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.Members;

/**
 * The library's Raft node, with accessors that do not wait for its lock. The library holds that
 * lock while it syncs a vote, so on a stalled disk its own accessors block indefinitely.
 */
public final class JraftNode extends NodeImpl {
  private static final AtomicLong INSTANCE_COUNTER = new AtomicLong();

  private volatile @Nullable JraftInternals internals;
  private volatile OptionalInt lastKnownLeaderId = OptionalInt.empty();

  public JraftNode(int groupId, int nodeId) {
    // The library has process-wide tables by group name. The name is not compared between peers.
    super("group-" + groupId + "_" + INSTANCE_COUNTER.incrementAndGet(), Members.toPeer(nodeId));
  }

  /** Loads the latest snapshot and joins the group. Call {@link #stop} even if this fails. */
  public void start(JraftOptions options) throws IOException {
    ThreadPoolsFactory.registerThreadPool(getGroupId(), JraftThreads.CALLBACKS);
    NodeManager.getInstance().addAddress(getServerId().getEndpoint());
    if (!JraftTimerFactory.initializeNode(this, options)) {
      throw new IOException("cannot start " + getNodeId() + "; the log names the cause");
    }
    internals = JraftInternals.readFrom(this);
  }

  /** Returns once the state machine receives no further call. */
  public void stop() throws InterruptedException {
    shutdown();
    join();
  }

  /** Waits until every entry received so far is durable, and returns the last one. */
  public EntryId flushLog() {
    return EntryId.from(getInternals().log().getLastLogId(true));
  }

  /** Returns the last index of the log, including entries that are not yet durable. */
  public long getLastIndex() {
    return getInternals().log().getLastLogIndex();
  }

  public long getCommitIndex() {
    return Math.max(getInternals().ballotBox().getLastCommittedIndex(), getAppliedIndex());
  }

  /** Returns the last index of the last batch that was applied completely. */
  public long getAppliedIndex() {
    return getInternals().applier().getLastAppliedIndex();
  }

  /** Returns the latest configuration in the log, which is empty if the log is. */
  public ConfigurationEntry getLatestConfiguration() {
    return getInternals().log().checkAndSetConfiguration(new ConfigurationEntry());
  }

  public OptionalInt findLeaderId() {
    if (readLock.tryLock()) {
      try {
        PeerId leader = getLeaderId();
        lastKnownLeaderId =
            leader == null ? OptionalInt.empty() : OptionalInt.of(Members.toNodeId(leader));
      } finally {
        readLock.unlock();
      }
    }
    return lastKnownLeaderId;
  }

  /** Runs {@code action} if the lock is free and this node follows a leader; else returns false. */
  public boolean tryRunAsFollower(Runnable action) {
    if (!writeLock.tryLock()) {
      return false;
    }
    try {
      boolean isFollowing = getNodeState() == State.STATE_FOLLOWER && getLeaderId() != null;
      if (isFollowing) {
        action.run();
      }
      return isFollowing;
    } finally {
      writeLock.unlock();
    }
  }

  boolean hasHeardLeaderWithin(long durationMillis) {
    return Utils.monotonicMs() - JraftInternals.readLastLeaderMillis(this) < durationMillis;
  }

  /** Lets a follower grant pre-votes and start its own, until its leader sends another message. */
  public void expireLeaderLease() {
    getInternals().expireLeaderLease();
  }

  /** Starts a pre-vote now if the election timer would start one. May block on the disk. */
  public void runElectionTimer() {
    getInternals().runElectionTimer();
  }

  /** Ends {@code term}, which discards the acknowledgements counted for uncommitted entries. */
  public void endTerm(long term) {
    // The only public path to a step-down is a request from a later term.
    handleTimeoutNowRequest(TimeoutNowRequest.newBuilder().setTerm(term + 1).buildPartial(), null);
  }

  /**
   * Cancels a membership change that still waits for its new member to catch up. Until it ends, the
   * library refuses to transfer leadership.
   */
  public void abortCatchUp() {
    writeLock.lock();
    try {
      getInternals().abortCatchUp();
    } finally {
      writeLock.unlock();
    }
  }

  private JraftInternals getInternals() {
    return requireNonNull(internals);
  }
}
