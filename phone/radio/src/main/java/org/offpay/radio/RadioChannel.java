package org.offpay.radio;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.relay.link.Fragmenter;
import org.offpay.relay.link.Reassembler;

/**
 * Messages over one link. Each frame starts with the channel's id, because BlueZ sends a
 * notification to all subscribed centrals, and with a sequence number, because a stack may drop a
 * frame when its buffers are full.
 */
final class RadioChannel {
  static final int HEADER_LENGTH = 3;

  /** The header of the longest ATT packet that carries a frame, a multiple value notification. */
  private static final int ATT_HEADER_LENGTH = 5;

  private static final int MAX_SEQUENCE = 255;

  private final RadioAdapter.Link link;
  private final char id;
  private final long openedAtMillis;
  private final RadioTimer timeout;
  private final Runnable closeCallback;
  private final Reassembler reassembler = new Reassembler();
  private final Queue<byte[]> outgoingMessages = new ArrayDeque<>();
  private Handler handler;
  private @Nullable Fragmenter fragmenter;
  private int sendSequence;
  private int receiveSequence;
  private boolean isWritable;
  private boolean isClosed;

  /** One side of an exchange. */
  interface Handler {
    /** Throws {@link IOException} or {@link MalformedMessageException} to close the channel. */
    void acceptMessage(RadioChannel channel, byte[] message) throws IOException;

    /** Supplies messages after the queued ones, each only when the link can take it. */
    default byte @Nullable [] pollMessage() {
      return null;
    }

    /** Called once, whichever side closed the channel. */
    default void onClosed(RadioChannel channel) {}
  }

  RadioChannel(
      RadioAdapter.Link link,
      char id,
      RadioScheduler scheduler,
      Handler handler,
      Runnable closeCallback) {
    this.link = link;
    this.id = id;
    this.handler = handler;
    this.closeCallback = closeCallback;
    openedAtMillis = scheduler.getElapsedMillis();
    timeout = new RadioTimer(scheduler);
  }

  static boolean isFirstFrame(byte[] frame) {
    return frame.length > HEADER_LENGTH && frame[Character.BYTES] == 0;
  }

  static char readChannelId(byte[] frame) {
    return ByteBuffer.wrap(frame).getChar();
  }

  String getPeerAddress() {
    return link.getPeerAddress();
  }

  long getOpenedAtMillis() {
    return openedAtMillis;
  }

  void setHandler(Handler newHandler) {
    handler = newHandler;
  }

  /** Closes the channel after {@code delayMillis}, unless this is called again. */
  void setTimeout(long delayMillis) {
    timeout.start(delayMillis, this::close);
  }

  /** Queues a message. Those of one turn share frames, because only {@link #flush} sends. */
  void queueMessage(byte[] message) {
    outgoingMessages.add(message);
  }

  boolean isWritable() {
    return isWritable;
  }

  void markWritable() {
    isWritable = true;
    flush();
  }

  void flush() {
    if (!isWritable || isClosed) {
      return;
    }
    if (fragmenter == null) {
      fragmenter = new Fragmenter(link.getMtu(), ATT_HEADER_LENGTH + HEADER_LENGTH);
    }
    byte[] payload =
        fragmenter.pollFrame(
            () -> outgoingMessages.isEmpty() ? handler.pollMessage() : outgoingMessages.remove());
    if (payload != null) {
      ByteBuffer frame = ByteBuffer.allocate(HEADER_LENGTH + payload.length);
      frame.putChar(id).put((byte) sendSequence).put(payload);
      sendSequence = getNextSequence(sendSequence);
      isWritable = false;
      link.sendFrame(frame.array());
    }
  }

  void acceptFrame(byte[] frame) {
    if (frame.length <= HEADER_LENGTH || readChannelId(frame) != id) {
      return;
    }
    if (Byte.toUnsignedInt(frame[Character.BYTES]) != receiveSequence) {
      close();
      return;
    }
    receiveSequence = getNextSequence(receiveSequence);
    try {
      for (byte[] message :
          reassembler.acceptFrame(Arrays.copyOfRange(frame, HEADER_LENGTH, frame.length))) {
        if (!isClosed) {
          handler.acceptMessage(this, message);
        }
      }
      flush();
    } catch (IOException | MalformedMessageException protocolViolation) {
      close();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  void close() {
    if (!isClosed) {
      link.close();
      abandon();
    }
  }

  /** Ends the channel and leaves its link connected. */
  void abandon() {
    isClosed = true;
    timeout.cancel();
    closeCallback.run();
    handler.onClosed(this);
  }

  /** Only a channel's first frame has the number 0. */
  private static int getNextSequence(int sequence) {
    return sequence % MAX_SEQUENCE + 1;
  }
}
