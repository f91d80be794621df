package org.offpay.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;

/**
 * Sits between a client's TLS session with a relay and its session with the target node inside
 * that. The target authenticates the client's own certificate, so a relay can neither read nor
 * change a call, and gains no rights.
 */
final class RelayHandshake extends ChannelInboundHandlerAdapter {
  private final int targetNodeId;

  RelayHandshake(int targetNodeId) {
    this.targetNodeId = targetNodeId;
  }

  @Override
  public void channelActive(ChannelHandlerContext ctx) {
    ctx.writeAndFlush(Connection.encodeHeader(ctx, Connection.RELAY, 0, targetNodeId, 0));
    ctx.fireChannelActive();
  }

  /** The connection must not mistake the handshake with the relay for that with the target. */
  @Override
  public void userEventTriggered(ChannelHandlerContext ctx, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess())) {
      ctx.fireUserEventTriggered(event);
    }
  }
}
