package org.offpay.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;

/**
 * Discards the TLS handler's answer to a client's {@code close_notify}. The client has left, so the
 * write would cost a system call and then an exception with a stack trace.
 */
final class CloseNotifyFilter extends ChannelOutboundHandlerAdapter {
  private final SslHandler tls;

  CloseNotifyFilter(SslHandler tls) {
    this.tls = tls;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (tls.engine().isInboundDone() && tls.handshakeFuture().isSuccess()) {
      ReferenceCountUtil.release(message);
      promise.trySuccess();
    } else {
      context.write(message, promise);
    }
  }
}
