package org.offpay.consensus.leader;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.offpay.consensus.jraft.JraftOptions;

/** The leader's view of its followers. Thread-safe. */
public final class Followers {
  private static final long RESPONSE_TIMEOUT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(3L * JraftOptions.HEARTBEAT_INTERVAL_MILLIS);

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

  /** Returns the followers that have answered within the last few heartbeat intervals. */
  public List<FollowerProgress> listResponsive() {
    long nowNanos = System.nanoTime();
    return progressByNodeId.values().stream()
        .filter(progress -> nowNanos - progress.receivedNanos() < RESPONSE_TIMEOUT_NANOS)
        .toList();
  }
}
