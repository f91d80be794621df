package org.offpay.consensus.health;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.offpay.consensus.jraft.JraftOptions;

/**
 * Gives a leader time to transmit large appends, once replacing a leader has been tried.
 *
 * <p>A leader cannot tell whether only its own links are too slow, so the first one to stall steps
 * down. If its successor did the same, or resent its appends behind their first copies, a group
 * whose links are all slow would commit nothing. So for a while after the group has stalled, a
 * leader's timeouts grow with the bytes that it has yet to transmit.
 *
 * <p>One thread adds samples; any thread may call the other methods.
 */
public final class TransmissionAllowance {
  /** Longer than the gap between an idle group's entries, even across a quick election. */
  private static final long MIN_STALL_MILLIS = 2_000;

  private static final long LIFETIME_MILLIS = 60_000;
  private static final long MAX_ALLOWANCE_MILLIS = 30_000;
  private static final long MIN_BYTES_PER_MILLISECOND = 8;

  private final Map<Integer, Long> unansweredBytesByNodeId = new ConcurrentHashMap<>();
  private volatile long remainingMillis;
  private long lastAppliedIndex;
  private long stallMillis;

  /** Called once per heartbeat interval, whatever the replica's role. */
  public void addSample(boolean holdsLeadership, long appliedIndex) {
    long intervalMillis = JraftOptions.HEARTBEAT_INTERVAL_MILLIS;
    stallMillis =
        appliedIndex == lastAppliedIndex && appliedIndex > 0 ? stallMillis + intervalMillis : 0;
    lastAppliedIndex = appliedIndex;
    remainingMillis =
        !holdsLeadership && stallMillis >= MIN_STALL_MILLIS
            ? LIFETIME_MILLIS
            : Math.max(0, remainingMillis - intervalMillis);
  }

  /** Counts the bytes of a request; a negative {@code byteCount} ends it. */
  public void addUnansweredBytes(int nodeId, long byteCount) {
    unansweredBytesByNodeId.merge(nodeId, byteCount, Long::sum);
  }

  /** Returns how much longer the nearest of {@code nodeIds} may take to answer. */
  public long getMillis(Collection<Integer> nodeIds) {
    if (remainingMillis == 0) {
      return 0;
    }
    long byteCount =
        nodeIds.stream()
            .mapToLong(nodeId -> unansweredBytesByNodeId.getOrDefault(nodeId, 0L))
            .min()
            .orElse(0);
    return Math.min(MAX_ALLOWANCE_MILLIS, byteCount / MIN_BYTES_PER_MILLISECOND);
  }
}
