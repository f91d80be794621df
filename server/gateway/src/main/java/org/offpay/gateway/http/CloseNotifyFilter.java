package org.offpay.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;

/**
 * Handles a client's {@code close_notify}, between the socket and the TLS handler.
 *
 * <p>In TLS 1.3 the alert closes only the client's direction, but BoringSSL's engine closes both.
 * While a response is due, the alert is therefore withheld and reported as the end of the input.
 * Otherwise the client has left, and the engine's answer is discarded: its write would cost a
 * system call and an exception.
 */
final class CloseNotifyFilter extends ChannelDuplexHandler {
  private static final int RECORD_HEADER_LENGTH = 5;
  private static final int ENCRYPTED_RECORD_PREFIX = 0x17_0303;

  /** Of an encrypted alert in TLS 1.3: without padding, and with the JDK's 16 bytes. */
  private static final int[] ALERT_LENGTHS = {19, 35};

  private final SslHandler tls;
  private final SerialRequestDecoder decoder;
  private boolean isAlertWithheld;

  CloseNotifyFilter(SslHandler tls, SerialRequestDecoder decoder) {
    this.tls = tls;
    this.decoder = decoder;
  }

  /**
   * A fragment of a pipelined request can have an alert's length. The connection then closes before
   * that request, which a pipelining client must expect anyway.
   */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    int precedingLength = isAlertWithheld ? -1 : findFinalAlert(input);
    if (precedingLength >= 0) {
      if (precedingLength > 0) {
        context.fireChannelRead(input.readRetainedSlice(precedingLength));
      }
      isAlertWithheld = decoder.isPaused();
    }
    if (isAlertWithheld) {
      input.release();
      decoder.endInput(context.channel());
    } else {
      context.fireChannelRead(input);
    }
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

  /** Returns the offset of the alert that ends {@code input}, or -1. */
  private static int findFinalAlert(ByteBuf input) {
    for (int length : ALERT_LENGTHS) {
      int index = input.writerIndex() - length - RECORD_HEADER_LENGTH;
      if (index >= input.readerIndex()
          && input.getMedium(index) == ENCRYPTED_RECORD_PREFIX
          && input.getShort(index + 3) == length) {
        return index - input.readerIndex();
      }
    }
    return -1;
  }
}
