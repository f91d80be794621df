package org.offpay.bench.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.offpay.client.ApiCall;
import org.offpay.protocol.upload.RefusalScope;

/** One HTTP/1.1 connection, which carries one exchange at a time. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
  private final ConnectionPool pool;
  private final Channel channel;
  private @Nullable Exchange exchange;
  private int requestCount;
  private boolean isConnected;
  private boolean isClosed;

  HttpConnection(ConnectionPool pool, Channel channel) {
    this.pool = pool;
    this.channel = channel;
  }

  void sendRequest(Exchange next) {
    requestCount++;
    sendFollowUp(next);
  }

  /**
   * Sends a further request of the phone that has just been answered. It does not count as a reuse.
   */
  void sendFollowUp(Exchange next) {
    exchange = next;
    ApiCall<?> call = next.createCall();
    next.setTimeout(pool.computeTimeoutMicros(call.body().length), this::close);
    channel.writeAndFlush(createRequest(call)).addListener(write -> handleWrite(next, write));
  }

  /** Closes the connection and fails its exchange, if any. */
  void close(String reason) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    channel.close();
    if (exchange != null) {
      exchange.finish(null, reason);
      exchange = null;
    }
    if (!isConnected) {
      pool.handleConnectFailure(this, reason);
    }
    pool.handleClosed(this);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent handshake) || isClosed) {
      return;
    }
    if (!handshake.isSuccess()) {
      close("TLS handshake failed: " + handshake.cause());
      return;
    }
    SlowLinkHandler slowLink = channel.pipeline().get(SlowLinkHandler.class);
    if (slowLink != null) {
      slowLink.startThrottling(channel);
    }
    isConnected = true;
    pool.handleConnected(this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    Exchange answered = exchange;
    if (answered == null || response.decoderResult().isFailure()) {
      close("malformed or unsolicited response");
      return;
    }
    exchange = null;
    answered.reusableConnection = HttpUtil.isKeepAlive(response) ? this : null;
    answered.finishWithResponse(
        response.status().code(),
        ByteBufUtil.getBytes(response.content()),
        response.headers().getInt(HttpHeaderNames.RETRY_AFTER, 0),
        RefusalScope.findByHeader(response.headers().get(RefusalScope.HEADER)));
    if (exchange != null || isClosed) {
      return;
    }
    if (HttpUtil.isKeepAlive(response) && pool.canReuse(requestCount)) {
      pool.handleIdle(this);
    } else {
      isClosed = true;
      pool.retireChannel(channel);
      pool.handleClosed(this);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("connection closed by the gateway");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause.toString());
  }

  private void handleWrite(Exchange written, Future<?> write) {
    if (!write.isSuccess()) {
      close("write failed: " + write.cause());
      return;
    }
    written.markSent();
    if (written.isHangup) {
      close("hang-up");
    }
  }

  private FullHttpRequest createRequest(ApiCall<?> call) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(call.method()),
            call.target(),
            Unpooled.wrappedBuffer(call.body()));
    call.headers().forEach(request.headers()::set);
    request.headers().set(HttpHeaderNames.HOST, pool.getAuthority());
    HttpUtil.setContentLength(request, call.body().length);
    return request;
  }
}
