package org.offpay.relay.link;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.encoding.ByteWriter;

/** Packs messages, each with a uint16 length prefix, into frames that fill the link's MTU. */
public final class Fragmenter {
  public static final int MIN_MTU = 23;
  public static final int MAX_MTU = 512;

  /** The part of the MTU that the Bluetooth LE attribute protocol uses. */
  public static final int FRAME_OVERHEAD = 3;

  private final byte[] frame;
  private byte[] message = {};
  private int messageOffset;

  /** A larger {@code mtu}, such as Android's 517, is used only up to what every peer accepts. */
  public Fragmenter(int mtu) {
    this(mtu, FRAME_OVERHEAD);
  }

  /** Leaves {@code reservedLength} bytes of the MTU to the headers of lower layers. */
  public Fragmenter(int mtu, int reservedLength) {
    Protocol.requireRange("mtu", mtu, MIN_MTU, Integer.MAX_VALUE);
    frame = new byte[Math.min(mtu, MAX_MTU) - reservedLength];
  }

  /**
   * Returns the next frame, or null if there is nothing to send. It takes a message from {@code
   * source}, which returns null when it has none, only once the frame has space for its first byte.
   */
  public byte @Nullable [] pollFrame(MessageSource source) {
    int frameLength = 0;
    while (frameLength < frame.length && (hasPendingBytes() || loadMessage(source))) {
      int count = Math.min(frame.length - frameLength, message.length - messageOffset);
      System.arraycopy(message, messageOffset, frame, frameLength, count);
      messageOffset += count;
      frameLength += count;
    }
    return frameLength == 0 ? null : Arrays.copyOf(frame, frameLength);
  }

  public boolean hasPendingBytes() {
    return messageOffset < message.length;
  }

  private boolean loadMessage(MessageSource source) {
    byte[] next = source.pollMessage();
    if (next == null) {
      return false;
    }
    message = new ByteWriter(Short.BYTES + next.length).writeSizedBytes(next).toBytes();
    messageOffset = 0;
    return true;
  }

  /** The messages to send. */
  public interface MessageSource {
    byte @Nullable [] pollMessage();
  }
}
