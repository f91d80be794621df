package org.offpay.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;

/**
 * The I/O threads and TLS credentials that a process's server and links share. It reloads the
 * credentials from disk, and closes the connections whose peer is no longer trusted.
 *
 * <p>A server handles clients on separate threads. The links, and the connections that other nodes
 * open, do not share those, so a backlog of client frames cannot delay a Raft heartbeat.
 */
public final class Transport implements AutoCloseable {
  /** The largest request or response. */
  public static final int MAX_PAYLOAD_BYTES = 32 << 20;

  private static final int CONNECT_TIMEOUT_MILLIS = 500;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;
  private static final int RELOAD_INTERVAL_MILLIS = 1_000;

  private final TlsCredentials credentials;
  private final IntFunction<Identity> nodeIdentities;
  private final EventLoopGroup eventLoops;
  final EventLoopGroup serverEventLoops;
  private final ChannelGroup channels;
  private final Set<Connection> clientConnections = ConcurrentHashMap.newKeySet();

  /** Name resolution and file reads: at most one task per link and per address, and one reload. */
  final ThreadPoolExecutor blockingExecutor =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          5,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("rpc-blocking", true),
          new ThreadPoolExecutor.DiscardPolicy());

  private final AddressRotation rotation = new AddressRotation(InetAddress::getAllByName);
  private final AddressResolver resolver =
      new AddressResolver(rotation::selectAddress, blockingExecutor);

  /** Uses one I/O thread of each kind for every 8 processors, at least 1 and at most 4. */
  public Transport(TlsCredentials credentials) {
    this(credentials, Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 8)));
  }

  public Transport(TlsCredentials credentials, int threadCount) {
    this(credentials, threadCount, Identity::ofNode);
  }

  private Transport(
      TlsCredentials credentials, int threadCount, IntFunction<Identity> nodeIdentities) {
    this.nodeIdentities = nodeIdentities;
    this.credentials = credentials;
    eventLoops = createEventLoops("rpc-io", threadCount);
    serverEventLoops = createEventLoops("rpc-server", threadCount);
    channels = new DefaultChannelGroup(eventLoops.iterator().next());
    credentials.addListener(
        () ->
            channels.forEach(
                channel ->
                    channel
                        .pipeline()
                        .fireUserEventTriggered(Connection.Event.CREDENTIALS_CHANGED)));
    blockingExecutor.execute(this::reloadCredentialsUntilClosed);
  }

  /**
   * Returns a transport for warm-up, whose links accept only {@code self} and never a real node.
   */
  public static Transport createLoopback(TlsCredentials credentials, Identity self) {
    return new Transport(credentials, 1, nodeId -> self);
  }

  public TlsCredentials getCredentials() {
    return credentials;
  }

  /** Binds a server. It answers {@code UNREACHABLE} for a service until that is registered. */
  public RpcServer listen(Address address) throws IOException {
    return new RpcServer(this, address);
  }

  /** Returns a new link with its own connection, which is opened by the first call. */
  public NodeLink createLink(int nodeId, Address address) {
    return createLink(nodeId, address, selectEventLoop());
  }

  /** Returns a new link that runs, and completes its calls, on {@code eventLoop}. */
  public NodeLink createLink(int nodeId, Address address, EventLoop eventLoop) {
    return new NodeLink(
        this, nodeIdentities.apply(nodeId), address, OptionalInt.empty(), eventLoop);
  }

  /** Returns a new link to {@code nodeId} through the node at {@code relayAddress}. */
  NodeLink createRelayedLink(int nodeId, Address relayAddress, EventLoop eventLoop) {
    return new NodeLink(
        this, nodeIdentities.apply(nodeId), relayAddress, OptionalInt.of(nodeId), eventLoop);
  }

  /** Returns the next I/O thread in round-robin order. */
  public EventLoop selectEventLoop() {
    return eventLoops.next();
  }

  /** Returns the next of the threads that serve gateways and tools, in round-robin order. */
  public EventLoop selectServerEventLoop() {
    return serverEventLoops.next();
  }

  ChannelFuture bind(Address address, Supplier<Connection> connectionFactory) {
    return new ServerBootstrap()
        .group(serverEventLoops)
        .channel(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childHandler(
            createInitializer(
                channel ->
                    addConnection(
                        channel, credentials.getServerContext(), connectionFactory.get())))
        .bind(address.resolve());
  }

  /**
   * Connects in the background. {@code connection} is told of success and failure alike.
   *
   * @param relayTargetId if present, {@code address} is that of a relay to this node
   */
  void connect(
      Address address, OptionalInt relayTargetId, EventLoop eventLoop, Connection connection) {
    clientConnections.add(connection);
    Consumer<Channel> addHandlers =
        channel -> {
          if (relayTargetId.isPresent()) {
            channel
                .pipeline()
                .addLast(
                    createTlsHandler(channel, credentials.getClientContext()),
                    new RelayHandshake(relayTargetId.getAsInt()));
          }
          addConnection(channel, credentials.getClientContext(), connection);
        };
    openChannel(address, eventLoop, addHandlers)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.close(SocketErrors.describeError(result.cause()));
              }
            });
  }

  /**
   * Connects to {@code address}, and replaces {@code connection} with a copy of bytes both ways.
   */
  void startRelay(Channel source, Connection connection, Address address) {
    RelayForwarder toSource = new RelayForwarder(source.eventLoop().newSucceededFuture(source));
    Future<Channel> target =
        openChannel(address, source.eventLoop(), channel -> channel.pipeline().addLast(toSource));
    source.pipeline().replace(connection, "relay", new RelayForwarder(target));
  }

  private Future<Channel> openChannel(
      Address address, EventLoop eventLoop, Consumer<Channel> addHandlers) {
    // Its listeners must run even if the event loop has terminated.
    Promise<Channel> result = ImmediateEventExecutor.INSTANCE.newPromise();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .disableResolver()
            .handler(createInitializer(addHandlers));
    Runnable connect =
        () -> {
          InetSocketAddress target = resolver.resolveAddress(address);
          ChannelFuture connection = bootstrap.connect(target);
          connection.addListener(
              unused -> {
                if (connection.isSuccess()) {
                  result.setSuccess(connection.channel());
                } else {
                  rotation.recordFailure(address, target);
                  result.setFailure(connection.cause());
                }
              });
        };
    try {
      blockingExecutor.execute(connect);
    } catch (OutOfMemoryError e) {
      // The JVM's error at a limit on threads. The caller expects the result after its return.
      eventLoop.execute(() -> result.setFailure(e));
    }
    return result;
  }

  void removeConnection(Connection connection) {
    clientConnections.remove(connection);
  }

  private static EventLoopGroup createEventLoops(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(threadName, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  private ChannelInitializer<Channel> createInitializer(Consumer<Channel> addHandlers) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        addHandlers.accept(channel);
        channels.add(channel);
      }
    };
  }

  private static void addConnection(Channel channel, SslContext context, Connection connection) {
    channel.pipeline().addLast(createTlsHandler(channel, context), connection);
  }

  private static SslHandler createTlsHandler(Channel channel, SslContext context) {
    SslHandler handler = context.newHandler(channel.alloc());
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    return handler;
  }

  private void reloadCredentialsUntilClosed() {
    try {
      while (!blockingExecutor.isShutdown()) {
        Thread.sleep(RELOAD_INTERVAL_MILLIS);
        credentials.reloadFiles();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Closes every server and link. Outstanding calls fail. */
  @Override
  public void close() {
    blockingExecutor.shutdownNow();
    try {
      blockingExecutor.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    serverEventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    // A connect that raced with the shutdown gets no event from its terminated event loop. Netty
    // reports failed registrations on the global executor, so these closes cannot run concurrently.
    GlobalEventExecutor.INSTANCE
        .submit(
            () ->
                clientConnections.forEach(
                    connection -> connection.close("the transport is closed")))
        .awaitUninterruptibly();
  }
}
