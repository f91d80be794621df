package org.offpay.ledgerclient.shard;

import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The operations that wait for credit, in the order of sending. Only {@link #add} is thread-safe.
 */
final class UnsentOperations {
  /** While both wait, one live operation is sent in this many, and replays take the others. */
  private static final int TURN_COUNT = 16;

  private final Deque<Operation<?>> live = new ConcurrentLinkedDeque<>();
  private final Deque<Operation<?>> replays = new ConcurrentLinkedDeque<>();
  private int turn;

  void add(Operation<?> operation) {
    selectQueue(operation).addLast(operation);
  }

  /** Puts {@code operations} ahead of the others of their source. */
  void addFirst(List<Operation<?>> operations) {
    for (int index = operations.size() - 1; index >= 0; index--) {
      selectQueue(operations.get(index)).addFirst(operations.get(index));
    }
  }

  boolean isEmpty() {
    return live.isEmpty() && replays.isEmpty();
  }

  /**
   * Removes the next operation, or returns null if there is none or it fails {@code condition}.
   * Under overload most live operations are shed anyway, and the newest has the most time left.
   */
  @Nullable Operation<?> pollNext(Predicate<Operation<?>> condition, boolean isOverloaded) {
    Deque<Operation<?>> queue =
        replays.isEmpty() || (turn == 0 && !live.isEmpty()) ? live : replays;
    boolean isNewestFirst = isOverloaded && queue == live;
    Operation<?> next = isNewestFirst ? queue.peekLast() : queue.peekFirst();
    if (next == null || !condition.test(next)) {
      return null;
    }
    if (isNewestFirst) {
      // Another thread may have added a newer one.
      queue.removeLastOccurrence(next);
    } else {
      queue.removeFirst();
    }
    turn = (turn + 1) % TURN_COUNT;
    return next;
  }

  /** Removes the oldest live operation if it meets {@code condition}. */
  @Nullable Operation<?> pollOldestLive(Predicate<Operation<?>> condition) {
    Operation<?> oldest = live.peekFirst();
    return oldest != null && condition.test(oldest) ? live.pollFirst() : null;
  }

  List<Operation<?>> removeMatching(Predicate<Operation<?>> condition) {
    List<Operation<?>> removed = new ArrayList<>();
    live.removeIf(operation -> condition.test(operation) && removed.add(operation));
    replays.removeIf(operation -> condition.test(operation) && removed.add(operation));
    return removed;
  }

  private Deque<Operation<?>> selectQueue(Operation<?> operation) {
    return operation.isReplay() ? replays : live;
  }
}
