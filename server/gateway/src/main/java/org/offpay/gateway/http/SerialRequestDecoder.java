package org.offpay.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.List;

/**
 * Decodes one request, and the next only after {@link #resumeDecoding}. Meanwhile the socket is
 * read only to detect a disconnect: a client that pipelines requests is blocked by TCP.
 */
final class SerialRequestDecoder extends HttpRequestDecoder {
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  static final int MAX_REQUEST_LINE_BYTES = 8 << 10;

  /** A field takes about 100 bytes of objects, however short it is. */
  private static final int MAX_FIELD_COUNT = 100;

  /** Counts the header and trailer fields of one request as the decoder adds them. */
  private static final class FieldCounter {
    private int fieldCount;

    private void countField() {
      if (++fieldCount > MAX_FIELD_COUNT) {
        throw new TooLongHttpHeaderException(
            "a request is limited to " + MAX_FIELD_COUNT + " header and trailer fields");
      }
    }

    DefaultHttpHeadersFactory addTo(DefaultHttpHeadersFactory factory) {
      return factory.withNameValidator(
          name -> {
            countField();
            factory.getNameValidator().validateName(name);
          });
    }
  }

  private final FieldCounter fieldCounter;
  private boolean isPaused;
  private volatile boolean isInputEnded;

  SerialRequestDecoder() {
    this(MAX_REQUEST_LINE_BYTES);
  }

  SerialRequestDecoder(int maxRequestLineBytes) {
    this(maxRequestLineBytes, new FieldCounter());
  }

  private SerialRequestDecoder(int maxRequestLineBytes, FieldCounter fieldCounter) {
    super(
        new HttpDecoderConfig()
            .setMaxChunkSize(MAX_CHUNK_BYTES)
            .setMaxInitialLineLength(maxRequestLineBytes)
            .setHeadersFactory(fieldCounter.addTo(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(fieldCounter.addTo(DefaultHttpHeadersFactory.trailersFactory())));
    this.fieldCounter = fieldCounter;
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    fieldCounter.fieldCount = 0;
    return super.createMessage(initialLine);
  }

  /** Returns whether a request waits for the byte budget or for the end of its exchange. */
  boolean isPaused() {
    return isPaused;
  }

  boolean isInputEnded() {
    return isInputEnded;
  }

  /** Decodes nothing more of the current body until {@link #resumeDecoding}. */
  void pauseDecoding() {
    isPaused = true;
  }

  boolean hasBufferedBytes(Channel channel) {
    CloseNotifyFilter filter = channel.pipeline().get(CloseNotifyFilter.class);
    return actualReadableBytes() > 0 || (filter != null && filter.hasWithheldBytes());
  }

  void resumeDecoding(Channel channel) {
    if (!hasBufferedBytes(channel)) {
      isPaused = false;
      channel.config().setAutoRead(true);
      closeIfInputExhausted(channel);
    } else {
      // A separate task, because the decoder is not reentrant and other connections have a turn.
      channel.eventLoop().execute(() -> decodeBufferedBytes(channel));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    if (isPaused) {
      context.channel().config().setAutoRead(false);

      return;
    }
    super.decode(context, input, output);
    isPaused = !output.isEmpty() && output.get(output.size() - 1) instanceof LastHttpContent;
  }

  /** At the end of the input, the superclass would discard pipelined requests. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputEnded = true;
      context.fireUserEventTriggered(event);
      closeIfInputExhausted(context.channel());
    } else {
      super.userEventTriggered(context, event);
    }
  }

  /** The superclass requests more input whenever a read has produced no message. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (context.channel().config().isAutoRead()) {
      super.channelReadComplete(context);
    }
  }

  private void decodeBufferedBytes(Channel channel) {
    ChannelHandlerContext context = channel.pipeline().context(this);
    if (context == null) {
      return;
    }
    isPaused = false;
    channel.config().setAutoRead(true);
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
      CloseNotifyFilter filter = channel.pipeline().get(CloseNotifyFilter.class);
      if (filter != null) {
        ChannelHandlerContext filterContext = channel.pipeline().context(filter);
        filter.forwardRecords(filterContext);
        filterContext.fireChannelReadComplete();
      }
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
    closeIfInputExhausted(channel);
  }

  /** Closes the channel once the complete requests of a half-closed client have been answered. */
  private void closeIfInputExhausted(Channel channel) {
    if (isInputEnded && !isPaused) {
      channel.close();
    }
  }
}
