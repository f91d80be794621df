package org.offpay.simulator;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Writes progress lines, each with the elapsed time. Thread-safe. */
public final class ProgressLog {
  private static final long INTERVAL_MILLIS = 5_000;

  private final Consumer<String> output;
  private final long startNanos = System.nanoTime();
  private final AtomicLong reportedAtMillis = new AtomicLong();

  public ProgressLog(Consumer<String> output) {
    this.output = output;
  }

  public void reportPhase(String text) {
    long elapsedMillis = getElapsedMillis();
    reportedAtMillis.set(elapsedMillis);
    output.accept("[%4s s] %s".formatted(elapsedMillis / 1000, text));
  }

  /** Reports unless the last line is recent. */
  void reportPeriodically(Supplier<String> text) {
    long previousMillis = reportedAtMillis.get();
    long elapsedMillis = getElapsedMillis();
    if (elapsedMillis - previousMillis >= INTERVAL_MILLIS
        && reportedAtMillis.compareAndSet(previousMillis, elapsedMillis)) {
      reportPhase(text.get());
    }
  }

  long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
