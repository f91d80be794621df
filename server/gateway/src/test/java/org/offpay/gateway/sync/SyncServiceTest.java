package org.offpay.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyncServiceTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @ParameterizedTest
  @CsvSource({"100,1100", "4200,4500"})
  void limitWaitBesidePackets_sectionNeverEnds_timesOutASecondAfterResultsOrAtUploadTimeout(
      long resultMillis, long expectedMillis) {
    channel.freezeTime();
    CompletableFuture<SectionAnswer> section = new CompletableFuture<>();
    CompletableFuture<Void> upload = new CompletableFuture<>();
    SyncService.limitWaitBesidePackets(section, upload, channel.eventLoop());

    advanceMillis(resultMillis);
    upload.complete(null);

    advanceMillis(expectedMillis - resultMillis - 1);
    assertThat(section).isNotDone();
    advanceMillis(1);
    assertThat(section).isCompletedWithValue(SectionAnswer.TIMEOUT);
  }

  private void advanceMillis(long millis) {
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
  }
}
