package org.offpay.bench;

import java.util.Locale;
import java.util.function.Consumer;
import org.offpay.bench.history.HistoryClock;

/** Reports the steps of a benchmark, each with the time since the first. */
public final class Progress {
  private final long startMicros = HistoryClock.getMicros();
  private final Consumer<String> lineConsumer;

  public Progress(Consumer<String> lineConsumer) {
    this.lineConsumer = lineConsumer;
  }

  public void reportStep(String message) {
    double seconds = HistoryClock.toSeconds(HistoryClock.getMicros() - startMicros);
    lineConsumer.accept(String.format(Locale.ROOT, "[%6.1f s] %s", seconds, message));
  }
}
