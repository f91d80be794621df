package org.offpay.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VoteBackoffTest {
  @Test
  void startElection_repeatedAndAfterAnInterval_shortensOnlyTheFirstOfEachSeries() {
    VoteBackoff backoff = new VoteBackoff(0);

    assertThat(
            LongStream.of(0, 1, 9, 18, 60, 61)
                .map(TimeUnit.SECONDS::toNanos)
                .mapToInt(backoff::startElection))
        .containsExactly(4, 1, 1, 1, 4, 1);
  }
}
