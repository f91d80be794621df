package org.offpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class UnconfirmedRefusalsTest {
  @Test
  void removeRefusal_beyondByteLimitOrConfirmationTime_countsAsRead() {
    AtomicLong clockNanos = new AtomicLong();
    UnconfirmedRefusals refusals = new UnconfirmedRefusals(100, clockNanos::get);
    var refusal = new UnconfirmedRefusals.Refusal(40, () -> {});
    List.of("first", "second", "third").forEach(name -> refusals.addRefusal(name, refusal));
    clockNanos.set(UnconfirmedRefusals.CONFIRMATION_NANOS - 1);

    assertThat(refusals.removeRefusal("first")).isNull();
    assertThat(refusals.removeRefusal("second")).isEqualTo(refusal);
    clockNanos.incrementAndGet();
    assertThat(refusals.removeRefusal("third")).isNull();
  }
}
