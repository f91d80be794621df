package org.offpay.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseCombiner;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.offpay.gateway.budget.ByteBudget;

/** Serves one event loop's share of a listener's connections. */
final class ConnectionWorker {
  /** Their handshakes take about 5 ms, after which the open connections have their turn. */
  static final int MAX_QUEUED_COUNT = 16;

  /** With one request each, this many connections bound the event loop's delay to about 10 ms. */
  static final int TARGET_OPEN_COUNT = 512;

  private static final long SWEEP_INTERVAL_SECONDS = 15;

  /** A turn reads at most four TLS records of one connection. */
  private static final RecvByteBufAllocator READ_BUFFERS =
      new FixedRecvByteBufAllocator(16 << 10).maxMessagesPerRead(4);

  private final EventLoop eventLoop;
  private final Optional<Supplier<SslContext>> tls;
  private final Router router;
  private final ByteBudget budget;
  private final ConnectionTable table;
  private final Executor largeRequests;
  private final IntSupplier maxRequestLineBytes;
  private final int maxQueuedCount;
  private final int targetOpenCount;
  private final Future<?> sweepTimer;

  /** Accepted sockets that the event loop has yet to register. */
  private final AtomicInteger queuedCount = new AtomicInteger();

  /** The open and the queued connections together never exceed {@code maxConnectionCount}. */
  ConnectionWorker(
      EventLoop eventLoop,
      Optional<Supplier<SslContext>> tls,
      Router router,
      ByteBudget budget,
      IntSupplier maxRequestLineBytes,
      int maxConnectionCount,
      ConnectionMetrics metrics) {
    this.maxRequestLineBytes = maxRequestLineBytes;
    this.eventLoop = eventLoop;
    this.tls = tls;
    this.router = router;
    this.budget = budget;
    largeRequests = new DeferredTasks(eventLoop);
    maxQueuedCount = Math.min(MAX_QUEUED_COUNT, 1 + maxConnectionCount / 8);
    int maxOpenCount = Math.max(1, maxConnectionCount - maxQueuedCount);
    targetOpenCount = Math.min(TARGET_OPEN_COUNT, maxOpenCount);
    table = new ConnectionTable(maxOpenCount, metrics, System::nanoTime);
    sweepTimer =
        eventLoop.scheduleWithFixedDelay(
            table::sweepConnections,
            SWEEP_INTERVAL_SECONDS,
            SWEEP_INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  int getConnectionCount() {
    return table.getOpenCount() + queuedCount.get();
  }

  boolean isBelowTarget() {
    return getConnectionCount() < targetOpenCount;
  }

  boolean isQueueFull() {
    return queuedCount.get() >= maxQueuedCount;
  }

  /** Takes over {@code channel}. {@code capacityListener} runs if that unblocks a full queue. */
  void queueConnection(Channel channel, Runnable capacityListener) {
    queuedCount.incrementAndGet();
    eventLoop.execute(
        () -> {
          try {
            openConnection(channel);
          } finally {
            if (queuedCount.getAndDecrement() == maxQueuedCount) {
              capacityListener.run();
            }
          }
        });
  }

  /** Closes each connection once its request in progress is answered. */
  Future<Void> closeConnections() {
    sweepTimer.cancel(false);
    Promise<Void> allClosed = eventLoop.newPromise();
    eventLoop.execute(
        () -> {
          PromiseCombiner closures = new PromiseCombiner(eventLoop);
          table.listConnections().forEach(connection -> closures.add(connection.closeGracefully()));
          closures.finish(allClosed);
        });
    return allClosed;
  }

  private void openConnection(Channel channel) {
    channel.config().setRecvByteBufAllocator(READ_BUFFERS);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    // A failed write must not discard the uploads that the client has pipelined.
    channel.config().setAutoClose(false);
    // Registration is synchronous on the event loop, and closes the channel if it fails.
    eventLoop.register(channel);
    try {
      SerialRequestDecoder decoder = new SerialRequestDecoder(maxRequestLineBytes.getAsInt());
      AcceptedConnection connection =
          new AcceptedConnection(channel, decoder, router, table, budget, largeRequests);
      tls.ifPresent(context -> addTlsHandlers(context.get(), channel, decoder));
      channel
          .pipeline()
          .addLast("decoder", decoder)
          .addLast("encoder", new HttpResponseEncoder())
          .addLast("connection", connection);
      if (channel.isActive()) {
        table.addConnection(connection);
      }
    } catch (RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private static void addTlsHandlers(
      SslContext context, Channel channel, SerialRequestDecoder decoder) {
    SslHandler handler = context.newHandler(channel.alloc());
    // An unfinished handshake is an idle connection like any other.
    handler.setHandshakeTimeoutMillis(0);
    channel
        .pipeline()
        .addLast("proxy", new ProxyHeaderFilter())
        .addLast("filter", new CloseNotifyFilter(handler, decoder))
        .addLast("tls", handler);
  }
}
