package org.offpay.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.offpay.cluster.config.Address;

/** Forwards connections to a server, and can limit the requests of each to 5,000 bytes a second. */
final class SlowProxy implements AutoCloseable {
  private static final int SEGMENT_BYTES = 500;
  private static final long SEGMENT_MILLIS = 100;

  private final Address server;
  private final ServerSocket proxy;
  private volatile boolean isLimited;

  SlowProxy(Address server) throws IOException {
    this.server = server;
    proxy = new ServerSocket(0, 0, InetAddress.getByName(server.host()));
    startTask(this::forwardConnections);
  }

  Address getAddress() {
    return new Address(server.host(), proxy.getLocalPort());
  }

  void limitRequests() {
    isLimited = true;
  }

  @Override
  public void close() throws IOException {
    proxy.close();
  }

  private Void forwardConnections() throws IOException {
    while (true) {
      Socket client = proxy.accept();
      Socket target = new Socket(server.host(), server.port());
      startTask(() -> target.getInputStream().transferTo(client.getOutputStream()));
      startTask(() -> forwardRequests(client, target));
    }
  }

  private Void forwardRequests(Socket client, Socket target)
      throws IOException, InterruptedException {
    try (client;
        target) {
      byte[] segment = new byte[SEGMENT_BYTES];
      for (int length; (length = client.getInputStream().read(segment)) > 0; ) {
        Thread.sleep(isLimited ? SEGMENT_MILLIS : 0);
        target.getOutputStream().write(segment, 0, length);
      }
    }
    return null;
  }

  /** The task ends, possibly with an exception, when its socket is closed. */
  private static void startTask(Callable<?> task) {
    new Thread(new FutureTask<>(task), "slow-link").start();
  }
}
