package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.util.concurrent.TimeUnit;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.jraft.JraftNode;
import org.offpay.consensus.jraft.JraftOptions;
import org.offpay.consensus.jraft.MeasuredDelays;
import org.offpay.consensus.recovery.VoteStore;

/** The election rules that this module adds to the library's. Thread-safe. */
final class ElectionFilter {
  private static final long DEFERRAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(3L * JraftOptions.HEARTBEAT_INTERVAL_MILLIS);

  private final int localNodeId;
  private final JraftNode node;
  private final VoteStore votes;
  private final MeasuredDelays delays;
  private volatile long deferUntilNanos = System.nanoTime();
  private volatile long lastDeferredTerm;
  private volatile long abandonedTerm;

  ElectionFilter(int localNodeId, JraftNode node, VoteStore votes, MeasuredDelays delays) {
    this.delays = delays;
    this.localNodeId = localNodeId;
    this.node = node;
    this.votes = votes;
  }

  /** Lets the preferred leader win when all members start together. */
  void deferFirstElection() {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(JraftOptions.ELECTION_TIMEOUT_MILLIS);
    deferUntilNanos = System.nanoTime() + timeoutNanos + 2 * DEFERRAL_NANOS;
  }

  /**
   * Returns whether this replica may send its own {@code request}, or count a response to it. For a
   * response, call it on the message thread, where it is ordered with the votes that were granted.
   */
  boolean allowsCandidacy(RequestVoteRequest request) {
    boolean isDeferred = request.getPreVote() && System.nanoTime() - deferUntilNanos < 0;
    return reachesFloor(request) && !isDeferred;
  }

  /** Returns whether the library may consider another candidate's {@code request}. */
  boolean allowsVote(RequestVoteRequest request) {
    // The library's leader grants a pre-vote when its slowest live follower is late, and its
    // candidate grants one while its own election is still waiting for the disks.
    State state = node.getNodeState();
    boolean isBusy = state == State.STATE_LEADER || state == State.STATE_CANDIDATE;
    return reachesFloor(request) && !(request.getPreVote() && isBusy);
  }

  /**
   * Avoids a split vote between two followers that time out together: the higher node id waits. It
   * does so once per term, because the other may be unable to receive the response.
   */
  void recordGrantedPreVote(int candidateId, RequestVoteRequest request) {
    if (candidateId < localNodeId && request.getTerm() > lastDeferredTerm) {
      lastDeferredTerm = request.getTerm();
      deferUntilNanos =
          System.nanoTime()
              + DEFERRAL_NANOS
              + TimeUnit.MILLISECONDS.toNanos(delays.getRoundTripMillis());
    }
  }

  /**
   * Gives the candidate time to win. The library restarts its election timer before it syncs the
   * vote, so on a slow disk a voter would start the next election at once.
   */
  void recordGrantedVote() {
    deferUntilNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(
                JraftOptions.ELECTION_TIMEOUT_MILLIS + delays.getElectionMillis());
  }

  /**
   * Stops this leader's appends and heartbeats in {@code term}, and lets the other members elect
   * first. The library steps down when its lease ends. Unlike a transfer or a new term, this needs
   * neither the local disk, nor the library's lock, nor a follower with the whole log.
   */
  void abandonTerm(long term, long electionMillis) {
    abandonedTerm = term;
    deferUntilNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(
                4L * JraftOptions.ELECTION_TIMEOUT_MILLIS + electionMillis);
  }

  boolean isAbandoned(long term) {
    return term == abandonedTerm;
  }

  /** Ends any deferral, which would otherwise delay the replacement of this leader. */
  void recordLeaderMessage() {
    deferUntilNanos = System.nanoTime();
  }

  private boolean reachesFloor(RequestVoteRequest request) {
    return !getCandidateTail(request).isBehind(votes.getFloor());
  }

  private static EntryId getCandidateTail(RequestVoteRequest request) {
    return new EntryId(request.getLastLogTerm(), request.getLastLogIndex());
  }
}
