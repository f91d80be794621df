package org.offpay.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.Map;
import java.util.TreeMap;
import javax.net.SocketFactory;

/** One blocking connection to a loopback port, for requests that no HTTP library would send. */
final class RawClient implements Closeable {
  private static final int TIMEOUT_MILLIS = 60_000;

  record RawResponse(int status, Map<String, String> headers, String body) {}

  private final Socket socket;

  RawClient(int port, SocketFactory factory) throws IOException {
    this(factory.createSocket(InetAddress.getLoopbackAddress(), port));
  }

  RawClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
  }

  RawClient writeText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return this;
  }

  RawClient writeGet(String target) throws IOException {
    return writeText("GET " + target + " HTTP/1.1\r\nHost: a\r\n\r\n");
  }

  RawClient writePost(String target, long declaredLength, byte[] body) throws IOException {
    writeText(
        "POST "
            + target
            + " HTTP/1.1\r\nHost: a\r\nContent-Length: "
            + declaredLength
            + "\r\n\r\n");
    socket.getOutputStream().write(body);
    return this;
  }

  /** On a TLS socket, this sends {@code close_notify}. */
  void closeOutput() throws IOException {
    socket.shutdownOutput();
  }

  RawResponse readResponse() throws IOException {
    RawResponse head = readHead();
    int length = Integer.parseInt(head.headers().getOrDefault("Content-Length", "0"));
    return new RawResponse(
        head.status(),
        head.headers(),
        new String(socket.getInputStream().readNBytes(length), US_ASCII));
  }

  /** Stops the kernel from growing the buffer until it holds a whole large response. */
  RawClient limitReceiveBuffer() throws IOException {
    socket.setReceiveBufferSize(128 << 10);
    return this;
  }

  /** Returns how many of {@code byteCount} bytes arrived before the end of the input. */
  int skipBytes(int byteCount) throws IOException {
    return socket.getInputStream().readNBytes(byteCount).length;
  }

  RawResponse readHead() throws IOException {
    String statusLine = readLine();
    assertThat(statusLine).startsWith("HTTP/1.1 ");
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0], parts[1]);
    }
    return new RawResponse(Integer.parseInt(statusLine.substring(9, 12)), headers, "");
  }

  /** Blocks until the server sends a byte or closes the connection. */
  boolean isClosedByServer() throws IOException {
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketException reset) {
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    InputStream input = socket.getInputStream();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the connection closed after '" + line + "'");
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }
}
