package org.offpay.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;

/**
 * Closes a connection whose client is still sending (RFC 9112, section 9.6). A plain close would
 * cause a reset, which can discard the response before the client has read it. The connection is
 * idle meanwhile, so the idle timeout and the connection limit apply.
 */
final class LingeringClose extends ChannelInboundHandlerAdapter {
  private LingeringClose() {}

  static void start(DuplexChannel channel) {
    channel.pipeline().addFirst(new LingeringClose());
    // A separate task, because the decoder may still pause the reads.
    channel.eventLoop().execute(() -> channel.config().setAutoRead(true));
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(alertWrite -> channel.shutdownOutput());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ReferenceCountUtil.release(message);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      context.close();
    }
  }
}
