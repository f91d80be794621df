package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.util.BytesUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.offpay.consensus.ReplicaUnavailableException;
import org.offpay.consensus.jraft.JraftNode;

/**
 * Keeps one read index round in flight. A read never joins a round that has started, because that
 * round's index may precede a commit that the reader has already seen.
 */
final class ReadIndexBatcher {
  private static final int MAX_WAITING_READS = 65_536;

  private final JraftNode node;

  // Guarded by this. A round is running exactly if runningReads is not empty.
  private List<CompletableFuture<Long>> waitingReads = new ArrayList<>();
  private List<CompletableFuture<Long>> runningReads = List.of();

  ReadIndexBatcher(JraftNode node) {
    this.node = node;
  }

  CompletableFuture<Long> awaitReadIndex() {
    CompletableFuture<Long> read = new CompletableFuture<>();
    synchronized (this) {
      if (waitingReads.size() >= MAX_WAITING_READS) {
        return CompletableFuture.failedFuture(
            PendingProposals.createOverloadError(MAX_WAITING_READS + " reads are waiting"));
      }
      waitingReads.add(read);
    }
    startRound();
    return read;
  }

  /** Fails every read without waiting for the library, which may be blocked on the disk. */
  void failAll(ReplicaUnavailableException error) {
    List<CompletableFuture<Long>> reads;
    synchronized (this) {
      reads = waitingReads;
      reads.addAll(runningReads);
      waitingReads = new ArrayList<>();
    }
    reads.forEach(read -> read.completeExceptionally(error));
  }

  private void startRound() {
    synchronized (this) {
      if (!runningReads.isEmpty() || waitingReads.isEmpty()) {
        return;
      }
      runningReads = waitingReads;
      waitingReads = new ArrayList<>();
    }
    // The library's own timeout would start a timer thread that wakes every millisecond.
    ReadIndexClosure callback =
        new ReadIndexClosure(/* timeoutMs= */ -1) {
          @Override
          public void run(Status status, long index, byte[] context) {
            finishRound(status, index);
          }
        };
    try {
      node.readIndex(BytesUtil.EMPTY_BYTES, callback);
    } catch (IllegalStateException e) {
      callback.run(new Status(RaftError.ENODESHUTDOWN, "the replica has stopped"));
    }
  }

  private void finishRound(Status status, long index) {
    List<CompletableFuture<Long>> reads;
    synchronized (this) {
      reads = runningReads;
      runningReads = List.of();
    }
    startRound();
    for (CompletableFuture<Long> read : reads) {
      if (status.isOk()) {
        read.complete(index);
      } else {
        read.completeExceptionally(PendingProposals.createNotLeaderError(status.toString()));
      }
    }
  }
}
