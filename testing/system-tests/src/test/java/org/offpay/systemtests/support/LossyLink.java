package org.offpay.systemtests.support;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A proxy on loopback for a gateway's public port. It passes TCP, and loses, repeats, delays and
 * truncates datagrams in both directions. Each datagram leaves from a new source port.
 */
public final class LossyLink implements Closeable {
  private static final int BUFFER_LENGTH = 65_536;
  private static final int MAX_DELAY_MILLIS = 100;
  private static final int ANSWER_TIMEOUT_MILLIS = 5_000;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Random random = new Random(1);
  private final InetSocketAddress gateway;
  private final List<byte[]> requests = new CopyOnWriteArrayList<>();
  private final AtomicInteger answerCount = new AtomicInteger();
  private final AtomicInteger longerAnswerCount = new AtomicInteger();
  private WeakLink tcp;
  private DatagramSocket socket;
  private volatile double faultProbability;

  public LossyLink(URI target) throws IOException {
    gateway = new InetSocketAddress(InetAddress.getLoopbackAddress(), target.getPort());
    while (socket == null) {
      tcp = new WeakLink(target, Integer.MAX_VALUE);
      try {
        socket = new DatagramSocket(tcp.getUri().getPort(), InetAddress.getLoopbackAddress());
      } catch (BindException portInUse) {
        tcp.close();
      }
    }
    threads.execute(this::receiveRequests);
  }

  public URI getUri() {
    return tcp.getUri();
  }

  /** Sets the probability of each kind of fault. With 1, no datagram passes. */
  public void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Returns the datagrams that phones have sent. */
  public List<byte[]> listRequests() {
    return List.copyOf(requests);
  }

  public int getConnectionCount() {
    return tcp.getConnectionCount();
  }

  public int getAnswerCount() {
    return answerCount.get();
  }

  /** Returns how many answers were longer than their datagrams. */
  public int getLongerAnswerCount() {
    return longerAnswerCount.get();
  }

  @Override
  public void close() throws IOException {
    socket.close();
    tcp.close();
    threads.shutdownNow();
  }

  private void receiveRequests() {
    try {
      while (true) {
        DatagramPacket packet = receivePacket(socket);
        byte[] datagram = Arrays.copyOf(packet.getData(), packet.getLength());
        requests.add(datagram);
        transmit(datagram, sent -> exchangeDatagram(sent, packet.getSocketAddress()));
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }

  private void exchangeDatagram(byte[] datagram, SocketAddress phone) throws IOException {
    try (DatagramSocket source = new DatagramSocket()) {
      source.setSoTimeout(ANSWER_TIMEOUT_MILLIS);
      source.connect(gateway);
      source.send(new DatagramPacket(datagram, datagram.length));
      DatagramPacket answer = receivePacket(source);
      answerCount.incrementAndGet();
      longerAnswerCount.addAndGet(answer.getLength() > datagram.length ? 1 : 0);
      transmit(
          Arrays.copyOf(answer.getData(), answer.getLength()),
          sent -> socket.send(new DatagramPacket(sent, sent.length, phone)));
    }
  }

  private interface Receiver {
    void receive(byte[] datagram) throws IOException;
  }

  private void transmit(byte[] datagram, Receiver receiver) {
    for (int copyCount = drawFault() ? 0 : drawFault() ? 2 : 1; copyCount > 0; copyCount--) {
      byte[] sent =
          drawFault() ? Arrays.copyOf(datagram, random.nextInt(datagram.length)) : datagram;
      long delayMillis = drawFault() ? random.nextInt(MAX_DELAY_MILLIS) : 0;
      threads.execute(
          () -> {
            try {
              Thread.sleep(delayMillis);
              receiver.receive(sent);
            } catch (IOException | InterruptedException lost) {
              // A truncated datagram gets no answer.
            }
          });
    }
  }

  private boolean drawFault() {
    return random.nextDouble() < faultProbability;
  }

  private static DatagramPacket receivePacket(DatagramSocket source) throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[BUFFER_LENGTH], BUFFER_LENGTH);
    source.receive(packet);
    return packet;
  }
}
