package org.offpay.node.proposal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.offpay.cluster.monitoring.StageTimers;
import org.offpay.cluster.monitoring.StageTimers.Stage;
import org.offpay.consensus.RaftGroup;
import org.offpay.consensus.ReplicaUnavailableException;
import org.offpay.io.CriticalThreads;
import org.offpay.ledger.LogEntryEncoder;
import org.offpay.ledger.PaymentScreening;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.Debit;
import org.offpay.ledger.api.command.EpochCommand;
import org.offpay.ledger.api.command.SealOutbox;

/**
 * Builds and proposes a shard's log entries on its own thread. Thread-safe and non-blocking.
 * Results complete on the apply thread, or fail with {@link ReplicaUnavailableException}.
 */
public final class Proposer implements AutoCloseable {

  private static final long TIME_POLL_INTERVAL_MILLIS = 2;

  /**
   * An entry waits no longer than this for those in flight. On a slow disk it then joins the next
   * fsync, so a commit takes at most two.
   */
  private static final Duration MAX_ENTRY_INTERVAL = Duration.ofMillis(200);

  private static final long SLOW_SYNC_MILLIS = 1_000;

  /** Lets the calls that have waited for a leader share its first entry. */
  private static final Duration FIRST_TICK_DELAY = Duration.ofSeconds(2);

  private static final Duration NEXT_TICK_DELAY = Duration.ofSeconds(1);

  private final Executor readExecutor;
  private final StageTimers stageTimers;
  private final SubmissionQueue queue;

  /** The entries that may have been unapplied when a queued payment was found to be undecided. */
  private final List<ProposedEntry> recentEntries = new ArrayList<>();

  /** The monotonic time of this leader's previous entry, or of the start of its term. */
  private final AtomicLong previousEntryMillis = new AtomicLong(Long.MAX_VALUE);

  private final AtomicInteger unappliedEntryCount = new AtomicInteger();
  private volatile long idleEndNanos = System.nanoTime();
  private volatile LongSupplier syncMillis = () -> 0;

  /** {@code readExecutor} runs the reads that the apply thread does not. */
  public Proposer(Executor readExecutor, StageTimers stageTimers, EntryPacer pacer) {
    queue = new SubmissionQueue(MAX_ENTRY_INTERVAL, pacer);
    this.stageTimers = stageTimers;
    this.readExecutor = readExecutor;
  }

  /**
   * Starts the thread that proposes to {@code group}, in the format that {@code formatVersion}
   * gives. {@code timingFactory} receives the group's majority time for each entry.
   */
  public void start(
      String threadName,
      RaftGroup<ProposedEntry> group,
      IntSupplier formatVersion,
      LongFunction<EntryTiming> timingFactory) {
    syncMillis = group::getSyncMillis;
    CriticalThreads.startThread(
        threadName, () -> proposeUntilClosed(group, formatVersion, timingFactory));
  }

  /** Submits {@code command}, of which {@code encoded} is the encoding. */
  public CompletableFuture<Reply> submitCommand(Command<?> command, byte[] encoded) {
    PendingCommand pending = new PendingCommand(encoded, new CompletableFuture<>());
    queue.addCommand(
        pending,
        command instanceof SealOutbox
            || (command instanceof EpochCommand && !(command instanceof Debit)));
    return pending.reply();
  }

  /**
   * Decides the payments for which {@code storedDecisions} has {@link Decision#NONE}, and returns
   * all decisions.
   *
   * @param matchingIndexes see {@link PaymentScreening}
   */
  public CompletableFuture<long[]> submitPayments(
      byte[] payments, long[] storedDecisions, BitSet matchingIndexes) {
    PendingPayments pending = new PendingPayments(payments, storedDecisions, matchingIndexes);
    if (pending.getUndecidedCount() == 0) {
      return CompletableFuture.completedFuture(storedDecisions);
    }
    queue.addPayments(pending);
    return pending.getResult();
  }

  /**
   * Runs {@code read} once this replica has applied every entry that was committed before this
   * call. The commit of the next entry proves that without further messages; if no entry is needed
   * or its commit is slow, a read index does.
   */
  public <T> CompletableFuture<T> submitRead(Supplier<T> read) {
    PendingRead<T> pending = new PendingRead<>(read, new CompletableFuture<>());
    queue.addReadBarrier(pending);
    return pending.result();
  }

