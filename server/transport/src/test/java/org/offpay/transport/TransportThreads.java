package org.offpay.transport;

import java.util.List;
import java.util.concurrent.Executor;

/** Gives tests in other packages the I/O threads of a transport. */
public final class TransportThreads {
  private TransportThreads() {}

  /** Returns both event loops of a transport whose {@code threadCount} is 1. */
  public static List<Executor> listEventLoops(Transport transport) {
    return List.of(transport.selectEventLoop(), transport.serverEventLoops.next());
  }
}
