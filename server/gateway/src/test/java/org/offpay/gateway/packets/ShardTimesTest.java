package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.offpay.gateway.spool.Partition;

class ShardTimesTest {
  private final ShardTimes shardTimes = new ShardTimes();

  @Test
  void findLowerBoundMillis_shardHasNotAnswered_usesTheBestEarlierTimeOfANode() {
    shardTimes.recordNodeTime(0, 500);
    shardTimes.recordNodeTime(900_000, 1_000);
    shardTimes.recordNodeTime(1_000_000, 2_000);
    shardTimes.recordNodeTime(800_000, 3_000);

    assertThat(findBound(999)).isZero();
    assertThat(findBound(1_500)).isEqualTo(900_500);
    assertThat(findBound(4_000)).isEqualTo(1_002_000);

    shardTimes.getConverter(0).recordResponse(700_000, 60_000, false);
    assertThat(findBound(4_000)).isEqualTo(1_002_000);
    assertThat(findBound(60_000)).isEqualTo(700_000);
  }

  private long findBound(long monotonicMillis) {
    return shardTimes.findLowerBoundMillis(
        new Partition(0), TimeUnit.MILLISECONDS.toNanos(monotonicMillis));
  }
}
