package org.offpay.radio;

import java.util.UUID;
import java.util.function.Supplier;

/** A peer that uses the real framing, but whose messages a test supplies. */
final class ScriptedPeer implements RadioAdapter.Listener {
  final SimulatedAir.Adapter adapter;
  final RadioPort port;
  private final SimulatedAir air;

  ScriptedPeer(RadioFixture fixture, Supplier<RadioChannel.Handler> incomingHandlerFactory) {
    air = fixture.air;
    adapter = fixture.createAdapter(this);
    port = new RadioPort(adapter, air, fixture.random, incomingHandlerFactory);
  }

  /** Returns a peer that never answers. */
  static ScriptedPeer createSilentPeer(RadioFixture fixture) {
    return new ScriptedPeer(fixture, () -> (channel, message) -> channel.setTimeout(3_600_000));
  }

  @Override
  public void onAdvertisement(String address, UUID service, int signalDbm) {}

  @Override
  public void onWritable(RadioAdapter.Link link) {
    if (port.findChannel(link) != null) {
      port.findChannel(link).markWritable();
    }
  }

  @Override
  public void onFrame(RadioAdapter.Link link, byte[] frame) {
    air.scheduleTask(0, () -> port.acceptFrame(link, frame));
  }

  @Override
  public void onClosed(RadioAdapter.Link link) {
    if (port.findChannel(link) != null) {
      port.findChannel(link).close();
    }
  }
}
