package org.offpay.gateway.sync;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.offpay.cluster.config.Address;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.http.HttpListener;
import org.offpay.gateway.http.Listeners;
import org.offpay.gateway.http.Route;

/** The TCP and the UDP listener that a gateway has for phones, under one port number. */
public final class PublicPort implements AutoCloseable {
  /** One loop serves about 150,000 uploads a second. The kernel divides the phones among them. */
  private static final int DATAGRAM_LOOP_COUNT =
      Math.min(4, Runtime.getRuntime().availableProcessors() / 4);

  private final HttpListener https;
  private final List<DatagramListener> datagrams = new ArrayList<>();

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
    InetSocketAddress resolved = address.resolve();
    try {
      do {
        datagrams.add(new DatagramListener(resolved, service, budget, registry));
      } while (DatagramListener.canSharePort(resolved) && datagrams.size() < DATAGRAM_LOOP_COUNT);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  public HttpListener getHttpsListener() {
    return https;
  }

  /** Differs from the HTTPS port only if the address has port 0. */
  public int getDatagramPort() {
    return datagrams.get(0).getPort();
  }

  /** Returns the number of requests on both listeners since the start. */
  public long getRequestCount() {
    return https.getRequestCount() + datagrams.get(0).getRequestCount();
  }

  /** A phone whose datagram is still in progress repeats it to another gateway. */
  @Override
  public void close() {
    datagrams.forEach(DatagramListener::close);
    https.close();
  }
}
