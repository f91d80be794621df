package org.offpay.ledgerclient.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.config.Topology;

class LeaderTrackerTest {
  private final LeaderTracker tracker =
      new LeaderTracker(new Topology.Shard(0, List.of(0, 1, 2), 0, Topology.ShardState.ACTIVE), 0);

  @Test
  void recordFailure_candidateNamesItself_waitsForItAndThenMovesOn() {
    tracker.recordFailure(tracker.getGeneration(), 0);
    assertThat(tracker.getTargetId()).isZero();
    assertThat(tracker.getRetryDelayNanos()).isPositive();

    IntStream.range(0, 10).forEach(attempt -> tracker.recordFailure(tracker.getGeneration(), 0));
    assertThat(tracker.getTargetId()).isEqualTo(1);
  }

  @Test
  void recordFailure_hintNamesAnotherReplica_retriesThereAtOnce() {
    tracker.recordFailure(tracker.getGeneration(), 2);

    assertThat(tracker.getTargetId()).isEqualTo(2);
    assertThat(tracker.getRetryDelayNanos()).isZero();
  }
}
