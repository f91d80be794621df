package org.offpay.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;

/**
 * Copies one direction of a relayed connection, and reads only as fast as the destination accepts.
 * Both channels share one event loop.
 */
final class RelayForwarder extends ChannelInboundHandlerAdapter {
  private final Future<Channel> destination;

  /** Bytes wait, in order, until {@code destination} is connected. */
  RelayForwarder(Future<Channel> destination) {
    this.destination = destination;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext ctx) {
    ctx.channel().config().setAutoRead(false);
    destination.addListener(
        connection -> {
          if (connection.isSuccess()) {
            ctx.channel().config().setAutoRead(true);
          } else {
            ctx.close();
          }
        });
  }

  @Override
  public void channelRead(ChannelHandlerContext ctx, Object bytes) {
    destination.addListener(
        connection -> {
          if (connection.isSuccess()) {
            destination.getNow().writeAndFlush(bytes, destination.getNow().voidPromise());
          } else {
            ReferenceCountUtil.release(bytes);
          }
        });
  }

  /** The destination is the source of the opposite direction. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext ctx) {
    if (destination.isSuccess()) {
      destination.getNow().config().setAutoRead(ctx.channel().isWritable());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext ctx) {
    destination.addListener(
        connection -> {
          if (connection.isSuccess()) {
            destination.getNow().close();
          }
        });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext ctx, Throwable cause) {
    ctx.close();
  }
}
