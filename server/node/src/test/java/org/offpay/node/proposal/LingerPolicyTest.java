package org.offpay.node.proposal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.offpay.node.proposal.LingerPolicy.Backlog;

class LingerPolicyTest {
  private static final Backlog ONLY_TRANSFERS = new Backlog(0, 0);

  private final LingerPolicy policy = new LingerPolicy(0);
  private int paymentCount;

  @Test
  void getDelayNanos_loneItemsOnIdleShard_neverWait() {
    assertThat(policy.getDelayNanos(ONLY_TRANSFERS, 0)).isNotPositive();

    policy.recordEntry(1, 1, 0);
    assertThat(addPayments(1, 5)).isNotPositive();
  }

  @Test
  void getDelayNanos_framesKeepArriving_waitsForGapUpToLimit() {
    for (int timeMillis = 0; timeMillis <= 10; timeMillis += 2) {
      assertThat(addPayments(30, timeMillis)).isEqualTo(MILLISECONDS.toNanos(5));
    }
    assertThat(addPayments(30, 14)).isEqualTo(MILLISECONDS.toNanos(1));
  }

  @Test
  void getDelayNanos_soonAfterLargeEntry_lingersUntilPaymentsAmortizeEntry() {
    policy.recordEntry(100, 100, 0);

    assertThat(addPayments(30, 5)).isEqualTo(MILLISECONDS.toNanos(20));
    assertThat(addPayments(2_000, 6)).isEqualTo(MILLISECONDS.toNanos(5));
  }

  @Test
  void getDelayNanos_transferStepBetweenBursts_waitsForNextBurst() {
    policy.recordEntry(100, 100, 0);

    assertThat(policy.getDelayNanos(ONLY_TRANSFERS, MILLISECONDS.toNanos(30)))
        .isEqualTo(MILLISECONDS.toNanos(75));
    assertThat(addPayments(1, 55)).isEqualTo(MILLISECONDS.toNanos(5));
  }

  /** Returns the delay after the arrival. */
  private long addPayments(int count, long timeMillis) {
    paymentCount += count;
    Backlog backlog = new Backlog(paymentCount, 0);
    policy.recordArrival(count, backlog, MILLISECONDS.toNanos(timeMillis));
    return policy.getDelayNanos(backlog, MILLISECONDS.toNanos(timeMillis));
  }
}
