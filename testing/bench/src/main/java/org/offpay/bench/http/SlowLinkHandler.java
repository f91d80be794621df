package org.offpay.bench.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import io.netty.channel.FixedRecvByteBufAllocator;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;

/**
 * Writes and reads a socket in small chunks at a fixed rate. Netty's traffic shaping delays whole
 * messages, so a server would never see a partial request.
 */
final class SlowLinkHandler extends ChannelDuplexHandler {
  private static final int CHUNKS_PER_SECOND = 5;
  private static final int MAX_CHUNK_BYTES = 16 << 10;

  private final CoalescingBufferQueue unwrittenBytes;
  private final int bytesPerSecond;
  private final int chunkBytes;
  private boolean isThrottling;
  private boolean isWriteScheduled;
  private long readEndNanos = System.nanoTime();

  SlowLinkHandler(Channel channel, int bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
    unwrittenBytes = new CoalescingBufferQueue(channel);
    chunkBytes = Math.max(1, Math.min(MAX_CHUNK_BYTES, bytesPerSecond / CHUNKS_PER_SECOND));
    channel
        .config()
        .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(chunkBytes).maxMessagesPerRead(1));
  }

  /** Starts throttling at the first TLS record after the handshake. */
  void startThrottling(Channel channel) {
    isThrottling = true;
    channel.config().setAutoRead(false);
    channel.read();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (isThrottling) {
      unwrittenBytes.add((ByteBuf) message, promise);
      scheduleWrite(context);
    } else {
      context.write(message, promise);
    }
  }

  @Override
  public void read(ChannelHandlerContext context) {
    if (System.nanoTime() - readEndNanos >= 0) {
      context.read();
    }
  }

  /** Holds the next read back for the transfer time of this chunk. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isThrottling) {
      long transferNanos = computeTransferNanos(((ByteBuf) message).readableBytes());
      readEndNanos = System.nanoTime() + transferNanos;
      context.executor().schedule(() -> read(context), transferNanos, TimeUnit.NANOSECONDS);
    }
    context.fireChannelRead(message);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    unwrittenBytes.releaseAndFailAll(new ClosedChannelException());
    context.fireChannelInactive();
  }

  private void scheduleWrite(ChannelHandlerContext context) {
    if (isWriteScheduled || unwrittenBytes.isEmpty()) {
      return;
    }
    isWriteScheduled = true;
    int byteCount = Math.min(chunkBytes, unwrittenBytes.readableBytes());
    Runnable task = () -> writeChunk(context, byteCount);
    context.executor().schedule(task, computeTransferNanos(byteCount), TimeUnit.NANOSECONDS);
  }

  private void writeChunk(ChannelHandlerContext context, int byteCount) {
    isWriteScheduled = false;
    ChannelPromise promise = context.newPromise();
    context.writeAndFlush(unwrittenBytes.remove(byteCount, promise), promise);
    scheduleWrite(context);
  }

  private long computeTransferNanos(int byteCount) {
    return TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
  }
}
