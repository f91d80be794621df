package org.offpay.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.offpay.gateway.http.ConnectionMetrics.DropReason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Distributes accepted sockets. It fills one event loop before it uses the next, because a thread
 * that wakes for a single connection runs on cold caches.
 *
 * <p>It accepts no faster than the event loops work, so a burst waits in the kernel's backlog,
 * where it takes no CPU from the connections that are being served. A backlog that does not become
 * empty in time is an overload: its connections are refused, and their clients try another gateway.
 */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
  private static final Logger logger = LoggerFactory.getLogger(ConnectionAcceptor.class);
  private static final long ERROR_PAUSE_MILLIS = 1_000;

  /** The longest wait in the backlog, and the shorter one that applies after a refusal. */
  private static final long BURST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long OVERLOAD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** This many refusals delay the event loop by about 15 ms. */
  private static final int MAX_REFUSALS_PER_READ = 1024;

  private final Channel serverChannel;
  private final List<ConnectionWorker> workers;
  private final ConnectionMetrics metrics;
  private final BooleanSupplier isSlowStartLimitReached;
  private final ServerChannelRecvByteBufAllocator readLimit =
      new ServerChannelRecvByteBufAllocator();

  private int readConnectionCount;
  private boolean isRefusingBacklog;
  private long lastReadNanos = System.nanoTime() - BURST_WAIT_NANOS;
  private long lastRefusalNanos = lastReadNanos;

  /** No connection in the backlog is older. Empty if the last read left none there. */
  private OptionalLong backlogStartNanos = OptionalLong.empty();

  ConnectionAcceptor(
      Channel serverChannel,
      List<ConnectionWorker> workers,
      ConnectionMetrics metrics,
      BooleanSupplier isSlowStartLimitReached) {
    this.serverChannel = serverChannel;
    this.workers = workers;
    this.metrics = metrics;
    this.isSlowStartLimitReached = isSlowStartLimitReached;
    // By default, the epoll transport accepts only one connection in each iteration.
    readLimit.respectMaybeMoreData(false);
    serverChannel.config().setRecvByteBufAllocator(readLimit);
    setRefusingBacklog(false);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    if (readConnectionCount++ == 0 && System.nanoTime() - lastReadNanos > BURST_WAIT_NANOS) {
      // After so long a gap, the previous read must have taken the last connection.
      backlogStartNanos = OptionalLong.empty();
      isRefusingBacklog = false;
    }
    ConnectionWorker worker = selectWorker();
    if (isSlowStartLimitReached.getAsBoolean()) {
      refuseConnection(channel, DropReason.SLOW_START);
    } else if (isRefusingBacklog && worker.isQueueFull()) {
      refuseConnection(channel, DropReason.OVERLOAD);
    } else {
      worker.queueConnection(channel, this::resumeAccepting);
      if (!isRefusingBacklog && worker.isQueueFull() && selectWorker().isQueueFull()) {
        pauseAccepting();
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long nowNanos = System.nanoTime();
    boolean isBacklogEmpty =
        serverChannel.config().isAutoRead() && readConnectionCount < readLimit.maxMessagesPerRead();
    if (isBacklogEmpty) {
      backlogStartNanos = OptionalLong.empty();
    } else if (backlogStartNanos.isEmpty()) {
      backlogStartNanos = OptionalLong.of(nowNanos);
    }
    readConnectionCount = 0;
    lastReadNanos = nowNanos;

    long maxWaitNanos =
        nowNanos - lastRefusalNanos < BURST_WAIT_NANOS ? OVERLOAD_WAIT_NANOS : BURST_WAIT_NANOS;
    setRefusingBacklog(nowNanos - backlogStartNanos.orElse(nowNanos) > maxWaitNanos);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    logger.error("Cannot accept on {}: {}", serverChannel.localAddress(), error.getMessage());
    pauseAccepting();
    context.executor().schedule(this::resumeAccepting, ERROR_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Among the workers with room in their queue: the first below its target, or the emptiest. */
  private ConnectionWorker selectWorker() {
    ConnectionWorker selected = workers.get(0);
    for (ConnectionWorker worker : workers) {
      if (worker.isQueueFull()) {
        continue;
      }
      if (worker.isBelowTarget()) {
        return worker;
      }
      if (selected.isQueueFull() || worker.getConnectionCount() < selected.getConnectionCount()) {
        selected = worker;
      }
    }
    return selected;
  }

  private void setRefusingBacklog(boolean isRefusing) {
    isRefusingBacklog = isRefusing;
    readLimit.maxMessagesPerRead(
        isRefusing ? MAX_REFUSALS_PER_READ : workers.size() * ConnectionWorker.MAX_QUEUED_COUNT);
    if (isRefusing) {
      lastRefusalNanos = lastReadNanos;
    }
  }

  private void refuseConnection(Channel channel, DropReason reason) {
    metrics.countDrop(reason);
    // The only way to close a channel that has no event loop.
    channel.unsafe().closeForcibly();
  }

  private void pauseAccepting() {
    metrics.countAcceptPause();
    serverChannel.config().setAutoRead(false);
  }

  private void resumeAccepting() {
    serverChannel.eventLoop().execute(() -> serverChannel.config().setAutoRead(true));
  }
}
