package org.offpay.gateway.sync;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.http.EventLoops;
import org.offpay.gateway.http.HttpListener;
import org.offpay.gateway.http.Listeners;
import org.offpay.gateway.http.Route;

/** The TCP and the UDP listener that a gateway has for phones, under one port number. */
public final class PublicPort implements AutoCloseable {
  /** The interval under load, unless {@link PollTimer} finds a better one. */
  private static final Duration DATAGRAM_POLL_INTERVAL = Duration.ofMillis(10);

  private final EventLoops datagramLoops;
  private final HttpListener https;
  private final DatagramListener datagrams;

  /** Serves the sync message on both listeners, and {@code otherRoutes} over HTTPS. */
  public PublicPort(
      Listeners listeners,
      Address address,
      SyncService service,
      List<Route> otherRoutes,
      ByteBudget budget,
      MeterRegistry registry)
      throws IOException {
    List<Route> routes = new ArrayList<>(otherRoutes);
    routes.add(SyncRequestHandler.createRoute(service));
    // First, because UDP sockets that share a port would not notice a second gateway on it.
    https = listeners.startPublicListener(address, routes, registry);
    PollTimer timer = new PollTimer(service::getBatchDelayNanos, System.nanoTime());
    datagramLoops =
        new EventLoops(
            "datagram",
            1,
            DATAGRAM_POLL_INTERVAL,
            nanos -> LockSupport.parkNanos(timer.startSleep(nanos, System.nanoTime())));
    try {
      datagrams =
          new DatagramListener(
              address.resolve(),
              datagramLoops.listLoops().get(0),
              timer,
              service,
              budget,
              registry);
    } catch (IOException e) {
      https.close();
      datagramLoops.close();
      throw e;
    }
  }

  public HttpListener getHttpsListener() {
    return https;
  }

  /** Differs from the HTTPS port only if the address has port 0. */
  public int getDatagramPort() {
    return datagrams.getPort();
  }

  /** Returns the number of requests on both listeners since the start. */
  public long getRequestCount() {
    return https.getRequestCount() + datagrams.getRequestCount();
  }

  /** A phone whose datagram is still in progress repeats it to another gateway. */
  @Override
  public void close() {
    datagrams.close();
    datagramLoops.close();
    https.close();
  }
}
