package org.offpay.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;

/**
 * One end of a TLS connection: authentication, framing and flush coalescing. Confined to its event
 * loop.
 *
 * <p>A frame is {@code version:u8 type:u8 service:u8 call_id:i64 payload_length:i32 payload}.
 */
abstract class Connection extends ByteToMessageDecoder {
  static final int REQUEST = 1;
  static final int RESPONSE = 2;
  static final int ERROR = 3;
  static final int PING = 4;
  static final int PONG = 5;

  /** The last frame of a refused connection. Its payload is the cause, as text. */
  private static final int REFUSAL = 6;

  /** Asks a node to connect to the node {@code call_id}, and to copy all later bytes both ways. */
  static final int RELAY = 7;

  /** The {@code service} of a ping on a connection through a relay. */
  static final int RELAYED_PING = 1;

  /**
   * The {@code service} of a gateway's ping whose pong repeats its {@code call_id}. Its payload, if
   * any, is the previous round trip in milliseconds. Release 0.6.0 ignores both.
   */
  static final int TIMED_PING = 2;

  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 15;

  /** Pipeline events that the transport fires. */
  enum Event {
    CREDENTIALS_CHANGED
  }

  private final TlsCredentials credentials;
  private @Nullable ChannelHandlerContext context;
  private boolean isFlushScheduled;
  private boolean isAuthenticated;
  private boolean isMoving;
  private boolean hasDecodedBytes;
  private boolean isClosed;

  Connection(TlsCredentials credentials) {
    this.credentials = credentials;
  }

  /** Called once, before any frame. Throwing refuses the peer. */
  abstract void onAuthenticated(Identity peer) throws SSLException;

  /** Handles a frame whose {@code payload} is valid only during the call. */
  abstract void onFrame(int type, int serviceNumber, long callId, ByteBuf payload);

  /** Called when bytes have arrived that do not yet complete a frame. */
  abstract void onPartialFrame();

  /** Called once; no other callback follows. */
  abstract void onClosed(String cause);

  final boolean isReady() {
    return isAuthenticated && !isClosed;
  }

  /** Writes a frame and releases {@code payload}. All tasks already queued share its flush. */
  final void writeFrame(int type, int serviceNumber, long callId, ByteBuf payload) {
    ChannelHandlerContext ctx = requireNonNull(context);
    ctx.write(
        encodeHeader(ctx, type, serviceNumber, callId, payload.readableBytes()), ctx.voidPromise());
    ctx.write(payload, ctx.voidPromise());
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      ctx.executor()
          .execute(
              () -> {
                isFlushScheduled = false;
                ctx.flush();
              });
    }
  }

  static ByteBuf encodeHeader(
      ChannelHandlerContext ctx, int type, int serviceNumber, long callId, int payloadBytes) {
    ByteBuf header = ctx.alloc().directBuffer(HEADER_BYTES);
    header.writeByte(VERSION).writeByte(type).writeByte(serviceNumber);
    return header.writeLong(callId).writeInt(payloadBytes);
  }

  /**
   * Moves the connection to {@code target}. Call it from {@link #onAuthenticated}: frames are
   * buffered until the move is complete, so no task of a call remains on the previous event loop.
   */
  final void moveToEventLoop(EventLoop target) {
    Channel channel = requireNonNull(context).channel();
    isMoving = true;
    channel
        .deregister()
        .addListener(
            deregistration ->
                target.register(channel).addListener(registration -> resumeDecoding(channel)));
  }

  private void resumeDecoding(Channel channel) {
    // Netty closes a channel whose registration has failed.
    if (channel.isOpen()) {
      isMoving = false;
      channel.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete().flush();
    }
  }

  final void close(String cause) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (context != null) {
      context.flush().close();
    }
    onClosed(cause);
  }

  /** Tells the peer why the connection ends, and closes it. */
  final void refuse(String cause) {
    writeFrame(REFUSAL, 0, 0, Unpooled.copiedBuffer(cause, UTF_8));
    close(cause);
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext ctx) {
    context = ctx;
    if (isClosed) {
      ctx.close();
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext ctx, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess()) {
      close("TLS handshake failed: " + handshake.cause());
    } else if (event instanceof SslHandshakeCompletionEvent
        || (event == Event.CREDENTIALS_CHANGED && isAuthenticated)) {
      authenticatePeer(ctx);
    }
  }

  private void authenticatePeer(ChannelHandlerContext ctx) {
    if (isClosed) {
      return;
    }
    try {
      // The last one, because a relayed connection has an outer session with its relay.
      SslHandler tls =
          ctx.pipeline().toMap().values().stream()
              .filter(SslHandler.class::isInstance)
              .map(SslHandler.class::cast)
              .reduce((outer, inner) -> inner)
              .orElseThrow();
      Identity peer = credentials.authenticatePeer(tls.engine().getSession());
      if (!isAuthenticated) {
        onAuthenticated(peer);
        isAuthenticated = true;
      }
    } catch (SSLException e) {
      refuse(String.valueOf(e.getMessage()));
    }
  }

  @Override
  protected final void decode(ChannelHandlerContext ctx, ByteBuf input, List<Object> output) {
    if (!isReady()) {
      input.skipBytes(input.readableBytes());
      close("data arrived before authentication");
      return;
    }
    hasDecodedBytes = true;
    if (isMoving) {
      return;
    }
    int version = input.getUnsignedByte(input.readerIndex());
    if (version != VERSION) {
      refuse("transport version " + version + " is not supported; expected " + VERSION);
      return;
    }
    if (input.readableBytes() < HEADER_BYTES) {
      return;
    }
    int payloadBytes = input.getInt(input.readerIndex() + HEADER_BYTES - Integer.BYTES);
    if (payloadBytes < 0 || payloadBytes > Transport.MAX_PAYLOAD_BYTES) {
      refuse("payload length " + payloadBytes + " is outside 0.." + Transport.MAX_PAYLOAD_BYTES);
    } else if (input.readableBytes() < HEADER_BYTES + payloadBytes) {
      onPartialFrame();
    } else {
      readFrame(input);
    }
  }

  /** On a slow link, one TLS record can take longer than the timeout for a silent peer. */
  @Override
  public final void channelReadComplete(ChannelHandlerContext ctx) throws Exception {
    if (!hasDecodedBytes && isReady() && !isMoving) {
      onPartialFrame();
    }
    hasDecodedBytes = false;
    super.channelReadComplete(ctx);
  }

  private void readFrame(ByteBuf input) {
    int type = input.skipBytes(1).readUnsignedByte();
    int serviceNumber = input.readUnsignedByte();
    long callId = input.readLong();
    ByteBuf payload = input.readSlice(input.readInt());
    if (type == REFUSAL) {
      close("refused by the peer: " + payload.toString(UTF_8));
    } else {
      onFrame(type, serviceNumber, callId, payload);
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext ctx, Throwable cause) {
    close(SocketErrors.describeError(cause));
  }

  @Override
  public final void channelInactive(ChannelHandlerContext ctx) throws Exception {
    super.channelInactive(ctx);
    close("connection closed by the peer");
  }
}
