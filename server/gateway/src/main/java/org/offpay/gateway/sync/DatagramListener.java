package org.offpay.gateway.sync;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.http.EventLoops;
import org.offpay.gateway.http.PollCoalescer;
import org.offpay.protocol.sync.DatagramToken;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread's sockets on the UDP port of a gateway. */
final class DatagramListener implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(DatagramListener.class);

  /** Holds about 100 ms of a region's datagrams, which outlasts a garbage collection. */
  private static final int RECEIVE_BUFFER_BYTES = 4 << 20;

  private static final int MAX_SOCKET_COUNT = 10;
  private static final int DATAGRAMS_PER_READ = 64;

  /** One byte more than the limit, so that a longer datagram is refused rather than truncated. */
  private static final int READ_LENGTH = DatagramToken.MAX_DATAGRAM_LENGTH + 1;

  private static final WriteBufferWaterMark SEND_QUEUE_BYTES =
      new WriteBufferWaterMark(2 << 20, 4 << 20);

  /** The interval under load, unless {@link PollTimer} finds a better one. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final EventLoops loops;
  private final EventLoop loop;
  private final PollTimer pollTimer;
  private final DatagramResponder responder;
  private final List<Channel> channels = new ArrayList<>();

  DatagramListener(
      InetSocketAddress address, SyncService service, ByteBudget budget, MeterRegistry registry)
      throws IOException {
    pollTimer = new PollTimer(service::getBatchDelayNanos, System.nanoTime());
    loops =
        new EventLoops(
            "datagram",
            1,
            POLL_INTERVAL,
            nanos -> LockSupport.parkNanos(pollTimer.startSleep(nanos, System.nanoTime())));
    loop = loops.listLoops().get(0);
    responder =
        new DatagramResponder(
            service, budget, NativeCryptoProvider.INSTANCE.createAesGcmCipher(), loop, registry);
    boolean sharesPort = canSharePort(address);
    Channel first = bindSocket(address, sharesPort);
    // Linux caps a socket's buffer at net.core.rmem_max, by default 208 KiB, so sockets share a
    // port.
    int grantedBytes = first.config().getOption(ChannelOption.SO_RCVBUF);
    int socketCount =
        sharesPort ? Math.min(MAX_SOCKET_COUNT, RECEIVE_BUFFER_BYTES / grantedBytes) : 1;
    while (channels.size() < socketCount) {
      bindSocket(address, sharesPort);
    }
  }

  /** For port 0, the system may pick one that another process shares. */
  static boolean canSharePort(InetSocketAddress address) {
    return Epoll.isAvailable() && address.getPort() != 0;
  }

  int getPort() {
    return ((InetSocketAddress) channels.get(0).localAddress()).getPort();
  }

  /** Returns the number of valid datagrams since the start, on all threads of the port. */
  long getRequestCount() {
    return responder.getAcceptedCount();
  }

  @Override
  public void close() {
    channels.forEach(channel -> channel.close().awaitUninterruptibly());
    loops.close();
  }

  private Channel bindSocket(InetSocketAddress address, boolean sharesPort) throws IOException {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, SEND_QUEUE_BYTES)
            .handler(new SocketHandler());
    if (Epoll.isAvailable()) {
      bootstrap
          .channel(EpollDatagramChannel.class)
          .option(EpollChannelOption.SO_REUSEPORT, sharesPort)
          .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, READ_LENGTH);
    } else {
      bootstrap.channel(NioDatagramChannel.class);
    }
    int readLength = Epoll.isAvailable() ? DATAGRAMS_PER_READ * READ_LENGTH : READ_LENGTH;
    ChannelFuture binding =
        bootstrap
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(readLength).maxMessagesPerRead(DATAGRAMS_PER_READ))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on UDP " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    channels.add(binding.channel());
    return binding.channel();
  }

  private final class SocketHandler extends SimpleChannelInboundHandler<DatagramPacket> {
    private boolean isFlushScheduled;

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      PollCoalescer.countEvent();
      pollTimer.countDatagram();
      InetSocketAddress sender = packet.sender();
      responder.handleDatagram(
          ByteBufUtil.getBytes(packet.content()), answer -> sendAnswer(context, sender, answer));
    }

    /** A forged source address can make a send fail, which must not close the socket. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      if (!(error instanceof IOException)) {
        logger.error("A datagram failed unexpectedly", error);
      }
    }

    /** The answers that are ready together leave in one system call. */
    private void sendAnswer(ChannelHandlerContext context, InetSocketAddress phone, byte[] answer) {
      if (!context.channel().isWritable()) {
        return;
      }
      context.write(
          new DatagramPacket(context.alloc().directBuffer(answer.length).writeBytes(answer), phone),
          context.voidPromise());
      if (!isFlushScheduled) {
        isFlushScheduled = true;
        loop.execute(
            () -> {
              isFlushScheduled = false;
              context.flush();
            });
      }
    }
  }
}
