package org.offpay.consensus.leader;

import org.offpay.consensus.jraft.JraftOptions;

/**
 * Measures how long a leader has applied nothing although it had work, whatever the cause. Time is
 * counted in samples, so a pause of this process is not mistaken for a stall. One thread adds
 * samples; any thread may call the other methods.
 */
public final class ProgressWatchdog {
  /** Longer than the timeout of an append and its repetition. */
  private static final long TIMEOUT_MILLIS = 5_000;

  private volatile boolean hasProposal;
  private volatile long stallMillis;
  private long lastAppliedIndex;
  private long stalledSampleCount;

  /** A proposal counts as work even if it is refused and never reaches the log. */
  public void recordProposal() {
    hasProposal = true;
  }

  /** Called once per heartbeat interval, whatever the replica's role. */
  public void addSample(boolean holdsLeadership, long appliedIndex, long lastLogIndex) {
    if (!holdsLeadership || appliedIndex != lastAppliedIndex) {
      hasProposal = false;
      stalledSampleCount = 0;
    } else if (hasProposal || lastLogIndex > appliedIndex) {
      stalledSampleCount++;
    }
    lastAppliedIndex = appliedIndex;
    stallMillis = stalledSampleCount * JraftOptions.HEARTBEAT_INTERVAL_MILLIS;
  }

  /** Returns whether the stall exceeds the timeout by at least {@code allowanceMillis}. */
  public boolean isStalled(long allowanceMillis) {
    return stallMillis >= TIMEOUT_MILLIS + allowanceMillis;
  }

  public long getStallMillis() {
    return stallMillis;
  }
}