  /** Begins a term, whose first entry's elapsed time excludes the time without this leader. */
  public void startTerm() {
    previousEntryMillis.set(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    idleEndNanos = System.nanoTime() + FIRST_TICK_DELAY.toNanos();
    requestOptionalTick();
  }

  /**
   * As {@link #requestTick}, but on a very slow disk only once that has been idle. There, an empty
   * entry delays the next payment, and the election after a crash, by a whole append.
   */
  public void requestOptionalTick() {
    if (syncMillis.getAsLong() < SLOW_SYNC_MILLIS
        || (unappliedEntryCount.get() == 0 && System.nanoTime() - idleEndNanos >= 0)) {
      requestTick();
    }
  }

  /** Ensures that another entry is proposed, which advances time and runs one maintenance step. */
  public void requestTick() {
    queue.requestTick();
  }

  private void proposeUntilClosed(
      RaftGroup<ProposedEntry> group,
      IntSupplier formatVersion,
      LongFunction<EntryTiming> timingFactory) {
    try {
      for (SubmissionQueue.Batch batch = queue.takeBatch();
          batch != null;
          batch = queue.takeBatch()) {
        proposeBatch(
            group, timingFactory.apply(awaitMajorityTime(group)), formatVersion.getAsInt(), batch);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("the proposer was interrupted", e);
    }
  }

  private void proposeBatch(
      RaftGroup<ProposedEntry> group,
      EntryTiming timing,
      int formatVersion,
      SubmissionQueue.Batch batch) {
    List<PendingCommand> commands = batch.commands();
    LogEntryEncoder encoder =
        new LogEntryEncoder(
            formatVersion,
            timing.timeMillis(),
            /* holdsExpiry= */ true,
            Stream.concat(
                    commands.stream().map(PendingCommand::encoded),
                    timing.trailingCommands().stream().map(ShardCodec::encodeRequest))
                .toList(),
            batch.paymentCount());
    ProposedEntry entry = new ProposedEntry(encoder, batch.paymentCount(), stageTimers);
    recentEntries.removeIf(recent -> recent.getResult().isCompletedExceptionally());
    for (PendingPayments payments : batch.payments()) {
      stageTimers.recordStage(Stage.ENTRY_QUEUE, payments.getAgeNanos());
      payments.assignTo(entry, recentEntries);
    }
    recentEntries.removeIf(recent -> recent.getResult().isDone());
    ReadBatch reads = new ReadBatch(batch.readBarriers(), readExecutor);
    if (entry.getPaymentCount() > 0) {
      recentEntries.add(entry);
    } else if (commands.isEmpty() && !batch.isTick()) {
      CompletableFuture<?> readIndex =
          batch.readBarriers().isEmpty()
              ? CompletableFuture.completedFuture(null)
              : group.awaitReadIndex();
      reads.runAfterReadIndex(readIndex);
      readIndex.whenComplete((index, error) -> queue.finishBatch());
      return;
    }
    if (batch.isCommitSlow() && !batch.readBarriers().isEmpty()) {
      reads.runAfterReadIndex(group.awaitReadIndex());
    } else {
      reads.runAfterEntry(entry.getResult());
    }
    unappliedEntryCount.incrementAndGet();
    entry
        .getResult()
        .whenComplete(
            (result, error) -> {
              idleEndNanos = System.nanoTime() + NEXT_TICK_DELAY.toNanos();
              unappliedEntryCount.decrementAndGet();
              queue.finishBatch();
              for (int index = 0; index < commands.size(); index++) {
                if (error == null) {
                  commands.get(index).reply().complete(result.replies().get(index));
                } else {
                  commands.get(index).reply().completeExceptionally(error);
                }
              }
            });
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    long elapsedMillis = nowMillis - previousEntryMillis.getAndSet(nowMillis);
    encoder.setLeaderElapsed(timing.hasClockReading() ? Math.max(0, elapsedMillis) : 0);
    group.proposeEntry(entry.getEncodedEntry(), entry);
  }

  /** Without this wait, a new leader could issue allowances with the time from before an outage. */
  private static long awaitMajorityTime(RaftGroup<?> group) throws InterruptedException {
    long timeMillis = group.getMajorityTimeMillis();
    while (timeMillis == 0 && group.isLeader()) {
      Thread.sleep(TIME_POLL_INTERVAL_MILLIS);
      timeMillis = group.getMajorityTimeMillis();
    }
    return timeMillis;
  }

  /** Ends the thread after it has passed the queued work to the group, which fails it if closed. */
  @Override
  public void close() {
    queue.close();
  }
}
