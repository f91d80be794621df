package org.offpay.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VoteBackoffTest {
  @Test
  void startElection_repeatedAndAfterAnInterval_growsWithinEachSeries() {
    VoteBackoff backoff = new VoteBackoff(0);

    assertThat(
            LongStream.of(0, 1, 9, 18, 30, 60, 61)
                .map(TimeUnit.SECONDS::toNanos)
                .map(nowNanos -> backoff.startElection(1_000, nowNanos)))
        .containsExactly(250L, 1_000L, 2_000L, 4_000L, 4_000L, 250L, 1_000L);
  }
}
