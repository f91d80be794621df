package org.offpay.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.query.ExpiryState;

class InheritedTimeTest {
  private static final long TIME_MILLIS = 1_800_000_000_000L;

  private final Iterator<CompletableFuture<Long>> responses =
      List.of(
              CompletableFuture.<Long>failedFuture(new TimeoutException()),
              CompletableFuture.completedFuture(0L),
              CompletableFuture.completedFuture(TIME_MILLIS))
          .iterator();
  private final InheritedTime time =
      new InheritedTime(
          1,
          true,
          responses::next,
          () -> CompletableFuture.completedFuture(new ExpiryState(0, 0, 0, 0, true, 0)));

  @Test
  void fetchIfAdded_shard0AnswersLate_waitsForItsTime() {
    assertThat(time.fetchIfAdded(() -> true)).isTrue();
    assertThat(time.getTimeMillis(BootClock.SYSTEM.getUptimeMillis()))
        .isBetween(TIME_MILLIS, TIME_MILLIS + 60_000);
    assertThat(time.isExpiryStopped()).isTrue();
  }

  @Test
  void fetchIfAdded_leadershipEnds_reportsNoTime() {
    assertThat(time.fetchIfAdded(List.of(true, false).iterator()::next)).isFalse();
    assertThat(time.getTimeMillis(1)).isZero();
  }
}
