package org.offpay.gateway.sync;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.http.EventLoops;
import org.offpay.gateway.http.HttpListener;
import org.offpay.gateway.http.Listeners;
import org.offpay.gateway.http.Route;

/** The TCP and the UDP listener that a gateway has for phones, under one port number. */
public final class PublicPort implements AutoCloseable {
  /** A wake-up costs as much as a datagram, and a phone waits for a dispatch anyway. */
  private static final Duration DATAGRAM_POLL_INTERVAL = Duration.ofMillis(10);

  private final EventLoops datagramLoops = new EventLoops("datagram", 1, DATAGRAM_POLL_INTERVAL);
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
    try {
      datagrams =
          new DatagramListener(
              address.resolve(), datagramLoops.listLoops().get(0), service, budget, registry);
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
