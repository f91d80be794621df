package org.offpay.bench.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.http.Attempt.Response;
import org.offpay.client.ApiCall;
import org.offpay.client.GatewayFailover;
import org.offpay.protocol.upload.RefusalScope;

/** An attempt over HTTPS in progress. It ends exactly once. Confined to one event loop. */
final class Exchange implements GatewayFailover.Attempt {
  /** Whether the connection is closed as soon as the request is written. */
  final boolean isHangup;

  /** The connection that brought the response, if it stays open. */
  @Nullable HttpConnection reusableConnection;

  private final Supplier<ApiCall<?>> callFactory;
  private final int gateway;
  private final BiConsumer<Exchange, Attempt> listener;
  private final LoopTimer timer;
  private final long startMicros = HistoryClock.getMicros();
  private Consumer<String> aborter = failure -> finish(null, failure);

  /** Null until the exchange has a connection. */
  private @Nullable ApiCall<?> call;

  private long progressNanos = System.nanoTime();
  private long sentMicros = HistoryClock.NEVER;

  Exchange(
      EventLoop eventLoop,
      Supplier<ApiCall<?>> callFactory,
      boolean isHangup,
      int gateway,
      BiConsumer<Exchange, Attempt> listener) {
    this.callFactory = callFactory;
    this.isHangup = isHangup;
    this.gateway = gateway;
    this.listener = listener;
    timer = new LoopTimer(eventLoop);
  }

  /** Restarts the timeout. {@code newAborter} must finish the exchange with the given failure. */
  void setTimeout(long timeoutMicros, Consumer<String> newAborter) {
    aborter = newAborter;
    timer.schedule(timeoutMicros, TimeUnit.MICROSECONDS, () -> abort("timeout"));
  }

  void abort(String failure) {
    aborter.accept(failure);
  }

  /** Builds the request, once a connection is ready for it. */
  ApiCall<?> createCall() {
    progressNanos = System.nanoTime();
    call = callFactory.get();
    return call;
  }

  boolean isConnected() {
    return call != null;
  }

  void markSent() {
    sentMicros = HistoryClock.getMicros();
  }

  @Override
  public int getGatewayIndex() {
    return gateway;
  }

  @Override
  public @Nullable ApiCall<?> getSentCall() {
    return call;
  }

  @Override
  public long getProgressNanos() {
    return progressNanos;
  }

  void finishWithResponse(
      int status, byte[] body, int retryAfterSeconds, @Nullable RefusalScope scope) {
    finish(new Response(requireNonNull(call), status, body, retryAfterSeconds, scope), "");
  }

  void finish(@Nullable Response response, String failure) {
    timer.cancel();
    long endMicros = HistoryClock.getMicros();
    listener.accept(
        this, new Attempt(gateway, startMicros, sentMicros, endMicros, response, failure));
  }
}
