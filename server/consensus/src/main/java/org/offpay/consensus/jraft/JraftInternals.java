package org.offpay.consensus.jraft;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;

/**
 * Every use of the library's private members and thread names. Its public accessors take the node's
 * lock, which a stalled disk can hold, and nothing public flushes its log or starts a pre-vote.
 * {@code JraftInternalsTest} fails if an upgrade of the library changes any of this.
 */
record JraftInternals(NodeImpl node, LogManager log, BallotBox ballotBox, FSMCaller applier) {
  private static final Field LAST_LEADER_MILLIS =
      FieldUtils.getDeclaredField(NodeImpl.class, "lastLeaderTimestamp", true);

  /** Returns the monotonic time of the leader's last message. */
  static long readLastLeaderMillis(NodeImpl node) {
    try {
      return LAST_LEADER_MILLIS.getLong(node);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read NodeImpl.lastLeaderTimestamp", e);
    }
  }

  /** {@code node} must be initialized. */
  static JraftInternals readFrom(NodeImpl node) {
    try {
      return new JraftInternals(
          node,
          (LogManager) FieldUtils.readField(node, "logManager", true),
          (BallotBox) FieldUtils.readField(node, "ballotBox", true),
          (FSMCaller) FieldUtils.readField(node, "fsmCaller", true));
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read the components of NodeImpl", e);
    }
  }

  /** Returns whether {@code thread} appends a leader's proposals to its log. */
  static boolean isProposalThread(Thread thread) {
    return thread.getName().startsWith("JRaft-NodeImpl-Disruptor");
  }

  /** Makes a follower treat its leader as silent until that sends another message. */
  void expireLeaderLease() {
    long expiredMillis = Utils.monotonicMs() - node.getOptions().getElectionTimeoutMs();
    try {
      LAST_LEADER_MILLIS.setLong(node, expiredMillis);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot write NodeImpl.lastLeaderTimestamp", e);
    }
  }

  /** Starts a pre-vote if this is a follower whose leader is silent. May block on the disk. */
  void runElectionTimer() {
    try {
      MethodUtils.invokeMethod(node, true, "handleElectionTimeout");
    } catch (InvocationTargetException e) {
      throw new IllegalStateException("cannot start an election", e);
    } catch (IllegalAccessException | NoSuchMethodException e) {
      throw new LinkageError("cannot call NodeImpl.handleElectionTimeout", e);
    }
  }

  /** Fails a membership change that is not in the log yet. The caller holds the node's lock. */
  void abortCatchUp() {
    try {
      Object change = FieldUtils.readField(node, "confCtx", true);
      if (FieldUtils.readField(change, "stage", true).toString().equals("STAGE_CATCHING_UP")) {
        MethodUtils.invokeMethod(change, true, "reset");
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot reset NodeImpl.confCtx", e);
    }
  }
}
