package org.offpay.bench.http;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.http.Attempt.Response;

/** An attempt in progress. It ends exactly once. Confined to one event loop. */
final class Exchange {
  final RetriedRequest operation;
  private final int gateway;
  private final Consumer<Attempt> listener;
  private final long startMicros = HistoryClock.getMicros();
  private @Nullable Future<?> timer;
  private long sentMicros = HistoryClock.NEVER;

  Exchange(RetriedRequest operation, int gateway, Consumer<Attempt> listener) {
    this.operation = operation;
    this.gateway = gateway;
    this.listener = listener;
  }

  /** Replaces the timer with one that fires {@code timeoutMicros} from now. */
  void setTimer(EventLoop eventLoop, long timeoutMicros, Runnable onTimeout) {
    cancelTimer();
    timer = eventLoop.schedule(onTimeout, timeoutMicros, TimeUnit.MICROSECONDS);
  }

  void markSent() {
    sentMicros = HistoryClock.getMicros();
  }

  void finish(@Nullable Response response, String failure) {
    cancelTimer();
    long endMicros = HistoryClock.getMicros();
    listener.accept(new Attempt(gateway, startMicros, sentMicros, endMicros, response, failure));
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
