package org.offpay.consensus.leader;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whether a leader's state machine has stalled, and which followers keep up. Time is
 * counted in samples, so a pause of this process is not mistaken for a stall. Confined to one
 * thread.
 */
final class LeadershipPolicy {
  /**
   * A state machine that applies nothing for this many samples, while another does, has stalled.
   */
  static final int SLOW_SAMPLE_COUNT = 7;

  /** A follower keeps up if it has what the leader had applied this many samples ago. */
  static final int LAG_SAMPLE_COUNT = 3;

  /** A follower is stable once it has kept up for this many consecutive samples. */
  static final int STABLE_SAMPLE_COUNT = 10;

  /** The leader's applied index and its responsive followers at one instant. */
  record Sample(long appliedIndex, List<FollowerProgress> followers) {}

  /** The newest sample is first. */
  private final List<Sample> samples = new ArrayList<>();

  /** For each follower that keeps up, the number of consecutive samples in which it has. */
  private Map<Integer, Integer> stableSampleCounts = Map.of();

  void addSample(Sample sample) {
    samples.add(0, sample);
    if (samples.size() > SLOW_SAMPLE_COUNT + 1) {
      samples.remove(samples.size() - 1);
    }
    Map<Integer, Integer> counts = new HashMap<>();
    for (int nodeId : listKeepingUp(sample.followers())) {
      counts.put(
          nodeId, Math.min(STABLE_SAMPLE_COUNT, stableSampleCounts.getOrDefault(nodeId, 0) + 1));
    }
    stableSampleCounts = counts;
  }

  void reset() {
    samples.clear();
    stableSampleCounts = Map.of();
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

  /** Returns the ids of those {@code followers} that accept leadership and keep up. */
  Set<Integer> listKeepingUp(List<FollowerProgress> followers) {
    if (samples.size() <= LAG_SAMPLE_COUNT) {
      return Set.of();
    }
    long requiredIndex = samples.get(LAG_SAMPLE_COUNT).appliedIndex();
    return followers.stream()
        .filter(FollowerProgress::acceptsLeadership)
        .filter(
            follower -> Math.min(follower.matchIndex(), follower.appliedIndex()) >= requiredIndex)
        .map(FollowerProgress::nodeId)
        .collect(Collectors.toSet());
  }

  Set<Integer> listStableIds() {
    return stableSampleCounts.keySet().stream()
        .filter(nodeId -> stableSampleCounts.getOrDefault(nodeId, 0) == STABLE_SAMPLE_COUNT)
        .collect(Collectors.toSet());
  }
}
