package org.offpay.ledgerclient.shard;

import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The operations that wait for credit, in the order of sending. Only {@link #add} and {@link
 * #getBodyBytes} are thread-safe.
 */
final class UnsentOperations {
  /** While both wait, one live operation is sent in this many, and replays take the others. */
  private static final int TURN_COUNT = 16;

  private final Deque<Operation<?>> live = new ConcurrentLinkedDeque<>();
  private final Deque<Operation<?>> replays = new ConcurrentLinkedDeque<>();
  private final AtomicLong bodyBytes = new AtomicLong();
  private int turn;

  long getBodyBytes() {
    return bodyBytes.get();
  }

  void add(Operation<?> operation) {
    bodyBytes.addAndGet(operation.body().length);
    selectQueue(operation).addLast(operation);
  }

  /** Puts {@code operations} ahead of the others of their source. */
  void addFirst(List<Operation<?>> operations) {
    for (int index = operations.size() - 1; index >= 0; index--) {
      bodyBytes.addAndGet(operations.get(index).body().length);
      selectQueue(operations.get(index)).addFirst(operations.get(index));
    }
  }

  boolean isEmpty() {
    return live.isEmpty() && replays.isEmpty();
  }

  /** Removes the next operation, or returns null if there is none or it fails {@code condition}. */
  @Nullable Operation<?> pollNext(Predicate<Operation<?>> condition) {
    Deque<Operation<?>> queue =
        replays.isEmpty() || (turn == 0 && !live.isEmpty()) ? live : replays;
    Operation<?> next = pollFirst(queue, condition);
    turn = next == null ? turn : (turn + 1) % TURN_COUNT;
    return next;
  }

  /** Removes the oldest live operation if it meets {@code condition}. */
  @Nullable Operation<?> pollOldestLive(Predicate<Operation<?>> condition) {
    return pollFirst(live, condition);
  }

  List<Operation<?>> removeMatching(Predicate<Operation<?>> condition) {
    List<Operation<?>> removed = new ArrayList<>();
    live.removeIf(operation -> condition.test(operation) && removed.add(operation));
    replays.removeIf(operation -> condition.test(operation) && removed.add(operation));
    removed.forEach(operation -> bodyBytes.addAndGet(-operation.body().length));
    return removed;
  }

  private @Nullable Operation<?> pollFirst(
      Deque<Operation<?>> queue, Predicate<Operation<?>> condition) {
    Operation<?> first = queue.peekFirst();
    if (first == null || !condition.test(first)) {
      return null;
    }
    bodyBytes.addAndGet(-first.body().length);
    return queue.removeFirst();
  }

  private Deque<Operation<?>> selectQueue(Operation<?> operation) {
    return operation.isReplay() ? replays : live;
  }
}
