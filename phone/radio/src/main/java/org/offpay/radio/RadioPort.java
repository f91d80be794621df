package org.offpay.radio;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Protocol;
import org.offpay.radio.RadioAdapter.Advertisement;
import org.offpay.radio.RadioAdapter.Link;

/** The adapter's channels, advertisement and scan, kept within the limits of real stacks. */
final class RadioPort {
  static final int SALE_PURPOSE = 1;
  static final int RELAY_PURPOSE = 2;

  /** For connecting, and for each answer that needs no person. */
  static final long STEP_TIMEOUT_MILLIS = 10_000;

  /** Phones commonly support 7 connections, of which one stays free for the next buyer. */
  static final int MAX_INCOMING_COUNT = 6;

  /** Long enough for a whole sale, so that a crowd of buyers cannot evict each other forever. */
  private static final long MIN_EVICTION_AGE_MILLIS = 3_000;

  /** Android silently ignores any further scan in this window. */
  private static final int MAX_SCAN_START_COUNT = 5;

  private static final long SCAN_START_WINDOW_MILLIS = 30_000;
  private static final long MIN_ROTATION_MILLIS = 10 * 60_000;
  private static final int ROTATION_JITTER_MILLIS = 5 * 60_000;

  private final RadioAdapter adapter;
  private final RadioScheduler scheduler;
  private final Random random;
  private final Supplier<RadioChannel.Handler> incomingHandlerFactory;
  private final Map<Link, RadioChannel> outgoingChannels = new LinkedHashMap<>();
  private final Map<Link, RadioChannel> incomingChannels = new LinkedHashMap<>();
  private final Queue<Long> scanStartTimesMillis = new ArrayDeque<>();
  private final RadioTimer scanTimer;
  private final RadioTimer rotationTimer;
  private List<UUID> scanFilter = List.of();
  private @Nullable Advertisement advertisement;

  RadioPort(
      RadioAdapter adapter,
      RadioScheduler scheduler,
      Random random,
      Supplier<RadioChannel.Handler> incomingHandlerFactory) {
    this.adapter = adapter;
    this.scheduler = scheduler;
    this.random = random;
    this.incomingHandlerFactory = incomingHandlerFactory;
    scanTimer = new RadioTimer(scheduler);
    rotationTimer = new RadioTimer(scheduler);
  }

  /** Connects, and queues the opening message, which names the channel's {@code purpose}. */
  RadioChannel openChannel(String address, int purpose, RadioChannel.Handler handler) {
    RadioChannel channel =
        addChannel(
            outgoingChannels, adapter.connectToPeer(address), (char) random.nextInt(), handler);
    channel.queueMessage(Protocol.startMessage(2).writeUint8(purpose).toBytes());
    return channel;
  }

  @Nullable RadioChannel findChannel(Link link) {
    return outgoingChannels.getOrDefault(link, incomingChannels.get(link));
  }

  void acceptFrame(Link link, byte[] frame) {
    if (RadioChannel.isFirstFrame(frame) && !outgoingChannels.containsKey(link)) {
      acceptChannel(link, RadioChannel.readChannelId(frame));
    }
    RadioChannel channel = findChannel(link);
    if (channel == null) {
      link.close();
    } else {
      channel.acceptFrame(frame);
    }
  }

  void setAdvertisement(@Nullable Advertisement newAdvertisement) {
    if (!Objects.equals(advertisement, newAdvertisement)) {
      advertisement = newAdvertisement;
      restartAdvertisement();
    }
  }

  void setScanFilter(List<UUID> services) {
    if (!scanFilter.equals(services)) {
      scanFilter = services;
      applyScanFilter();
    }
  }

  void closeChannels() {
    new ArrayList<>(outgoingChannels.values()).forEach(RadioChannel::close);
    new ArrayList<>(incomingChannels.values()).forEach(RadioChannel::close);
  }

  private void acceptChannel(Link link, char id) {
    // The central's stack may have kept the connection of its previous channel.
    RadioChannel previous = incomingChannels.get(link);
    if (previous != null) {
      previous.abandon();
    }
    if (incomingChannels.size() == MAX_INCOMING_COUNT) {
      RadioChannel oldest = incomingChannels.values().iterator().next();
      if (scheduler.getElapsedMillis() - oldest.getOpenedAtMillis() < MIN_EVICTION_AGE_MILLIS) {
        return;
      }
      oldest.close();
    }
    RadioChannel channel = addChannel(incomingChannels, link, id, incomingHandlerFactory.get());
    if (previous == null || previous.isWritable()) {
      channel.markWritable();
    }
  }

  private RadioChannel addChannel(
      Map<Link, RadioChannel> channels, Link link, char id, RadioChannel.Handler handler) {
    RadioChannel channel =
        new RadioChannel(link, id, scheduler, handler, () -> channels.remove(link));
    channels.put(link, channel);
    channel.setTimeout(STEP_TIMEOUT_MILLIS);
    return channel;
  }

  /** The private address is the only identifier of a relay, and a restart replaces it. */
  private void restartAdvertisement() {
    adapter.setAdvertisement(advertisement);
    rotationTimer.cancel();
    if (advertisement != null) {
      rotationTimer.start(
          MIN_ROTATION_MILLIS + random.nextInt(ROTATION_JITTER_MILLIS), this::restartAdvertisement);
    }
  }

  private void applyScanFilter() {
    scanTimer.cancel();
    long nowMillis = scheduler.getElapsedMillis();
    scanStartTimesMillis.removeIf(time -> time <= nowMillis - SCAN_START_WINDOW_MILLIS);
    if (!scanFilter.isEmpty()) {
      if (scanStartTimesMillis.size() == MAX_SCAN_START_COUNT) {
        scanTimer.start(
            scanStartTimesMillis.element() + SCAN_START_WINDOW_MILLIS - nowMillis,
            this::applyScanFilter);
        return;
      }
      scanStartTimesMillis.add(nowMillis);
    }
    adapter.setScanFilter(scanFilter);
  }
}
