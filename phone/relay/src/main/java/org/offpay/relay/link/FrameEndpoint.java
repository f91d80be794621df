package org.offpay.relay.link;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One side of a half-duplex exchange, without I/O, so that radio callbacks can drive it. */
public interface FrameEndpoint {
  /** Returns the next frame to send, or null if it is the peer's turn or the exchange is over. */
  byte @Nullable [] pollFrame();

  /** Handles a frame, and throws if the peer violates the protocol. */
  void acceptFrame(byte[] frame) throws IOException;

  boolean isFinished();

  /** Sends and receives over a blocking {@code link} until the exchange is over. */
  default void exchangeFrames(Link link) throws IOException {
    while (!isFinished()) {
      byte[] frame = pollFrame();
      if (frame == null) {
        acceptFrame(link.receiveFrame());
        continue;
      }
      for (; frame != null; frame = pollFrame()) {
        link.sendFrame(frame);
      }
      link.flushFrames();
    }
  }
}
