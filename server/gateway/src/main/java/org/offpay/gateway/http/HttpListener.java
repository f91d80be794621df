package org.offpay.gateway.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.budget.ByteBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An HTTP/1.1 server on one address. */
public final class HttpListener implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(HttpListener.class);

  /** The acceptor limits the waiting time. An overflow would cost the client a SYN timeout. */
  private static final int BACKLOG_LENGTH = 16_384;

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_PLAIN_CONNECTION_COUNT = 256;
  private static final long PLAIN_BUDGET_BYTES = 128 << 20;
  private static final int SLOW_START_CONNECTION_COUNT = 8;
  private static final int SLOW_START_REQUESTS_PER_CONNECTION = 16;

  private final Channel serverChannel =
      Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  private final List<ConnectionWorker> workers;
  private final ConnectionMetrics metrics;
  private volatile boolean isSlowStart;

  HttpListener(
      ListenerOptions options, List<Route> routes, EventLoops eventLoops, MeterRegistry registry)
      throws IOException {
    Router router = new Router(routes);
    metrics = new ConnectionMetrics(registry, options.name());
    List<EventLoop> loops = eventLoops.listLoops();
    int maxCountPerLoop = options.maxConnectionCount() / loops.size();
    workers =
        loops.stream()
            .map(
                loop ->
                    new ConnectionWorker(
                        loop,
                        options.tls(),
                        router,
                        options.budget(),
                        options.maxRequestLineBytes(),
                        maxCountPerLoop,
                        metrics))
            .toList();
    metrics.registerGauges(this::getConnectionCount, options.maxConnectionCount());

    serverChannel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    serverChannel.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG_LENGTH);
    serverChannel
        .pipeline()
        .addLast(
            new ConnectionAcceptor(serverChannel, workers, metrics, this::isSlowStartLimitReached));
    loops.get(0).register(serverChannel).syncUninterruptibly();
    bindAddress(options.address());
  }

  /** Starts a listener without TLS or metrics, for a few clients on the same host. */
  public static HttpListener startPlain(Address address, List<Route> routes, EventLoops eventLoops)
      throws IOException {
    return new HttpListener(
        new ListenerOptions(
            "plain",
            address,
            Optional.empty(),
            MAX_PLAIN_CONNECTION_COUNT,
            new ByteBudget(PLAIN_BUDGET_BYTES, System::nanoTime)),
        routes,
        eventLoops,
        new CompositeMeterRegistry());
  }

  public int getPort() {
    return ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  /** Returns the number of requests since the start. */
  public long getRequestCount() {
    return metrics.getRequestCount();
  }

  /**
   * In slow start, the connection limit grows with the served requests, and a new connection beyond
   * it is closed at once. Its client then tries another gateway instead of waiting for cold code.
   */
  public void setSlowStart(boolean isEnabled) {
    isSlowStart = isEnabled;
  }

  int getConnectionCount() {
    return workers.stream().mapToInt(ConnectionWorker::getConnectionCount).sum();
  }

  /** Stops accepting, and closes each connection once its request in progress is answered. */
  @Override
  public void close() {
    if (!serverChannel.isOpen()) {
      return;
    }
    serverChannel.close().awaitUninterruptibly();
    long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
    for (Future<?> closure : workers.stream().map(ConnectionWorker::closeConnections).toList()) {
      closure.awaitUninterruptibly(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
    drainDelayedUploads();
  }

  /** The clients of uploads that wait for the byte budget may have left. */
  private void drainDelayedUploads() {
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    for (int count; (count = metrics.delayedUploadCount.get()) > 0; ) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        logger.error("Stopping discards {} uploads that were not read in time", count);
        return;
      }
      LockSupport.parkNanos(DRAIN_POLL_INTERVAL.toNanos());
    }
  }

  private boolean isSlowStartLimitReached() {
    return isSlowStart
        && getConnectionCount()
            >= SLOW_START_CONNECTION_COUNT + getRequestCount() / SLOW_START_REQUESTS_PER_CONNECTION;
  }

  private void bindAddress(Address address) throws IOException {
    Throwable error = serverChannel.bind(address.resolve()).awaitUninterruptibly().cause();
    if (error != null) {
      close();
      throw new IOException("cannot listen on " + address + ": " + error.getMessage(), error);
    }
  }
}
