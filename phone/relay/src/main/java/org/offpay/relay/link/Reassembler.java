package org.offpay.relay.link;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The inverse of {@link Fragmenter}. It buffers at most one message, which is under 64 KiB. */
public final class Reassembler {
  private final byte[] lengthPrefix = new byte[Short.BYTES];
  private byte @Nullable [] message;
  private int filledLength;

  /** Returns the messages that {@code frame} completes. */
  public List<byte[]> acceptFrame(byte[] frame) {
    List<byte[]> messages = new ArrayList<>();
    int frameOffset = 0;
    while (true) {
      byte[] target = message == null ? lengthPrefix : message;
      int count = Math.min(target.length - filledLength, frame.length - frameOffset);
      System.arraycopy(frame, frameOffset, target, filledLength, count);
      frameOffset += count;
      filledLength += count;
      if (filledLength < target.length) {
        return messages;
      }
      filledLength = 0;
      if (message == null) {
        message = new byte[ByteBuffer.wrap(lengthPrefix).getChar()];
      } else {
        messages.add(message);
        message = null;
      }
    }
  }
}
