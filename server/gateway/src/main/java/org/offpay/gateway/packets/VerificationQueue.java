package org.offpay.gateway.packets;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.offpay.ledgerclient.shard.QueueTimeout;

/**
 * The packets that wait for a worker. As in FQ-CoDel, each upload gets a first turn in the order of
 * arrival, and what exceeds it takes turns in the remaining time. So a large request delays only
 * its sender. Replays have half of each batch reserved. Not thread-safe.
 */
final class VerificationQueue {
  /** The estimated work of a full batch. */
  static final int BATCH_MICROS = 10_240;

  /** Covers the request of a typical phone. */
  private static final int TURN_MICROS = BATCH_MICROS / 8;

  private static final int TICKET_PACKET_MICROS = 10;
  private static final int HPKE_PACKET_MICROS = 80;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The queued packets of one submission. */
  private record Flow(Queue<PacketTask> tasks, long queuedAtNanos) {
    int estimateMicros(PacketTask task) {
      return task.hasTicket() ? TICKET_PACKET_MICROS : HPKE_PACKET_MICROS;
    }

    long estimateMicros() {
      long micros = 0;
      for (PacketTask task : tasks) {
        micros += estimateMicros(task);
      }
      return micros;
    }
  }

  /** Leaves only one turn of each batch to the uploads. */
  boolean isReplayUrgent;

  private final Queue<Flow> firstTurns = new ArrayDeque<>();
  private final Queue<Flow> laterTurns = new ArrayDeque<>();
  private final Deque<Flow> replays = new ArrayDeque<>();
  private final QueueTimeout timeout;
  private final Runnable overloadListener;
  private long queuedMicros;

  /** {@code overloadListener} runs when an upload is dropped before its first turn. */
  VerificationQueue(long nowNanos, Runnable overloadListener) {
    this.overloadListener = overloadListener;
    timeout = new QueueTimeout(nowNanos);
  }

  /** Takes over {@code tasks}, of one submission. */
  void addTasks(Queue<PacketTask> tasks, long nowNanos) {
    if (!tasks.isEmpty()) {
      Flow flow = new Flow(tasks, nowNanos);
      queuedMicros += flow.estimateMicros();
      (tasks.element().submission.hasSender() ? firstTurns : replays).add(flow);
    }
  }

  long getQueuedMicros() {
    return queuedMicros;
  }

  /** Removes the tasks of one batch, and returns their estimated work. */
  long takeBatch(Consumer<PacketTask> batch) {
    long initialMicros = queuedMicros;
    // In turns, all files finish together, and the workers then lack replays until the next start.
    Consumer<Flow> requeueReplay = isReplayUrgent ? replays::addFirst : replays::addLast;
    int reservedMicros = isReplayUrgent ? BATCH_MICROS - TURN_MICROS : BATCH_MICROS / 2;
    takeTurns(replays, requeueReplay, initialMicros - reservedMicros, batch);
    takeTurns(firstTurns, laterTurns::add, initialMicros - BATCH_MICROS, batch);
    takeTurns(laterTurns, laterTurns::add, initialMicros - BATCH_MICROS, batch);
    takeTurns(replays, requeueReplay, initialMicros - BATCH_MICROS, batch);
    return initialMicros - queuedMicros;
  }

  /** Removes the uploads' tasks that have waited too long. */
  List<PacketTask> removeOverdueTasks(long nowNanos) {
    if (!firstTurns.isEmpty() && isOverdue(firstTurns.element(), nowNanos)) {
      timeout.recordDrop(nowNanos);
      overloadListener.run();
    }
    List<PacketTask> overdue = new ArrayList<>();
    Predicate<Flow> removeIfOverdue =
        flow -> {
          boolean isOverdue = isOverdue(flow, nowNanos);
          queuedMicros -= isOverdue ? flow.estimateMicros() : 0;
          return isOverdue && overdue.addAll(flow.tasks());
        };
    firstTurns.removeIf(removeIfOverdue);
    laterTurns.removeIf(removeIfOverdue);
    return overdue;
  }

  private boolean isOverdue(Flow flow, long nowNanos) {
    return nowNanos - flow.queuedAtNanos() >= timeout.getTimeoutNanos(TIMEOUT_NANOS, nowNanos);
  }

  /** Serves {@code flows} until the queued work has fallen to {@code endMicros}. */
  private void takeTurns(
      Queue<Flow> flows, Consumer<Flow> requeue, long endMicros, Consumer<PacketTask> batch) {
    while (queuedMicros > endMicros && !flows.isEmpty()) {
      Flow flow = flows.remove();
      long turnEndMicros = queuedMicros - TURN_MICROS;
      while (queuedMicros > turnEndMicros && !flow.tasks().isEmpty()) {
        PacketTask task = flow.tasks().remove();
        queuedMicros -= flow.estimateMicros(task);
        batch.accept(task);
      }
      if (!flow.tasks().isEmpty()) {
        requeue.accept(flow);
      }
    }
  }
}
