package org.offpay.relay.link;

import java.io.IOException;

/**
 * A connection to one peer that delivers frames in order until it ends, which it may do at any
 * time. It needs no confidentiality or authentication. The two sides never send at the same time.
 */
public interface Link {
  /** Sends, or buffers until {@link #flushFrames}, a frame of at most the MTU less 3 bytes. */
  void sendFrame(byte[] frame) throws IOException;

  /** Called after the last frame of a turn. */
  default void flushFrames() throws IOException {}

  /** Blocks for the next frame, and throws if the contact has ended or the peer is silent. */
  byte[] receiveFrame() throws IOException;
}
