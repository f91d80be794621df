package org.offpay.radio;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A platform's Bluetooth LE stack, in both GATT roles and without pairing. No method may block or
 * throw: a link that fails is reported as closed. Retries and timeouts belong to {@link Radio}.
 */
public interface RadioAdapter {
  /** The GATT service of every peripheral, whichever UUID it advertises. */
  UUID GATT_SERVICE = UUID.fromString("0ff9a400-6d1c-4c57-9b0e-3d5a1f7c2e10");

  /** The characteristic that carries frames: writes without response, and notifications. */
  UUID FRAME_CHARACTERISTIC = UUID.fromString("0ff9a401-6d1c-4c57-9b0e-3d5a1f7c2e10");

  /** Starts the GATT server. It is called once, before any other method. */
  void start(Listener listener);

  /** Replaces the advertisement, under a new private address if possible. Null stops it. */
  void setAdvertisement(@Nullable Advertisement advertisement);

  /** Scans without pause for advertisements of any of {@code services}. An empty list stops. */
  void setScanFilter(List<UUID> services);

  /** Begins to connect as the central: request the largest MTU, discover, and subscribe. */
  Link connectToPeer(String address);

  /** A connectable advertisement of one service UUID, with no name or other data. */
  record Advertisement(UUID service, int intervalMillis) {}

  /** One connection in one role. It delivers frames in order, and may end at any time. */
  interface Link {
    String getPeerAddress();

    /** Returns the ATT MTU, at least 23. It is read only after the link's first event. */
    int getMtu();

    /** Sends {@code frame}. The next call waits for {@link Listener#onWritable}. */
    void sendFrame(byte[] frame);

    /** Disconnects, or stops connecting. It may discard unsent frames, and may be repeated. */
    void close();
  }

  /** Takes events from any thread. Those of one link must be reported in order. */
  interface Listener {
    /** Reports a peer at least once in each scan. */
    void onAdvertisement(String address, UUID service, int signalDbm);

    /** Reports that {@code link} has connected as the central, or can take another frame. */
    void onWritable(Link link);

    /** Reports a frame. A peripheral's link is announced by its first frame. */
    void onFrame(Link link, byte[] frame);

    void onClosed(Link link);
  }
}
