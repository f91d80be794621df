package org.offpay.admin.backup.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledgerclient.admin.LogChunk;

class LogDownloadTest {
  private static final int ENTRY_COUNT = 600;

  /** Answers as a node does, after 20 ms, with entries of up to 200 kB and a few of 3 MB. */
  private static final class SimulatedNode implements LogDownload.Source {
    final List<byte[]> log = new ArrayList<>();
    final AtomicInteger inFlightCount = new AtomicInteger();
    final boolean servesRanges;
    int maxInFlightCount;

    SimulatedNode(boolean servesRanges) {
      this.servesRanges = servesRanges;
      Random random = new Random(1);
      for (int index = 0; index <= ENTRY_COUNT; index++) {
        log.add(new byte[index % 300 > 296 ? 3_000_000 : random.nextInt(200_000)]);
      }
    }

    @Override
    public CompletableFuture<LogChunk> readChunk(long fromIndex) {
      return answer(fromIndex, ENTRY_COUNT, 1 << 20);
    }

    @Override
    public CompletableFuture<LogChunk> readRange(long fromIndex, long lastIndex) {
      assertThat(lastIndex).isBetween(fromIndex, (long) ENTRY_COUNT);
      return servesRanges
          ? answer(fromIndex, lastIndex, 4 << 20)
          : CompletableFuture.failedFuture(new IOException("unknown request"));
    }

    private CompletableFuture<LogChunk> answer(long fromIndex, long lastIndex, int maxBytes) {
      maxInFlightCount = Math.max(maxInFlightCount, inFlightCount.incrementAndGet());
      List<byte[]> entries = new ArrayList<>();
      long sizeBytes = 0;
      for (int index = (int) fromIndex;
          index <= lastIndex && (sizeBytes < maxBytes || entries.size() < 2);
          index++) {
        entries.add(log.get(index));
        sizeBytes += log.get(index).length;
      }
      return new CompletableFuture<LogChunk>()
          .completeOnTimeout(
              new LogChunk(fromIndex, entries, ENTRY_COUNT), 20, TimeUnit.MILLISECONDS)
          .whenComplete((chunk, error) -> inFlightCount.decrementAndGet());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readAfter_unevenEntries_returnsEachInOrderAndOverlapsRequests(boolean servesRanges) {
    SimulatedNode node = new SimulatedNode(servesRanges);
    LogDownload download = new LogDownload(node);

    for (long savedIndex = 1; savedIndex < ENTRY_COUNT; ) {
      LogChunk chunk = download.readAfter(savedIndex).chunk();
      assertThat(chunk.firstIndex()).isBetween(savedIndex, savedIndex + 1);
      long lastIndex = chunk.firstIndex() + chunk.entries().size() - 1;
      assertThat(chunk.entries())
          .isEqualTo(node.log.subList((int) chunk.firstIndex(), (int) lastIndex + 1));
      assertThat(lastIndex).isGreaterThan(savedIndex);
      savedIndex = lastIndex;
    }

    assertThat(node.maxInFlightCount > 1).isEqualTo(servesRanges);
  }
}
