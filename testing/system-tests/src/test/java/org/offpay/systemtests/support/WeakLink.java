package org.offpay.systemtests.support;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A TCP proxy on loopback that cuts each connection after a number of bytes in either direction.
 */
public final class WeakLink implements Closeable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final URI target;
  private final int maxByteCount;

  public WeakLink(URI target, int maxByteCount) throws IOException {
    this.target = target;
    this.maxByteCount = maxByteCount;
    threads.execute(this::serveConnection);
  }

  public URI getUri() {
    return URI.create("https://" + target.getHost() + ":" + listener.getLocalPort());
  }

  public int getConnectionCount() {
    return connectionCount.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdown();
  }

  private void serveConnection() {
    try {
      Socket client = listener.accept();
      connectionCount.incrementAndGet();
      threads.execute(this::serveConnection);
      Socket server = new Socket(InetAddress.getLoopbackAddress(), target.getPort());
      threads.execute(() -> copyBytes(server, client));
      copyBytes(client, server);
    } catch (IOException ignored) {
      // The listener is closed.
    }
  }

  private void copyBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[4096];
    try (source;
        destination) {
      int remainingCount = maxByteCount;
      int count;
      while ((count = source.getInputStream().read(buffer)) > 0 && count <= remainingCount) {
        destination.getOutputStream().write(buffer, 0, count);
        remainingCount -= count;
      }
    } catch (IOException ignored) {
      // The other direction has cut the connection.
    }
  }
}
