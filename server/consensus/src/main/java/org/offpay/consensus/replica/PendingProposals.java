package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.Proposal;
import org.offpay.consensus.ReplicaUnavailableException;
import org.offpay.consensus.jraft.JraftNode;
import org.offpay.consensus.jraft.JraftOptions;

/** The bounded set of proposals that a leader has accepted. Each one leaves it exactly once. */
final class PendingProposals<P extends Proposal> {
  private final JraftNode node;
  private final Map<Closure, P> proposals = new ConcurrentHashMap<>();
  private final AtomicLong pendingBytes = new AtomicLong();

  PendingProposals(JraftNode node) {
    this.node = node;
  }

  static ReplicaUnavailableException createNotLeaderError(String cause) {
    return new ReplicaUnavailableException(ReplicaUnavailableException.Reason.NOT_LEADER, cause);
  }

  static ReplicaUnavailableException createOverloadError(String cause) {
    return new ReplicaUnavailableException(ReplicaUnavailableException.Reason.OVERLOADED, cause);
  }

  /** Proposes {@code data} unless the replica's term is no longer {@code leaderTerm}. */
  void submitProposal(ByteBuffer data, P proposal, long leaderTerm) {
    Callback callback = new Callback(data.remaining());
    long totalBytes = pendingBytes.addAndGet(callback.sizeBytes);
    proposals.put(callback, proposal);
    if (totalBytes > JraftOptions.MAX_PENDING_BYTES
        || proposals.size() > JraftOptions.MAX_PENDING_PROPOSALS) {
      failProposal(
          callback,
          createOverloadError(
              proposals.size() + " proposals of " + totalBytes + " bytes are pending"));
      return;
    }
    try {
      node.apply(new Task(data.slice(), callback, leaderTerm));
    } catch (RuntimeException e) {
      failProposal(callback, createNotLeaderError("the replica has stopped: " + e));
    }
  }

  /** Returns the proposal of an entry's callback, or null if it has none or has already failed. */
  @Nullable P takeProposal(@Nullable Closure callback) {
    if (callback == null) {
      return null;
    }
    P proposal = proposals.remove(callback);
    if (proposal != null) {
      pendingBytes.addAndGet(-((PendingProposals<?>.Callback) callback).sizeBytes);
    }
    return proposal;
  }

  /** Also covers committed entries that wait for a stalled state machine. */
  void failAll(ReplicaUnavailableException error) {
    proposals.keySet().forEach(callback -> failProposal(callback, error));
  }

  private void failProposal(Closure callback, ReplicaUnavailableException error) {
    P proposal = takeProposal(callback);
    if (proposal != null) {
      proposal.fail(error);
    }
  }

  /** The library runs it only on failure; an applied entry goes through {@link #takeProposal}. */
  private final class Callback implements Closure {
    private final long sizeBytes;

    Callback(long sizeBytes) {
      this.sizeBytes = sizeBytes;
    }

    @Override
    public void run(Status status) {
      boolean isOverloaded = status.getRaftError() == RaftError.EBUSY && node.isLeader(false);
      String cause = status.toString();
      failProposal(this, isOverloaded ? createOverloadError(cause) : createNotLeaderError(cause));
    }
  }
}
