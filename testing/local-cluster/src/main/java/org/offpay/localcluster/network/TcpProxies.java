package org.offpay.localcluster.network;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.offpay.admin.ServerId;

/**
 * TCP proxies between servers, which partition them without root privileges. A blocked direction is
 * silent, as when a switch drops packets: no data or end of stream arrives, and what was sent
 * arrives late once it is unblocked.
 */
final class TcpProxies implements AutoCloseable {
  private record DelayRule(Predicate<DirectedLink> selector, Duration delay) {}

  private record DelayedWrite(long dueNanos, Runnable write) {}

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 8),
          new DefaultThreadFactory("proxy", true),
          NioIoHandler.newFactory());
  private final List<Predicate<DirectedLink>> blockRules = new CopyOnWriteArrayList<>();
  private final List<DelayRule> delayRules = new CopyOnWriteArrayList<>();
  private final Set<Forwarder> forwarders = ConcurrentHashMap.newKeySet();

  /** Forwards the connections that {@code client} opens to {@code proxyPort} to the server. */
  void addProxy(ServerId client, ServerId server, int proxyPort, int serverPort) {
    new ServerBootstrap()
        .group(eventLoops)
        .channel(NioServerSocketChannel.class)
        .childOption(ChannelOption.AUTO_READ, false)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel clientChannel) {
                connectToServer(clientChannel, client, server, serverPort);
              }
            })
        .bind(InetAddress.getLoopbackAddress(), proxyPort)
        .syncUninterruptibly();
  }

  /** Blocks the selected directions, and returns once every connection obeys. */
  NetworkPartition blockTraffic(Predicate<DirectedLink> selector) {
    blockRules.add(selector);
    applyBlockRules();
    return () -> {
      blockRules.remove(selector);
      applyBlockRules();
    };
  }

  /** Delays what is sent from now on in the selected directions, without limiting its rate. */
  NetworkPartition delayTraffic(Predicate<DirectedLink> selector, Duration delay) {
    DelayRule rule = new DelayRule(selector, delay);
    delayRules.add(rule);
    return () -> delayRules.remove(rule);
  }

  private void applyBlockRules() {
    for (Forwarder forwarder : forwarders) {
      forwarder.source.eventLoop().submit(forwarder::updateReading).syncUninterruptibly();
    }
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
  }

  private void connectToServer(
      Channel clientChannel, ServerId client, ServerId server, int serverPort) {
    ChannelFuture connection =
        new Bootstrap()
            .group(clientChannel.eventLoop())
            .channel(NioSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(InetAddress.getLoopbackAddress(), serverPort);
    connection.addListener(
        result -> {
          if (result.isSuccess()) {
            forwardTraffic(clientChannel, connection.channel(), new DirectedLink(client, server));
            forwardTraffic(connection.channel(), clientChannel, new DirectedLink(server, client));
          } else {
            clientChannel.close();
          }
        });
  }

  private void forwardTraffic(Channel source, Channel destination, DirectedLink direction) {
    Forwarder forwarder = new Forwarder(source, destination, direction);
    forwarders.add(forwarder);
    source.pipeline().addLast(forwarder);
    forwarder.updateReading();
  }

  /** Copies one direction of a connection. Both channels share one event loop. */
  private final class Forwarder extends ChannelInboundHandlerAdapter {
    private final Channel source;
    private final Channel destination;
    private final DirectedLink direction;
    private final Queue<DelayedWrite> delayedWrites = new ArrayDeque<>();

    Forwarder(Channel source, Channel destination, DirectedLink direction) {
      this.source = source;
      this.destination = destination;
      this.direction = direction;
    }

    void updateReading() {
      boolean isBlocked = blockRules.stream().anyMatch(rule -> rule.test(direction));
      source.config().setAutoRead(destination.isWritable() && !isBlocked);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      writeAfterDelay(
          () -> {
            destination.writeAndFlush(bytes).addListener(written -> updateReading());
            updateReading();
          });
    }

    /** The queue keeps the order of the writes when the delay ends. */
    private void writeAfterDelay(Runnable write) {
      long delayNanos =
          delayRules.stream()
              .filter(rule -> rule.selector().test(direction))
              .mapToLong(rule -> rule.delay().toNanos())
              .sum();
      delayedWrites.add(new DelayedWrite(System.nanoTime() + delayNanos, write));
      if (delayNanos == 0) {
        runDueWrites();
      } else {
        source.eventLoop().schedule(this::runDueWrites, delayNanos, NANOSECONDS);
      }
    }

    private void runDueWrites() {
      while (!delayedWrites.isEmpty()
          && System.nanoTime() - delayedWrites.element().dueNanos() >= 0) {
        delayedWrites.remove().write().run();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      forwarders.remove(this);
      writeAfterDelay(
          () ->
              destination
                  .writeAndFlush(Unpooled.EMPTY_BUFFER)
                  .addListener(ChannelFutureListener.CLOSE));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable connectionReset) {
      context.close();
    }
  }
}
