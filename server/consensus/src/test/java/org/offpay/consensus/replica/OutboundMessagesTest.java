package org.offpay.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class OutboundMessagesTest {
  @Test
  void failWithoutProgress_progressInTwentyIntervals_failsOnlyAfterThem() {
    CompletableFuture<Void> response = new CompletableFuture<>();
    AtomicInteger intervalCount = new AtomicInteger();

    OutboundMessages.failWithoutProgress(
        response, since -> intervalCount.incrementAndGet() <= 20, 1);

    assertThat(response)
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withMessageContaining("has read no snapshot file");
    assertThat(intervalCount).hasValue(21);
  }
}
