package org.offpay.gateway.warmup;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.offpay.cluster.config.Address;

/**
 * A client that connects, sends its requests one after another and disconnects, as a phone does.
 */
final class ScriptedConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final long TIMEOUT_SECONDS = 30;

  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final Iterator<FullHttpRequest> requests;

  private ScriptedConnection(List<FullHttpRequest> requests) {
    this.requests = requests.iterator();
  }

  /** The result fails unless every response has status 200. */
  static CompletableFuture<Void> sendRequests(
      EventLoop eventLoop, Address address, SslContext tls, List<FullHttpRequest> requests) {
    ScriptedConnection connection = new ScriptedConnection(requests);
    Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    channel.pipeline().addLast(tls.newHandler(channel.alloc()), new HttpClientCodec(), connection);
    channel
        .closeFuture()
        .addListener(
            closure -> connection.completion.completeExceptionally(new ClosedChannelException()));
    eventLoop
        .register(channel)
        .addListener(
            registration ->
                channel
                    .connect(address.resolve())
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
    Future<?> timeout =
        eventLoop.schedule(() -> channel.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    return connection.completion.whenComplete(
        (result, error) -> {
          timeout.cancel(false);
          channel.close();
        });
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    sendNextRequest(context);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message)
      throws IOException {
    if (message instanceof HttpResponse head && !head.status().equals(HttpResponseStatus.OK)) {
      throw new IOException("a warm-up request got status " + head.status());
    }
    if (message instanceof LastHttpContent) {
      sendNextRequest(context);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    completion.completeExceptionally(error);
  }

  private void sendNextRequest(ChannelHandlerContext context) {
    if (requests.hasNext()) {
      context.writeAndFlush(requests.next());
    } else {
      completion.complete(null);
    }
  }
}
