package org.offpay.simulator.partition;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.offpay.cluster.config.Address;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.simulator.concurrent.TaskPool;
import org.offpay.simulator.result.RunDescription;

/** A partition's connections to its neighbors. Of two partitions, the higher one connects. */
public final class NeighborConnections implements Closeable {
  private static final String PROTOCOL_NAME = "offpay-simulator";
  private static final int VERSION = 1;
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(5);
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 30_000;
  private static final Duration CONNECT_RETRY_INTERVAL = Duration.ofMillis(500);

  /** A message costs up to a millisecond of CPU on a small virtual machine. */
  private static final long FLUSH_DELAY_MILLIS = 2;

  private final CrowdPartition partition;
  private final String runText;
  private final long deadlineNanos = System.nanoTime() + STARTUP_TIMEOUT.toNanos();
  private final Map<Integer, PeerConnection> connections = new ConcurrentHashMap<>();
  private final TaskPool connectors;
  private long barrierChannel;

  /**
   * Blocks until all {@code neighbors} are connected and have shown that they are in {@code run}.
   */
  public NeighborConnections(CrowdPartition partition, Set<Integer> neighbors, RunDescription run)
      throws IOException {
    this.partition = partition;
    this.runText = "version " + VERSION + ", " + run;
    this.connectors = new TaskPool("peer", neighbors.size() + 1);
    if (neighbors.isEmpty()) {
      return;
    }
    try (ServerSocket listener = openListener(neighbors.size())) {
      List<Integer> lowerPeers =
          neighbors.stream().filter(peer -> peer < partition.index()).toList();
      connectors.runForEach(
          lowerPeers.size() + 1,
          index -> {
            if (index < lowerPeers.size()) {
              connectPeer(lowerPeers.get(index));
            } else {
              acceptPeers(listener, neighbors);
            }
          });
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public PeerConnection getConnection(int partitionIndex) {
    return requireNonNull(connections.get(partitionIndex));
  }

  /**
   * Blocks until every partition has called this, and returns the sum of their values. Partial sums
   * go up a binary tree, and the total comes back down.
   */
  public long sumAtBarrier(long value) {
    long channel = --barrierChannel;
    List<PeerConnection> children =
        partition.listChildren().stream().map(this::getConnection).toList();
    long subtreeSum =
        value + children.stream().mapToLong(child -> receiveSum(child, channel)).sum();
    Optional<PeerConnection> parent = partition.findParent().map(this::getConnection);
    parent.ifPresent(connection -> sendSum(connection, channel, subtreeSum));
    long total = parent.map(connection -> receiveSum(connection, channel)).orElse(subtreeSum);
    children.forEach(child -> sendSum(child, channel, total));
    return total;
  }

  @Override
  public void close() throws IOException {
    for (PeerConnection connection : connections.values()) {
      connection.close();
    }
    connectors.close();
  }

  private static void sendSum(PeerConnection connection, long channel, long sum) {
    connection.sendMessage(channel, new ByteWriter().writeInt64(sum).toBytes());
  }

  private static long receiveSum(PeerConnection connection, long channel) {
    return ByteReader.parseMessage(
        "barrier message", connection.receiveMessage(channel).join(), ByteReader::readInt64);
  }

  /**
   * With several hosts it binds all interfaces, because a host's own name may resolve to loopback.
   */
  private ServerSocket openListener(int backlog) throws IOException {
    Address own = partition.addresses().get(partition.index());
    boolean isOneHost = partition.addresses().stream().map(Address::host).distinct().count() == 1;
    try {
      return new ServerSocket(
          own.port(), backlog, isOneHost ? InetAddress.getByName(own.host()) : null);
    } catch (IOException e) {
      throw new IOException("cannot listen on " + own + ": " + e.getMessage(), e);
    }
  }

  private void connectPeer(int peerIndex) throws IOException {
    Socket socket = connectSocket(peerIndex);
    socket.setSoTimeout(computeRemainingMillis());
    int answeredIndex = exchangeHandshake(socket);
    if (answeredIndex != peerIndex) {
      throw new IOException(
          partition.describePeer(peerIndex) + " answered as partition " + answeredIndex);
    }
    addConnection(peerIndex, socket);
  }

  private Socket connectSocket(int peerIndex) throws IOException {
    while (true) {
      Socket socket = new Socket();
      try {
        socket.connect(partition.addresses().get(peerIndex).resolve(), HANDSHAKE_TIMEOUT_MILLIS);
        return socket;
      } catch (IOException e) {
        socket.close();
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "cannot connect to "
                  + partition.describePeer(peerIndex)
                  + " within "
                  + STARTUP_TIMEOUT.toMinutes()
                  + " min",
              e);
        }
        LockSupport.parkNanos(CONNECT_RETRY_INTERVAL.toNanos());
      }
    }
  }

  private void acceptPeers(ServerSocket listener, Set<Integer> neighbors) throws IOException {
    Set<Integer> awaited = new TreeSet<>(neighbors).tailSet(partition.index());
    while (!awaited.isEmpty()) {
      listener.setSoTimeout(computeRemainingMillis());
      Socket socket;
      try {
        socket = listener.accept();
      } catch (SocketTimeoutException e) {
        throw new IOException(
            "partitions "
                + awaited
                + " did not connect within "
                + STARTUP_TIMEOUT.toMinutes()
                + " min",
            e);
      }
      try {
        socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
        int peerIndex = exchangeHandshake(socket);
        if (!awaited.remove(peerIndex)) {
          throw new IllegalArgumentException(
              "a second process connected as partition " + peerIndex);
        }
        addConnection(peerIndex, socket);
      } catch (IOException notAPartition) {
        socket.close();
      }
    }
  }

  private int exchangeHandshake(Socket socket) throws IOException {
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    output.writeUTF(PROTOCOL_NAME);
    output.writeUTF(runText);
    output.writeInt(partition.index());
    output.flush();
    DataInputStream input = new DataInputStream(socket.getInputStream());
    if (!input.readUTF().equals(PROTOCOL_NAME)) {
      throw new IOException(socket.getRemoteSocketAddress() + " is not a simulator partition");
    }
    String peerRunText = input.readUTF();
    int peerIndex = input.readInt();
    if (!peerRunText.equals(runText)) {
      throw new IllegalArgumentException(
          "partition "
              + peerIndex
              + " has different options: "
              + peerRunText
              + "; expected "
              + runText);
    }
    return peerIndex;
  }

  private void addConnection(int peerIndex, Socket socket) throws IOException {
    Executor flushExecutor =
        CompletableFuture.delayedExecutor(FLUSH_DELAY_MILLIS, TimeUnit.MILLISECONDS, connectors);
    connections.put(
        peerIndex, new PeerConnection(partition.describePeer(peerIndex), socket, flushExecutor));
  }

  private int computeRemainingMillis() {
    return (int) Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()));
  }
}
