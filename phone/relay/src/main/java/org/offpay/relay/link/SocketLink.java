package org.offpay.relay.link;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;

/** A link over a TCP connection. Each frame has a uint16 length prefix. */
public final class SocketLink implements Link, Closeable {
  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  /** Takes ownership of a connected {@code socket}. A read fails after {@code readTimeout}. */
  public SocketLink(Socket socket, Duration readTimeout) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(Math.toIntExact(readTimeout.toMillis()));
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  @Override
  public void sendFrame(byte[] frame) throws IOException {
    output.writeShort(frame.length);
    output.write(frame);
  }

  @Override
  public void flushFrames() throws IOException {
    output.flush();
  }

  @Override
  public byte[] receiveFrame() throws IOException {
    try {
      byte[] frame = new byte[input.readUnsignedShort()];
      input.readFully(frame);
      return frame;
    } catch (EOFException e) {
      throw new IOException(
          "peer " + socket.getRemoteSocketAddress() + " closed the connection", e);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
