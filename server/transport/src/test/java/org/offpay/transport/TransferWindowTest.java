package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the window over a first-in, first-out link in virtual time. */
class TransferWindowTest {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int CHUNK_COUNT = 4_000;

  private record Chunk(long requestedAtNanos, long arrivesAtNanos, int inFlightCount) {}

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 20", "30, 2", "150, 2", "150, 25", "400, 5", "20, 2500"})
  void recordResponse_anyRoundTripAndRate_fillsTheLinkWithAShortQueue(
      long roundTripMillis, long chunkMillis) {
    long roundTripNanos = roundTripMillis * NANOS_PER_MILLI;
    long chunkNanos = chunkMillis * NANOS_PER_MILLI;
    TransferWindow window = new TransferWindow(128);
    Queue<Chunk> inFlight = new ArrayDeque<>();
    long nowNanos = 0;
    long linkIdleAtNanos = 0;
    long maxQueueNanos = 0;

    for (int index = 0; index < CHUNK_COUNT; index++) {
      while (inFlight.size() < window.getChunkCount()) {
        long startNanos = Math.max(linkIdleAtNanos, nowNanos);
        maxQueueNanos = Math.max(maxQueueNanos, startNanos - nowNanos);
        linkIdleAtNanos = startNanos + chunkNanos;
        inFlight.add(new Chunk(nowNanos, linkIdleAtNanos + roundTripNanos, inFlight.size() + 1));
      }
      Chunk chunk = inFlight.remove();
      nowNanos = chunk.arrivesAtNanos();
      window.recordResponse(chunk.inFlightCount(), nowNanos - chunk.requestedAtNanos());
    }

    assertThat((double) CHUNK_COUNT * chunkNanos / nowNanos).as("utilization").isGreaterThan(0.7);
    assertThat(maxQueueNanos)
        .isLessThanOrEqualTo(2 * TransferWindow.QUEUE_DELAY_NANOS + chunkNanos);
  }
}
