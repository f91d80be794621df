package org.offpay.ledgerclient.placement;

import java.util.List;

/** What the healer on shard 0's leader is doing. It is empty on other nodes. */
public record HealingReport(List<Task> tasks) {
  public static final HealingReport EMPTY = new HealingReport(List.of());

  /** The names are part of the wire format. */
  public enum State {
    /** For the delay, a turn, a node with room for an optional move, or the end of a pause. */
    WAITING,
    MOVING,
    /** A replica is overdue, and no node can take it. */
    BLOCKED
  }

  /** The shards that are in {@code state} for one reason. */
  public record Task(State state, String description, List<Integer> shardIds) {}

  public long countShards(State state) {
    return tasks.stream()
        .filter(task -> task.state() == state)
        .flatMap(task -> task.shardIds().stream())
        .distinct()
        .count();
  }
}
