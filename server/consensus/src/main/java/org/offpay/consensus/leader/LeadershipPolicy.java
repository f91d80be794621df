package org.offpay.consensus.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides whether a leader's state machine has stalled, and whether the preferred leader keeps up.
 * Time is counted in samples, so a pause of this process is not mistaken for a stall. Confined to
 * one thread.
 */
final class LeadershipPolicy {
  /**
   * A state machine that applies nothing for this many samples, while another does, has stalled.
   */
  static final int SLOW_SAMPLE_COUNT = 7;

  /** A follower keeps up if it has what the leader had applied this many samples ago. */
  static final int LAG_SAMPLE_COUNT = 3;

  /** The preferred leader must keep up for this many consecutive samples. */
  static final int STABLE_SAMPLE_COUNT = 10;

  /** The leader's applied index and its responsive followers at one instant. */
  record Sample(long appliedIndex, List<FollowerProgress> followers) {
    Stream<FollowerProgress> streamCandidates() {
      return followers.stream().filter(FollowerProgress::acceptsLeadership);
    }
  }

  /** The newest sample is first. */
  private final List<Sample> samples = new ArrayList<>();

  private int stableSampleCount;

  void addSample(Sample sample, int preferredLeaderId) {
    samples.add(0, sample);
    if (samples.size() > SLOW_SAMPLE_COUNT + 1) {
      samples.remove(samples.size() - 1);
    }
    stableSampleCount = isKeepingUp(preferredLeaderId) ? stableSampleCount + 1 : 0;
  }

  void reset() {
    samples.clear();
    stableSampleCount = 0;
  }

  /** Only a standstill counts, because a saturated leader always lags its followers. */
  boolean isStateMachineStalled() {
    if (samples.size() <= SLOW_SAMPLE_COUNT) {
      return false;
    }
    Sample now = samples.get(0);
    Sample past = samples.get(SLOW_SAMPLE_COUNT);
    return now.appliedIndex() == past.appliedIndex()
        && past.followers().stream()
            .anyMatch(follower -> follower.appliedIndex() > now.appliedIndex());
  }

  boolean isPreferredLeaderReady() {
    return stableSampleCount >= STABLE_SAMPLE_COUNT;
  }

  private boolean isKeepingUp(int nodeId) {
    if (samples.size() <= LAG_SAMPLE_COUNT) {
      return false;
    }
    long requiredIndex = samples.get(LAG_SAMPLE_COUNT).appliedIndex();
    return samples
        .get(0)
        .streamCandidates()
        .anyMatch(
            follower ->
                follower.nodeId() == nodeId
                    && Math.min(follower.matchIndex(), follower.appliedIndex()) >= requiredIndex);
  }
}
