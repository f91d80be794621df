package org.offpay.gateway.packets;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The packets that wait for a worker, and the gateway's own admission. As in FQ-CoDel, each upload
 * gets a first turn, and what exceeds it takes turns in the remaining time, so a large request
 * delays only its sender. The journal has half of each batch reserved, and the overflow log comes
 * last. Not thread-safe.
 *
 * <p>The queue measures how long its work takes, so a cold or slow gateway refuses at once what it
 * could not open in time, the youngest uploads first.
 */
final class OpeningQueue {
  /** The estimated work of a full batch. */
  static final int BATCH_MICROS = 10_240;

  /** Covers the request of a typical phone. */
  private static final int TURN_MICROS = BATCH_MICROS / 8;

  private static final int TICKET_PACKET_MICROS = 10;
  private static final int HPKE_PACKET_MICROS = 80;

  private static final long BURST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Applies after a refusal. It leaves a datagram the time to get its verdicts. */
  private static final long OVERLOAD_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The service time is averaged over this much estimated work. */
  private static final double AVERAGED_MICROS = 16.0 * BATCH_MICROS;

  /** The queued packets of one submission. */
  private static final class Flow {
    final Queue<PacketEntry> entries;
    final long queuedAtNanos;
    final long firstSeenNanos;
    final long sequence;
    long micros;

    Flow(Queue<PacketEntry> entries, long queuedAtNanos, long sequence) {
      this.entries = entries;
      this.queuedAtNanos = queuedAtNanos;
      this.sequence = sequence;
      firstSeenNanos = queuedAtNanos - TimeUnit.SECONDS.toNanos(entries.element().waitedSeconds);
      entries.forEach(entry -> micros += estimateMicros(entry));
    }
  }

  private final NavigableSet<Flow> firstTurns =
      new TreeSet<>(
          Comparator.<Flow>comparingLong(flow -> flow.firstSeenNanos)
              .thenComparingLong(flow -> flow.sequence));
  private final Queue<Flow> laterTurns = new ArrayDeque<>();
  private final Queue<Flow> journalFlows = new ArrayDeque<>();
  private final Queue<Flow> overflowFlows = new ArrayDeque<>();
  private final int threadCount;
  private long nextSequence;
  private long queuedMicros;
  private long firstTurnMicros;
  private long journalMicros;
  private long lastOverloadNanos;

  /** The time that a batch takes, divided by its estimate. */
  private double slowdown = 1;

  OpeningQueue(int threadCount, long nowNanos) {
    this.threadCount = threadCount;
    lastOverloadNanos = nowNanos - TimeUnit.DAYS.toNanos(1);
  }

  /** Takes over {@code entries}, which are not empty and of one submission. */
  void addEntries(Queue<PacketEntry> entries, long receivedAtNanos) {
    Flow flow = new Flow(entries, receivedAtNanos, nextSequence++);
    queuedMicros += flow.micros;
    PacketEntry first = entries.element();
    if (first.source == null) {
      firstTurns.add(flow);
      firstTurnMicros += Math.min(TURN_MICROS, flow.micros);
    } else if (first.isJournaled()) {
      journalFlows.add(flow);
      journalMicros += flow.micros;
    } else {
      overflowFlows.add(flow);
    }
  }

  long getQueuedMicros() {
    return queuedMicros;
  }

  /** Returns the time in which all threads would open the queued packets. */
  double getBacklogSeconds() {
    return queuedMicros * slowdown / 1e6 / threadCount;
  }

  /** Returns the time since an upload was refused before its first turn. */
  long getNanosSinceOverload(long nowNanos) {
    return nowNanos - lastOverloadNanos;
  }

  /** Returns whether the journal's packets cannot fill its share of the next batches. */
  boolean needsJournalPackets() {
    return journalMicros < (long) threadCount * BATCH_MICROS;
  }

  boolean hasSpareCapacity(long nowNanos) {
    return queuedMicros < (long) threadCount * BATCH_MICROS
        && getNanosSinceOverload(nowNanos) >= OVERLOAD_NANOS / 3;
  }

