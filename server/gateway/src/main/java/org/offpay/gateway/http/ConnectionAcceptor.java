package org.offpay.gateway.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.bootstrap.ServerBootstrapConfig;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.EventExecutor;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Fills one event loop with connections before it uses the next. Vert.x assigns them round-robin,
 * so each request wakes another thread with cold caches. See journal/gateway-http.md.
 */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
  /** Bounds a loop's queueing delay: handshakes on all of these take about 40 ms. */
  static final int TARGET_CONNECTIONS_PER_LOOP = 128;

  /** An established connection has weight 1, because a request costs far less than a handshake. */
  static final int NEW_CONNECTION_WEIGHT = 4;

  private static final long NEW_CONNECTION_MILLIS = 500;

  private final ServerBootstrapConfig config;

  /** The map is confined to the accepting thread. */
  private final Map<EventExecutor, AtomicInteger> weightsByLoop = new HashMap<>();

  private ConnectionAcceptor(ServerBootstrapConfig config) {
    this.config = config;
  }

  /**
   * Returns a transport with this acceptor and a {@link PollCoalescer}, or plain NIO where epoll is
   * missing.
   */
  static Transport createTransport() {
    if (Transport.EPOLL == null || !Transport.EPOLL.available()) {
      return Transport.NIO;
    }
    EpollTransport implementation =
        new EpollTransport() {
          @Override
          public IoHandlerFactory ioHandlerFactory() {
            return EpollIoHandler.newFactory(/* maxEvents= */ 0, PollCoalescer::new);
          }

          @Override
          public void configure(TcpConfig tcp, boolean isDomainSocket, ServerBootstrap bootstrap) {
            super.configure(tcp, isDomainSocket, bootstrap);
            bootstrap.handler(new ConnectionAcceptor(bootstrap.config()));
          }
        };
    return new TransportInternal(Transport.EPOLL.name(), true, null, implementation);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel connection = (Channel) message;
    EventLoop loop = selectLoop();
    trackWeight(connection, loop);
    connection.pipeline().addLast(config.childHandler());
    loop.register(connection).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    // After registration, so that a failure here cannot leak the socket.
    loop.execute(() -> applyOptions(connection));
  }

  private void trackWeight(Channel connection, EventLoop loop) {
    AtomicInteger loopWeight = getWeight(loop);
    AtomicInteger handshakeWeight = new AtomicInteger(NEW_CONNECTION_WEIGHT - 1);
    loopWeight.addAndGet(NEW_CONNECTION_WEIGHT);
    Future<?> timer =
        loop.schedule(
            () -> loopWeight.addAndGet(-handshakeWeight.getAndSet(0)),
            NEW_CONNECTION_MILLIS,
            TimeUnit.MILLISECONDS);
    connection
        .closeFuture()
        .addListener(
            unused -> {
              timer.cancel(false);
              loopWeight.addAndGet(-1 - handshakeWeight.getAndSet(0));
            });
  }

  private void applyOptions(Channel connection) {
    if (connection.isOpen()) {
      connection.config().setOptions(config.childOptions());
    }
  }

  /** Returns the first loop below the target, or else the one with the lowest weight. */
  private EventLoop selectLoop() {
    EventExecutor selected = config.childGroup().next();
    int selectedWeight = Integer.MAX_VALUE;
    for (EventExecutor loop : config.childGroup()) {
      int weight =
          Math.max(TARGET_CONNECTIONS_PER_LOOP * NEW_CONNECTION_WEIGHT - 1, getWeight(loop).get());
      if (weight < selectedWeight) {
        selected = loop;
        selectedWeight = weight;
      }
    }
    return (EventLoop) selected;
  }

  private AtomicInteger getWeight(EventExecutor loop) {
    return weightsByLoop.computeIfAbsent(loop, unused -> new AtomicInteger());
  }
}
