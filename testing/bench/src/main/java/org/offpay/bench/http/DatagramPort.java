package org.offpay.bench.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.offpay.protocol.sync.DatagramToken;

/**
 * A UDP socket to one gateway, shared by many phones, on a link that loses datagrams. It is
 * connected, so that the system reports a closed port. Confined to one event loop.
 */
final class DatagramPort extends SimpleChannelInboundHandler<DatagramPacket> {
  private static final int RECEIVE_BUFFER_BYTES = 4 << 20;

  private record AwaitedAnswer(DatagramSync sync, int datagramLength) {}

  private final Channel channel =
      Epoll.isAvailable() ? new EpollDatagramChannel() : new NioDatagramChannel();
  private final int gateway;
  private final double lossFraction;
  private final Int2ObjectMap<AwaitedAnswer> awaitedByEcho = new Int2ObjectOpenHashMap<>();

  DatagramPort(EventLoop eventLoop, int gateway, InetSocketAddress address, double lossFraction) {
    this.gateway = gateway;
    this.lossFraction = lossFraction;
    channel.config().setOption(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
    channel.config().setAutoClose(false);
    channel.pipeline().addLast(this);
    eventLoop.register(channel).addListener(registration -> channel.connect(address));
  }

  /** Sends {@code datagram}, and passes its answers to {@code sync} until {@link #stopAwaiting}. */
  void sendDatagram(DatagramSync sync, byte[] datagram) {
    awaitedByEcho.put(
        DatagramToken.getRequestEcho(datagram), new AwaitedAnswer(sync, datagram.length));
    if (!drawLoss()) {
      channel.writeAndFlush(
          channel.alloc().directBuffer(datagram.length).writeBytes(datagram),
          channel.voidPromise());
    }
  }

  void stopAwaiting(byte[] datagram) {
    awaitedByEcho.remove(DatagramToken.getRequestEcho(datagram));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    byte[] answer = ByteBufUtil.getBytes(packet.content());
    if (answer.length >= DatagramToken.RESPONSE_OVERHEAD && !drawLoss()) {
      AwaitedAnswer awaited = awaitedByEcho.get(DatagramToken.getAnswerEcho(answer));
      if (awaited != null) {
        awaited.sync().handleAnswer(answer, gateway, awaited.datagramLength());
      }
    }
  }

  /** An ICMP error does not name its datagram, so it counts for all that await an answer. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      context.fireExceptionCaught(cause);
      return;
    }
    List<DatagramSync> syncs =
        awaitedByEcho.values().stream().map(AwaitedAnswer::sync).distinct().toList();
    awaitedByEcho.clear();
    // A failed write reports here while its sender is still running.
    context.executor().execute(() -> syncs.forEach(sync -> sync.handleClosedPort(gateway)));
  }

  private boolean drawLoss() {
    return ThreadLocalRandom.current().nextDouble() < lossFraction;
  }
}
