package org.offpay.relay.link;

import java.io.EOFException;
import java.io.IOException;

/** A link to an endpoint in this process, which runs on the caller's thread. */
public record MemoryLink(FrameEndpoint peer) implements Link {
  @Override
  public void sendFrame(byte[] frame) throws IOException {
    peer.acceptFrame(frame);
  }

  @Override
  public byte[] receiveFrame() throws IOException {
    byte[] frame = peer.pollFrame();
    if (frame == null) {
      throw new EOFException("the peer has no frame to send");
    }
    return frame;
  }
}
