package org.offpay.consensus.leader;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.offpay.consensus.RaftGroup;
import org.offpay.consensus.jraft.JraftOptions;

/** The leader's view of its followers. Thread-safe. */
public final class Followers {
  private static final int RESPONSE_TIMEOUT_MILLIS = 3 * JraftOptions.HEARTBEAT_INTERVAL_MILLIS;

  private final Map<Integer, FollowerProgress> progressByNodeId = new ConcurrentHashMap<>();

  public void recordProgress(FollowerProgress progress) {

    progressByNodeId.merge(progress.nodeId(), progress, FollowerProgress::mergeLater);
  }

  /** Forgets a follower whose log ends at {@code lastIndex}, if it has acknowledged more. */
  public Optional<FollowerProgress> removeIfAhead(int nodeId, long lastIndex) {
    FollowerProgress progress = progressByNodeId.get(nodeId);
    return progress != null && progress.matchIndex() > lastIndex
        ? Optional.ofNullable(progressByNodeId.remove(nodeId))
        : Optional.empty();
  }

  /** Returns the entry format that {@code nodeId} reported in {@code term}, or else the first. */
  public int getLatestEntryFormat(int nodeId, long term) {
    FollowerProgress progress = progressByNodeId.get(nodeId);
    return progress != null && progress.term() == term
        ? progress.latestEntryFormat()
        : RaftGroup.FIRST_ENTRY_FORMAT;
  }

  /** Returns the followers that have answered within the last few heartbeat intervals. */
  public List<FollowerProgress> listResponsive() {
    return listResponsive(RESPONSE_TIMEOUT_MILLIS);
  }

  /** Returns the followers that have answered within the last {@code timeoutMillis}. */
  public List<FollowerProgress> listResponsive(int timeoutMillis) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    long nowNanos = System.nanoTime();
    return progressByNodeId.values().stream()
        .filter(progress -> nowNanos - progress.receivedNanos() < timeoutNanos)
        .toList();
  }
}
