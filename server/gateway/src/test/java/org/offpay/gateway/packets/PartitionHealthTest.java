package org.offpay.gateway.packets;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.offpay.gateway.spool.Partition;
import org.offpay.ledgerclient.shard.ShardSaturatedException;
import org.offpay.ledgerclient.shard.ShardUnavailableException;

class PartitionHealthTest {
  private final PartitionHealth health = new PartitionHealth(new Partition(1), 0);

  @Test
  void recordFailure_noRecentAnswer_isUnavailableUntilNextAnswer() {
    health.recordAnswer(0);
    health.recordFailure(new TimeoutException(), SECONDS.toNanos(2));

    assertThat(health.isUnavailable(SECONDS.toNanos(3))).isTrue();
    assertThat(health.isSaturated()).isFalse();

    health.recordAnswer(SECONDS.toNanos(3));
    assertThat(health.isUnavailable(SECONDS.toNanos(3))).isFalse();
  }

  @Test
  void recordFailure_soonAfterAnotherAnswer_isSaturatedButAvailable() {
    health.recordAnswer(0);
    health.recordFailure(new TimeoutException(), SECONDS.toNanos(1));

    assertThat(health.isUnavailable(SECONDS.toNanos(1))).isFalse();
    assertThat(health.isSaturated()).isTrue();
  }

  @Test
  void recordFailure_overloadedLeaderNeverAnswers_isSaturatedAndUnavailable() {
    health.recordFailure(new ShardUnavailableException(1, true, "timed out"), 0);

    assertThat(health.isUnavailable(0)).isTrue();
    assertThat(health.isSaturated()).isTrue();
  }

  @Test
  void isSaturated_outageFollowsShedding_lastsUntilShardAnswers() {
    health.recordFailure(new ShardSaturatedException(1), 0);
    health.recordAnswer(SECONDS.toNanos(1));
    health.recordFailure(new TimeoutException(), SECONDS.toNanos(600));
    assertThat(health.isSaturated()).isTrue();

    health.recordAnswer(SECONDS.toNanos(601));
    assertThat(health.isSaturated()).isFalse();
  }
}
