package org.offpay.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;

/**
 * Handles a client's {@code close_notify}, between the socket and the TLS handler.
 *
 * <p>In TLS 1.3 the alert closes only the client's direction, but BoringSSL's engine closes both.
 * An encrypted alert looks like data, so while the decoder is paused, every record is withheld.
 * Otherwise the client has left, and the engine's answer is discarded: its write would cost a
 * system call and an exception.
 */
final class CloseNotifyFilter extends ChannelDuplexHandler {
  private static final int RECORD_HEADER_LENGTH = 5;
  private static final int RECORD_LENGTH_OFFSET = 3;

  /** An alert with the most padding. Reading continues behind it, to detect a disconnect. */
  private static final int MAX_RECORD_LENGTH = RECORD_HEADER_LENGTH + (16 << 10) + 256;

  private final SslHandler tls;
  private final SerialRequestDecoder decoder;
  private ByteBuf withheld = Unpooled.EMPTY_BUFFER;
  private int remainingRecordBytes;

  CloseNotifyFilter(SslHandler tls, SerialRequestDecoder decoder) {
    this.tls = tls;
    this.decoder = decoder;
  }

  boolean hasWithheldBytes() {
    return withheld.isReadable();
  }

  /** Passes one record at a time to the TLS handler, until the decoder pauses. */
  void forwardRecords(ChannelHandlerContext context) {
    while (!decoder.isPaused()
        && withheld.isReadable(remainingRecordBytes == 0 ? RECORD_HEADER_LENGTH : 1)) {
      if (remainingRecordBytes == 0) {
        remainingRecordBytes =
            RECORD_HEADER_LENGTH
                + withheld.getUnsignedShort(withheld.readerIndex() + RECORD_LENGTH_OFFSET);
      }
      int length = Math.min(remainingRecordBytes, withheld.readableBytes());
      remainingRecordBytes -= length;
      context.fireChannelRead(withheld.readRetainedSlice(length));
    }
    if (withheld.readerIndex() > 0) {
      ByteBuf rest = withheld.readBytes(withheld.readableBytes());
      withheld.release();
      withheld = rest;
    }

    if (withheld.readableBytes() > MAX_RECORD_LENGTH) {
      context.channel().config().setAutoRead(false);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    withheld =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), withheld, (ByteBuf) message);
    forwardRecords(context);
  }

  /** The TLS handler requests more input whenever a read has produced no message. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (decoder.isPaused() && withheld.readableBytes() > MAX_RECORD_LENGTH) {
      return;
    }
    context.read();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    withheld.release();
    withheld = Unpooled.EMPTY_BUFFER;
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
