package org.offpay.consensus.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.offpay.consensus.format.Members;

/**
 * Decides when a replica that has left its group may delete its shared files, of which it may be
 * one of few holders: once a majority confirms that it has them, and no member is fetching any.
 * Thread-safe.
 */
final class DeletionCondition {
  /**
   * A fetching member that stops answering counts as dead after this time. It cannot be replaced by
   * this node until this node has deleted its former replica.
   */
  static final Duration SILENCE_TIMEOUT = Duration.ofMinutes(5);

  /** When each member last reported missing files, unless it has since reported none. */
  private final Map<Integer, Long> fetchingNanosByNodeId = new HashMap<>();

  /**
   * Returns whether the files may be deleted.
   *
   * @param currentIds the members whose log proves the removal; an empty replica also reports no
   *     missing bytes
   * @param missingBytesByNodeId this round's answers, which members of 0.7.0 never give
   */
  synchronized boolean evaluateRound(
      List<Integer> memberIds,
      List<Integer> currentIds,
      Map<Integer, Long> missingBytesByNodeId,
      long nowNanos) {
    List<Integer> holderIds =
        currentIds.stream().filter(id -> missingBytesByNodeId.getOrDefault(id, -1L) == 0).toList();
    holderIds.forEach(fetchingNanosByNodeId::remove);
    missingBytesByNodeId.forEach(
        (nodeId, missingBytes) -> {
          if (missingBytes > 0) {
            fetchingNanosByNodeId.put(nodeId, nowNanos);
          }
        });
    fetchingNanosByNodeId.values().removeIf(nanos -> nowNanos - nanos >= SILENCE_TIMEOUT.toNanos());
    return Members.of(memberIds).isQuorum(holderIds)
        && memberIds.stream().noneMatch(fetchingNanosByNodeId::containsKey);
  }
}
