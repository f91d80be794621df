package org.offpay.client;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channel;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import okhttp3.Dns;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.sync.DatagramToken;

/**
 * The UDP sockets of one {@link DatagramExchange}. Each is connected to one address of a gateway,
 * so that the system reports a closed port. The name's next address follows after that, or if a
 * datagram is repeated to an address that has been silent.
 */
final class DatagramSockets implements Closeable {
  private static final int HTTPS_PORT = 443;

  private final GatewaySelector gatewaySelector;
  private final Dns dns;
  private final List<URI> gateways;
  private final Selector selector = Selector.open();
  private final Map<Integer, Link> links = new HashMap<>();
  private final byte[] buffer = new byte[DatagramToken.MAX_DATAGRAM_LENGTH];

  DatagramSockets(GatewaySelector gatewaySelector) throws IOException {
    this(gatewaySelector, Dns.SYSTEM);
  }

  DatagramSockets(GatewaySelector gatewaySelector, Dns dns) throws IOException {
    this.dns = dns;
    this.gatewaySelector = gatewaySelector;
    gateways = gatewaySelector.getDirectory().getUrls();
  }

  /** Returns whether the gateway's name resolves and the phone has a route to it. */
  boolean tryConnect(int gatewayIndex) {
    try {
      getLink(gatewayIndex).connect();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  void sendDueDatagrams(DatagramExchange exchange, long nowNanos) {
    for (DatagramExchange.Transmission next = exchange.pollTransmission(nowNanos);
        next != null;
        next = exchange.pollTransmission(nowNanos)) {
      try {
        getLink(next.gatewayIndex()).sendDatagram(next.datagram());
      } catch (IOException e) {
        handleFailure(exchange, next.gatewayIndex());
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
      Link link = (Link) key.attachment();
      int gatewayIndex = link.gatewayIndex;
      try {
        int length = ((DatagramChannel) key.channel()).read(ByteBuffer.wrap(buffer));
        DatagramExchange.Answer answer =
            exchange.acceptDatagram(Arrays.copyOf(buffer, length), gatewayIndex, System.nanoTime());
        if (answer != null) {
          link.recordAnswer(key.channel());
          answers.add(answer);
        }
      } catch (IOException e) {
        handleFailure(exchange, gatewayIndex);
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
    for (Link link : links.values()) {
      for (DatagramChannel channel : link.channels) {
        if (channel != null) {
          channel.close();
        }
      }
    }
    selector.close();
  }

  private void handleFailure(DatagramExchange exchange, int gatewayIndex) {
    Link link = links.get(gatewayIndex);
    if (link != null && link.skipAddress()) {
      exchange.restartDatagrams(gatewayIndex);
    } else {
      exchange.markUnreachable(gatewayIndex, System.nanoTime());
    }
  }

  private Link getLink(int gatewayIndex) throws IOException {
    Link link = links.get(gatewayIndex);
    if (link == null) {
      link = new Link(gatewayIndex);
      links.put(gatewayIndex, link);
    }
    return link;
  }

  /** The sockets to the addresses of one gateway. */
  private final class Link {
    final int gatewayIndex;
    final InetAddress[] addresses;
    final @Nullable DatagramChannel[] channels;

    /** Those that the current address has got. A repetition is the same array. */
    final Set<byte[]> sentDatagrams = Collections.newSetFromMap(new IdentityHashMap<>());

    int addressIndex;
    int failureCount;
    boolean hasAnswer;

    Link(int gatewayIndex) throws IOException {
      this.gatewayIndex = gatewayIndex;
      addresses = dns.lookup(gateways.get(gatewayIndex).getHost()).toArray(new InetAddress[0]);
      channels = new DatagramChannel[addresses.length];
      addressIndex = gatewaySelector.getAddressIndex(gatewayIndex) % addresses.length;
    }

    void sendDatagram(byte[] datagram) throws IOException {
      if (!hasAnswer && sentDatagrams.contains(datagram)) {
        selectAddress(addressIndex + 1);
      }
      sentDatagrams.add(datagram);
      connect().write(ByteBuffer.wrap(datagram));
    }

    /** Skips the addresses to which the phone has no route, such as IPv6 ones. */
    DatagramChannel connect() throws IOException {
      while (true) {
        try {
          return connectAddress();
        } catch (IOException e) {
          if (!skipAddress()) {
            throw e;
          }
        }
      }
    }

    /** Returns false once there have been as many failures as addresses. */
    boolean skipAddress() {
      selectAddress(addressIndex + 1);
      return ++failureCount < addresses.length;
    }

    void recordAnswer(Channel source) {
      hasAnswer = true;
      selectAddress(Arrays.asList(channels).indexOf(source));
    }

    private void selectAddress(int index) {
      addressIndex = index % addresses.length;
      gatewaySelector.setAddressIndex(gatewayIndex, addressIndex);
      sentDatagrams.clear();
    }

    private DatagramChannel connectAddress() throws IOException {
      DatagramChannel channel = channels[addressIndex];
      if (channel == null) {
        channel = DatagramChannel.open();
        channels[addressIndex] = channel;
      }
      if (!channel.isConnected()) {
        int port = gateways.get(gatewayIndex).getPort();
        try {
          channel.connect(
              new InetSocketAddress(addresses[addressIndex], port < 0 ? HTTPS_PORT : port));
        } catch (UnsupportedAddressTypeException e) {
          throw new IOException("this host cannot send to " + addresses[addressIndex], e);
        }
        channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
      }
      return channel;
    }
  }
}
