package org.offpay.gateway.http;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.offpay.protocol.upload.UploadResult;

/** Measures all uploads, whichever route or transport brings them. */
public final class UploadLatency {
  private final Timer timer;
  private final Counter undecidedCounter;

  public UploadLatency(MeterRegistry registry) {
    timer =
        Timer.builder("offpay.gateway.upload.duration")
            .description("From the last byte of an upload request to its results")
            .serviceLevelObjectives(
                LongStream.of(5, 10, 25, 50, 100, 250, 500, 1000, 2500)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(registry);
    undecidedCounter =
        Counter.builder("offpay.gateway.upload.undecided")
            .description("Upload requests whose results lacked a verdict")
            .tag("result", "undecided")
            .register(registry);
  }

  public void recordUpload(long startNanos, List<UploadResult> results) {
    timer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
    if (!results.stream().allMatch(UploadResult.Decided.class::isInstance)) {
      undecidedCounter.increment();
    }
  }
}
