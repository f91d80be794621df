package org.offpay.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;

/**
 * Discards a load balancer's PROXY header, of version 1 or 2, before the TLS handshake. A gateway
 * bases nothing on a client's address, so the header needs no trust and no setting.
 */
final class ProxyHeaderFilter extends ChannelInboundHandlerAdapter {
  private static final byte VERSION_1_START = 'P';
  private static final byte VERSION_2_START = '\r';

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HAProxyMessage header) {
      header.release();
      context.pipeline().remove(this);
      return;
    }
    ByteBuf bytes = (ByteBuf) message;
    if (!bytes.isReadable()) {
      bytes.release();
      return;
    }
    byte firstByte = bytes.getByte(bytes.readerIndex());
    if (firstByte == VERSION_1_START || firstByte == VERSION_2_START) {
      context.pipeline().addFirst(new HAProxyMessageDecoder()).fireChannelRead(bytes);
    } else {
      context.pipeline().remove(this);
      context.fireChannelRead(bytes);
    }
  }
}
