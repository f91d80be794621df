package org.offpay.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Distributes accepted sockets. It fills one event loop before it uses the next, because a thread
 * that wakes for a single connection runs on cold caches.
 *
 * <p>It accepts no faster than the event loops work. The excess of a handshake storm therefore
 * waits in the kernel's backlog, where it takes no CPU from the connections that are being served.
 */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
  private static final Logger logger = LoggerFactory.getLogger(ConnectionAcceptor.class);
  private static final long ERROR_PAUSE_MILLIS = 1_000;

  private final Channel serverChannel;
  private final List<ConnectionWorker> workers;
  private final ConnectionMetrics metrics;
  private final BooleanSupplier isRefusing;

  ConnectionAcceptor(
      Channel serverChannel,
      List<ConnectionWorker> workers,
      ConnectionMetrics metrics,
      BooleanSupplier isRefusing) {
    this.serverChannel = serverChannel;
    this.workers = workers;
    this.metrics = metrics;
    this.isRefusing = isRefusing;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    if (isRefusing.getAsBoolean()) {
      metrics.countDrop(ConnectionMetrics.DropReason.SLOW_START);
      // The only way to close a channel that has no event loop.
      channel.unsafe().closeForcibly();
      return;
    }
    ConnectionWorker worker = selectWorker();
    worker.queueConnection(channel, this::resumeAccepting);
    if (worker.isQueueFull() && selectWorker().isQueueFull()) {
      pauseAccepting();
    }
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

  private void pauseAccepting() {
    metrics.countAcceptPause();
    serverChannel.config().setAutoRead(false);
  }

  private void resumeAccepting() {
    serverChannel.eventLoop().execute(() -> serverChannel.config().setAutoRead(true));
  }
}
