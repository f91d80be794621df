package org.offpay.radio;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * Bluetooth LE in virtual time: 16 kB/s for each peripheral, and a connection interval of 50 ms. As
 * on BlueZ, a notification reaches every central of its peripheral.
 */
final class SimulatedAir implements RadioScheduler {
  static final int INTERVAL_MILLIS = 50;

  /** Connecting, then six requests for the MTU, the discovery and the subscription. */
  static final int SETUP_MILLIS = INTERVAL_MILLIS + 6 * 2 * INTERVAL_MILLIS;

  /** A turn loses one interval to the wallet's work, and another to the next connection event. */
  private static final int TURN_MILLIS = 2 * INTERVAL_MILLIS;

  private static final double BYTES_PER_MILLI = 16;
  private static final int ATT_AND_L2CAP_HEADER_LENGTH = 7;
  private static final int MAX_CONNECTION_COUNT = 7;

  final List<Adapter> adapters = new ArrayList<>();
  final List<Connection> connections = new ArrayList<>();
  int mtu = 185;
  FrameFilter filter = (connection, isFromCentral, frame) -> List.of(frame);

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::timeMillis).thenComparing(Task::number));
  private long nowMillis;
  private long taskCount;

  private record Task(long timeMillis, long number, Runnable action) {}

  /** Returns the frames that arrive in place of {@code frame}. */
  interface FrameFilter {
    List<byte[]> filterFrame(Connection connection, boolean isFromCentral, byte[] frame);
  }

  @Override
  public long getElapsedMillis() {
    return nowMillis;
  }

  @Override
  public void scheduleTask(long delayMillis, Runnable task) {
    tasks.add(new Task(nowMillis + delayMillis, taskCount++, task));
  }

  void advanceTime(long durationMillis) {
    boolean[] hasElapsed = {false};
    scheduleTask(durationMillis, () -> hasElapsed[0] = true);
    runUntil(() -> hasElapsed[0], durationMillis);
  }

  void runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      Task task = tasks.remove();
      if (task.timeMillis() > deadlineMillis) {
        throw new AssertionError("condition is still false after " + timeoutMillis + " ms");
      }
      nowMillis = task.timeMillis();
      task.action().run();
    }
  }

  final class Adapter implements RadioAdapter {
    final List<Long> scanStartTimesMillis = new ArrayList<>();
    final List<String> usedAddresses = new ArrayList<>();
    Advertisement advertisement;
    String address = "initial-" + adapters.size();
    int signalDbm = -60;
    long scanMillis;
    private Listener listener;
    private List<UUID> scanFilter = List.of();
    private double busyUntilMillis;
    private final List<Connection> centrals = new ArrayList<>();

    Adapter() {
      adapters.add(this);
    }

    @Override
    public void start(Listener newListener) {
      listener = newListener;
    }

    @Override
    public void setAdvertisement(Advertisement newAdvertisement) {
      advertisement = newAdvertisement;
      address = "address-" + taskCount++;
      if (advertisement != null) {
        usedAddresses.add(address);
        scheduleAdvertisement(address);
      }
    }

    @Override
    public void setScanFilter(List<UUID> services) {
      if (!scanFilter.isEmpty()) {
        scanMillis += nowMillis - scanStartTimesMillis.get(scanStartTimesMillis.size() - 1);
      }
      if (!services.isEmpty()) {
        scanStartTimesMillis.add(nowMillis);
      }
      scanFilter = services;
    }

    @Override
    public Link connectToPeer(String peerAddress) {
      Adapter peer =
          adapters.stream()
              .filter(other -> other.address.equals(peerAddress) && other.advertisement != null)
              .filter(other -> other.centrals.size() < MAX_CONNECTION_COUNT)
              .findFirst()
              .orElse(null);
      Connection connection = new Connection(this, peer, peerAddress);
      scheduleTask(
          SETUP_MILLIS,
          () -> {
            if (peer == null) {
              connection.cut();
            } else if (!connection.isClosed) {
              listener.onWritable(connection.centralEnd);
            }
          });
      return connection.centralEnd;
    }

    private void scheduleAdvertisement(String advertisedAddress) {
      scheduleTask(
          advertisement.intervalMillis(),
          () -> {
            if (address.equals(advertisedAddress)) {
              for (Adapter other : adapters) {
                if (other != this && other.scanFilter.contains(advertisement.service())) {
                  other.listener.onAdvertisement(address, advertisement.service(), signalDbm);
                }
              }
              scheduleAdvertisement(advertisedAddress);
            }
          });
    }
  }

  final class Connection {
    final Adapter central;
    final Adapter peripheral;
    final long openedAtMillis = nowMillis;
    long closedAtMillis;
    int turnCount;
    private final End centralEnd;
    private final End peripheralEnd;
    private End lastSender;
    private boolean isClosed;

    private Connection(Adapter central, Adapter peripheral, String peripheralAddress) {
      this.central = central;
      this.peripheral = peripheral;
      centralEnd = new End(peripheralAddress);
      peripheralEnd = new End(central.address);
      connections.add(this);
      if (peripheral != null) {
        peripheral.centrals.add(this);
      }
    }

    long getDurationMillis() {
      return (isClosed ? closedAtMillis : nowMillis) - openedAtMillis;
    }

    void cut() {
      if (!isClosed) {
        isClosed = true;
        closedAtMillis = nowMillis;
        scheduleTask(1, this::reportClosure);
      }
    }

    private void reportClosure() {
      central.listener.onClosed(centralEnd);
      if (peripheral != null) {
        peripheral.centrals.remove(this);
        peripheral.listener.onClosed(peripheralEnd);
      }
    }

    private void deliverFrame(End sender, byte[] sentFrame) {
      if (isClosed) {
        return;
      }
      for (byte[] frame : filter.filterFrame(this, sender == centralEnd, sentFrame)) {
        if (sender == centralEnd) {
          peripheral.listener.onFrame(peripheralEnd, frame);
        } else {
          peripheral.centrals.stream()
              .filter(other -> other.lastSender != null)
              .forEach(other -> other.central.listener.onFrame(other.centralEnd, frame));
        }
      }
      sender.isSending = false;
      (sender == centralEnd ? central : peripheral).listener.onWritable(sender);
    }

    private final class End implements RadioAdapter.Link {
      private final String peerAddress;
      private boolean isSending;

      End(String peerAddress) {
        this.peerAddress = peerAddress;
      }

      @Override
      public String getPeerAddress() {
        return peerAddress;
      }

      @Override
      public int getMtu() {
        return mtu;
      }

      @Override
      public void sendFrame(byte[] frame) {
        assertThat(frame.length).isBetween(1, Math.min(mtu - 5, 511));
        assertThat(isSending).as("a frame is in flight").isFalse();
        isSending = true;
        boolean startsTurn = lastSender != this;
        turnCount += startsTurn ? 1 : 0;
        lastSender = this;
        peripheral.busyUntilMillis =
            Math.max(peripheral.busyUntilMillis, (double) nowMillis)
                + (frame.length + ATT_AND_L2CAP_HEADER_LENGTH) / BYTES_PER_MILLI;
        scheduleTask(
            (long) peripheral.busyUntilMillis - nowMillis + (startsTurn ? TURN_MILLIS : 0),
            () -> deliverFrame(this, frame));
      }

      @Override
      public void close() {
        cut();
      }
    }
  }
}