  /** Removes the entries of one batch, and returns their estimated work. */
  long takeBatch(Consumer<PacketEntry> batch) {
    long initialMicros = queuedMicros;
    long endMicros = initialMicros - BATCH_MICROS;
    takeJournalTurns(initialMicros - BATCH_MICROS / 2, batch);
    takeTurns(this::pollFirstTurn, laterTurns, endMicros, batch);
    takeTurns(laterTurns::poll, laterTurns, endMicros, batch);
    takeJournalTurns(endMicros, batch);
    // An upload that arrives now waits for this batch, so the overflow log's part is measured time.
    long overflowEndMicros = initialMicros - (long) (BATCH_MICROS / Math.max(1, slowdown)) - 1;
    takeTurns(overflowFlows::poll, overflowFlows, Math.max(endMicros, overflowEndMicros), batch);
    return initialMicros - queuedMicros;
  }

  /** Records the time from {@link #takeBatch} until the intake's thread had the results. */
  void recordServiceTime(long estimatedMicros, long elapsedNanos) {
    // A small batch mostly measures wake-ups, and one long pause says little about the next
    // batch.
    if (estimatedMicros >= TURN_MICROS) {
      double sample = Math.min(8 * Math.max(1, slowdown), elapsedNanos / 1e3 / estimatedMicros);
      slowdown += (sample - slowdown) * estimatedMicros / (AVERAGED_MICROS + estimatedMicros);
    }
  }

  /** Removes the youngest uploads whose first turns would come after the timeout. */
  List<PacketEntry> removeExcessEntries(long nowNanos) {
    List<PacketEntry> removed = new ArrayList<>(0);
    double share = journalMicros > 0 ? 0.5 : 1;
    while (firstTurnMicros * 1e3 * slowdown / threadCount / share > getTimeoutNanos(nowNanos)) {
      removeFlow(firstTurns.last(), removed, nowNanos);
    }
    return removed;
  }

  /** Removes the entries, other than the journal's, that have waited longer than the timeout. */
  List<PacketEntry> removeOverdueEntries(long nowNanos) {
    List<PacketEntry> removed = new ArrayList<>();
    long cutoffNanos = nowNanos - getTimeoutNanos(nowNanos);
    for (Flow flow : List.copyOf(firstTurns)) {
      if (flow.queuedAtNanos - cutoffNanos <= 0) {
        removeFlow(flow, removed, nowNanos);
      }
    }
    for (Queue<Flow> flows : List.of(laterTurns, overflowFlows)) {
      flows.removeIf(
          flow -> {
            boolean isOverdue = flow.queuedAtNanos - cutoffNanos <= 0;
            queuedMicros -= isOverdue ? flow.micros : 0;
            return isOverdue && removed.addAll(flow.entries);
          });
    }
    return removed;
  }

  private long getTimeoutNanos(long nowNanos) {
    return getNanosSinceOverload(nowNanos) < OVERLOAD_NANOS
        ? OVERLOAD_TIMEOUT_NANOS
        : BURST_TIMEOUT_NANOS;
  }

  private void removeFlow(Flow flow, List<PacketEntry> removed, long nowNanos) {
    firstTurns.remove(flow);
    firstTurnMicros -= Math.min(TURN_MICROS, flow.micros);
    queuedMicros -= flow.micros;
    removed.addAll(flow.entries);
    lastOverloadNanos = nowNanos;
  }

  private @Nullable Flow pollFirstTurn() {
    Flow flow = firstTurns.pollFirst();
    firstTurnMicros -= flow == null ? 0 : Math.min(TURN_MICROS, flow.micros);
    return flow;
  }

  private void takeJournalTurns(long endMicros, Consumer<PacketEntry> batch) {
    long initialMicros = queuedMicros;
    takeTurns(journalFlows::poll, journalFlows, endMicros, batch);
    journalMicros -= initialMicros - queuedMicros;
  }

  /** Serves {@code flows} until the queued work has fallen to {@code endMicros}. */
  private void takeTurns(
      Supplier<@Nullable Flow> flows,
      Collection<Flow> unfinishedFlows,
      long endMicros,
      Consumer<PacketEntry> batch) {
    for (Flow flow; queuedMicros > endMicros && (flow = flows.get()) != null; ) {
      long turnEndMicros = queuedMicros - TURN_MICROS;
      while (queuedMicros > turnEndMicros && !flow.entries.isEmpty()) {
        PacketEntry entry = flow.entries.remove();
        queuedMicros -= estimateMicros(entry);
        flow.micros -= estimateMicros(entry);
        batch.accept(entry);
      }
      if (!flow.entries.isEmpty()) {
        unfinishedFlows.add(flow);
      }
    }
  }

  private static int estimateMicros(PacketEntry entry) {
    return entry.hasTicket() ? TICKET_PACKET_MICROS : HPKE_PACKET_MICROS;
  }
}
