package org.offpay.client;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.UnresolvedAddressException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.offpay.client.DatagramRouter.Route;
import org.offpay.protocol.sync.DatagramToken;

/**
 * The UDP sockets of one {@link DatagramExchange}. Each is connected to one gateway, so that the
 * system reports a closed port.
 */
final class DatagramSockets implements Closeable {
  private static final int HTTPS_PORT = 443;

  /** How long other names may take after the first. A lost DNS query would cost seconds. */
  private static final long LOOKUP_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private final List<URI> gateways;
  private final Selector selector = Selector.open();
  private final Map<Integer, DatagramChannel> channels = new HashMap<>();
  private final Map<Integer, Future<?>> lookups = new HashMap<>();
  private final byte[] buffer = new byte[DatagramToken.MAX_DATAGRAM_LENGTH];

  DatagramSockets(List<URI> gateways) throws IOException {
    this.gateways = gateways;
  }

  /** Resolves the names of the routes' gateways concurrently, into the system's cache. */
  void startLookups(List<Route> routes) {
    routes.forEach(route -> lookups.computeIfAbsent(route.gatewayIndex(), this::startLookup));
  }

  /** Redirects each route whose lookup has failed or is late to {@code resolvedIndex}. */
  List<Route> resolveRoutes(List<Route> routes, int resolvedIndex) throws IOException {
    long deadlineNanos = System.nanoTime() + LOOKUP_MARGIN_NANOS;
    List<Route> resolved = new ArrayList<>();
    for (Route route : routes) {
      try {
        lookups
            .computeIfAbsent(route.gatewayIndex(), this::startLookup)
            .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        resolved.add(route);
      } catch (ExecutionException | TimeoutException e) {
        resolved.add(new Route(resolvedIndex, route.packetIndexes()));
      } catch (InterruptedException e) {
        throw ClientThreads.reportInterruption();
      }
    }
    return resolved;
  }

  /** Returns whether the gateway's name resolves and the phone has a route to it. */
  boolean tryConnect(int gatewayIndex) {
    try {
      getChannel(gatewayIndex);
      return true;
    } catch (IOException | UnresolvedAddressException e) {
      return false;
    }
  }

  void sendDueDatagrams(DatagramExchange exchange, long nowNanos) {
    for (DatagramExchange.Transmission next = exchange.pollTransmission(nowNanos);
        next != null;
        next = exchange.pollTransmission(nowNanos)) {
      try {
        getChannel(next.gatewayIndex()).write(ByteBuffer.wrap(next.datagram()));
      } catch (IOException | UnresolvedAddressException e) {
        exchange.markUnreachable(next.gatewayIndex());
      }
    }
  }

  /** Waits for datagrams, {@link #wakeUp} or the timeout, and returns the new answers. */
  List<DatagramExchange.Answer> receiveAnswers(DatagramExchange exchange, long timeoutNanos)
      throws IOException {
    selector.select(TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + 1);
    if (Thread.currentThread().isInterrupted()) {
      throw ClientThreads.reportInterruption();
    }
    List<DatagramExchange.Answer> answers = new ArrayList<>();
    for (SelectionKey key : selector.selectedKeys()) {
      int gatewayIndex = (Integer) key.attachment();
      try {
        int length = ((DatagramChannel) key.channel()).read(ByteBuffer.wrap(buffer));
        DatagramExchange.Answer answer =
            exchange.acceptDatagram(Arrays.copyOf(buffer, length), gatewayIndex, System.nanoTime());
        if (answer != null) {
          answers.add(answer);
        }
      } catch (IOException e) {
        exchange.markUnreachable(gatewayIndex);
      }
    }
    selector.selectedKeys().clear();
    return answers;
  }

  /** Ends a wait in {@link #receiveAnswers}. Any thread may call it. */
  synchronized void wakeUp() {
    if (selector.isOpen()) {
      selector.wakeup();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    selector.close();
    for (DatagramChannel channel : channels.values()) {
      channel.close();
    }
  }

  private Future<?> startLookup(int gatewayIndex) {
    FutureTask<?> lookup =
        new FutureTask<>(() -> InetAddress.getByName(gateways.get(gatewayIndex).getHost()));
    ClientThreads.EXECUTOR.execute(lookup);
    return lookup;
  }

  private DatagramChannel getChannel(int gatewayIndex) throws IOException {
    DatagramChannel channel = channels.get(gatewayIndex);
    if (channel == null) {
      channel = DatagramChannel.open();
      channels.put(gatewayIndex, channel);
    }
    if (!channel.isConnected()) {
      URI gateway = gateways.get(gatewayIndex);
      channel
          .connect(
              new InetSocketAddress(
                  gateway.getHost(), gateway.getPort() < 0 ? HTTPS_PORT : gateway.getPort()))
          .configureBlocking(false)
          .register(selector, SelectionKey.OP_READ, gatewayIndex);
    }
    return channel;
  }
}
