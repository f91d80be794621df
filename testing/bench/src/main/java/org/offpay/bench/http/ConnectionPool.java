package org.offpay.bench.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.offpay.cluster.config.Address;

/**
 * The connections of one event loop to one gateway, at one speed. If none is idle, a request opens
 * another, as a further phone would, and takes whichever becomes ready first.
 */
final class ConnectionPool {
  private static final int MAX_RESPONSE_BYTES = 16 << 20;

  /** An upper bound on the HTTP headers and TLS framing of one exchange. */
  private static final int OVERHEAD_BYTES = 2048;

  /**
   * Without a limit, one slow response starts a handshake for every request behind it, and those
   * handshakes delay the next responses.
   */
  private static final int MAX_PERSISTENT_HANDSHAKES = 2;

  /** An older handshake no longer counts toward that limit, so it cannot block a healed gateway. */
  private static final long STALLED_HANDSHAKE_MILLIS = 500;

  /** A gateway's listener, resolved once so that no event loop blocks on DNS. */
  record Target(Address address, InetSocketAddress socketAddress, SslContext sslContext) {}

  private final EventLoop eventLoop;
  private final Target target;
  private final ConnectionProfile profile;
  private final boolean isSlow;
  private final int maxConnectionCount;
  private final AbandonedConnections abandoned;
  private final Deque<HttpConnection> idleConnections = new ArrayDeque<>();

  /** Bounded by the request rate times the response timeout. */
  private final Deque<Exchange> waitingExchanges = new ArrayDeque<>();

  private int connectionCount;
  private final Set<HttpConnection> awaitedHandshakes = new HashSet<>();

  ConnectionPool(
      EventLoop eventLoop,
      Target target,
      ConnectionProfile profile,
      boolean isSlow,
      int maxConnectionCount,
      AbandonedConnections abandoned) {
    this.abandoned = abandoned;
    this.eventLoop = eventLoop;
    this.target = target;
    this.profile = profile;
    this.isSlow = isSlow;
    this.maxConnectionCount = maxConnectionCount;
  }

  void startExchange(Exchange exchange) {
    if (!idleConnections.isEmpty()) {
      idleConnections.pop().sendRequest(exchange);
      return;
    }
    waitingExchanges.add(exchange);
    exchange.setTimeout(
        computeTimeoutMicros(0),
        failure -> {
          waitingExchanges.remove(exchange);
          exchange.finish(null, failure + " while waiting for a connection");
        });
    openMissingConnections();
  }

  void openConnections(int totalCount) {
    while (connectionCount < Math.min(totalCount, maxConnectionCount)) {
      openConnection();
    }
  }

  void handleConnected(HttpConnection connection) {
    awaitedHandshakes.remove(connection);
    handleIdle(connection);
    openMissingConnections();
  }

  void handleConnectFailure(HttpConnection connection, String reason) {
    if (awaitedHandshakes.remove(connection) && !waitingExchanges.isEmpty()) {
      waitingExchanges.remove().finish(null, reason);
    }
  }

  void handleIdle(HttpConnection connection) {
    if (waitingExchanges.isEmpty()) {
      idleConnections.push(connection);
    } else {
      connection.sendRequest(waitingExchanges.remove());
    }
  }

  void handleClosed(HttpConnection connection) {
    idleConnections.remove(connection);
    // A separate task bounds the recursion when connections fail at once.
    eventLoop.execute(
        () -> {
          connectionCount--;
          openMissingConnections();
        });
  }

  boolean canReuse(int requestCount) {
    return profile.requestsPerConnection() == 0 || requestCount < profile.requestsPerConnection();
  }

  /** Closes or abandons {@code channel} after its last response. */
  void retireChannel(Channel channel) {
    if (ThreadLocalRandom.current().nextDouble() < profile.computeAbandonedShare(isSlow)) {
      abandoned.addChannel(channel);
    } else {
      // A reset avoids TIME_WAIT, which would exhaust the ports of the one client address.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.close();
    }
  }

  String getAuthority() {
    return target.address().toString();
  }

  /** A slow link also gets the time to transfer the request and a response of the same size. */
  long computeTimeoutMicros(int requestBytes) {
    long timeoutMicros = TimeUnit.MICROSECONDS.convert(profile.responseTimeout());
    long byteMicros = TimeUnit.SECONDS.toMicros(2L * requestBytes + OVERHEAD_BYTES);
    return timeoutMicros + (isSlow ? byteMicros / profile.uplink().slowBytesPerSecond() : 0);
  }

  private void openMissingConnections() {
    int maxConnectingCount =
        profile.isPersistent() ? MAX_PERSISTENT_HANDSHAKES : maxConnectionCount;
    while (awaitedHandshakes.size() < Math.min(waitingExchanges.size(), maxConnectingCount)
        && connectionCount < maxConnectionCount
        && !eventLoop.isShuttingDown()) {
      openConnection();
    }
  }

  private void openConnection() {

    connectionCount++;
    Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    if (isSlow) {
      int bytesPerSecond = profile.uplink().slowBytesPerSecond();
      channel.pipeline().addLast(new SlowLinkHandler(channel, bytesPerSecond));
    }
    HttpConnection connection = new HttpConnection(this, channel);
    awaitHandshake(connection);
    Address address = target.address();
    SslHandler tls =
        target.sslContext().newHandler(channel.alloc(), address.host(), address.port());
    int timeoutMillis = (int) profile.responseTimeout().toMillis();
    tls.setHandshakeTimeoutMillis(timeoutMillis);
    channel.config().setConnectTimeoutMillis(timeoutMillis);
    channel
        .pipeline()
        .addLast(
            tls, new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), connection);
    eventLoop.register(channel).addListener(registration -> connect(channel, connection));
  }

  private void awaitHandshake(HttpConnection connection) {
    awaitedHandshakes.add(connection);
    if (profile.isPersistent()) {
      eventLoop.schedule(
          () -> {
            if (awaitedHandshakes.remove(connection)) {
              openMissingConnections();
            }
          },
          STALLED_HANDSHAKE_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  private void connect(Channel channel, HttpConnection connection) {
    channel
        .connect(target.socketAddress())
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.close("cannot connect: " + result.cause().getMessage());
              }
            });
  }
}
