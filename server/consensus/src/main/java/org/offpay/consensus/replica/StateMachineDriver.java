package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.offpay.consensus.Proposal;
import org.offpay.consensus.ReplicatedStateMachine;
import org.offpay.consensus.format.FailureHandler;
import org.offpay.consensus.snapshot.JraftSnapshotWriter;
import org.offpay.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Translates the library's callbacks, which all run on its apply thread, for the application. */
final class StateMachineDriver<P extends Proposal> extends StateMachineAdapter {
  private static final Logger logger = LoggerFactory.getLogger(StateMachineDriver.class);

  /** Counted for each entry, so that many small entries also trigger a snapshot. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** A snapshot is also due after this much apply time, which a restart would spend again. */
  private static final double MAX_REPLAY_NANOS = 5e9;

  private final int groupId;
  private final ReplicatedStateMachine<P> stateMachine;
  private final PendingProposals<P> proposals;
  private final FailureHandler failureHandler;
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private final AtomicLong nanosSinceSnapshot = new AtomicLong();
  private volatile long lastDataIndex;
  private volatile long leaderTerm;

  StateMachineDriver(
      ReplicaContext context,
      ReplicatedStateMachine<P> stateMachine,
      PendingProposals<P> proposals) {
    this.groupId = context.options().groupId();
    this.stateMachine = stateMachine;
    this.proposals = proposals;
    this.failureHandler = context.failureHandler();
  }

  /** Returns the term that the application was told it leads, or 0. */
  long getLeaderTerm() {
    return leaderTerm;
  }

  /** Returns the index of the last applied data entry. It also advances within a batch. */
  long getLastDataIndex() {
    return lastDataIndex;
  }

  /** Returns the work applied since the last snapshot, where 1 means that the next one is due. */
  double getReplayCost(long snapshotLogBytes) {
    return Math.max(
        bytesSinceSnapshot.doubleValue() / snapshotLogBytes,
        nanosSinceSnapshot.doubleValue() / MAX_REPLAY_NANOS);
  }

  @Override
  public void onApply(Iterator entries) {
    if (!failureHandler.runOrFail(() -> applyEntries(entries))) {
      entries.setErrorAndRollback(1, createError());
    }
  }

  private void applyEntries(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      ByteBuffer data = entries.getData().slice();
      int entryBytes = data.remaining() + ENTRY_OVERHEAD_BYTES;
      long startNanos = System.nanoTime();
      stateMachine.applyEntry(entries.getIndex(), data, proposals.takeProposal(entries.done()));
      long applyNanos = System.nanoTime() - startNanos;
      bytesSinceSnapshot.addAndGet(entryBytes);
      nanosSinceSnapshot.addAndGet(applyNanos);
      lastDataIndex = entries.getIndex();
    }
    stateMachine.finishBatch();
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    long startNanos = System.nanoTime();
    resetReplayCost();
    CompletableFuture.completedFuture(Path.of(writer.getPath()))
        .thenCompose(stateMachine::saveSnapshot)
        .whenComplete(
            (checksums, error) -> {
              if (error == null) {
                ((JraftSnapshotWriter) writer).setKnownChecksums(checksums);
              } else {
                failureHandler.failReplica(Futures.unwrapError(error));
              }
              done.run(error == null ? Status.OK() : createError());
            });
    logger.info(
        "Group {} paused for {} ms to capture a snapshot",
        groupId,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    resetReplayCost();
    return failureHandler.runOrFail(() -> stateMachine.loadSnapshot(Path.of(reader.getPath())));
  }

  @Override
  public void onLeaderStart(long term) {
    logger.info("This replica leads group {} in term {}", groupId, term);
    leaderTerm = term;
    failureHandler.runOrFail(() -> stateMachine.onLeaderStart(term));
  }

  /** The library also calls this for a leader that never committed an entry of its term. */
  @Override
  public void onLeaderStop(Status status) {
    if (leaderTerm != 0) {
      logger.info("This replica no longer leads group {}: {}", groupId, status.getErrorMsg());
      leaderTerm = 0;
      failureHandler.runOrFail(stateMachine::onLeaderStop);
    }
  }

  @Override
  public void onError(RaftException error) {
    failureHandler.failReplica(error);
  }

  private void resetReplayCost() {
    bytesSinceSnapshot.set(0);
    nanosSinceSnapshot.set(0);
  }

  private static Status createError() {
    return new Status(RaftError.ESTATEMACHINE, "the state machine failed");
  }
}
