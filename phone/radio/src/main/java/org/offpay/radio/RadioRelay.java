package org.offpay.radio;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.offpay.radio.RadioAdapter.Advertisement;
import org.offpay.relay.Contact;

/**
 * Unattended relaying: a short scan, then contacts with the peers that it found, in random order
 * and one at a time, while the budget lasts. The responder ends or refuses a contact with an empty
 * message, because only a central can disconnect on every platform.
 */
final class RadioRelay {
  private static final int ADVERTISING_INTERVAL_MILLIS = 1_000;
  private static final int MAX_PEER_COUNT = 256;
  private static final byte[] END_MESSAGE = {};

  /** With its first contact, one address then gets at most a quarter of an hour's budget. */
  private static final double MAX_PEER_FRACTION = 0.2;

  private final RadioContext context;
  private final RelaySchedule schedule;
  private final long maxContactMillis;
  private final RadioBudget outgoingBudget;
  private final RadioBudget incomingBudget;
  private final RadioTimer scanTimer;
  private final RadioTimer advertisementTimer;
  private final List<String> foundAddresses = new ArrayList<>();
  private final Map<String, Long> dueTimesMillis = new LinkedHashMap<>();
  private @Nullable RadioChannel contactChannel;
  private boolean isScanning;
  private boolean isPaused;

  RadioRelay(RadioContext context, RelaySchedule schedule) {
    this.context = context;
    this.schedule = schedule;
    maxContactMillis = schedule.maxContactDuration().toMillis();
    outgoingBudget = createBudget(context, schedule);
    incomingBudget = createBudget(context, schedule);
    scanTimer = new RadioTimer(context.scheduler());
    advertisementTimer = new RadioTimer(context.scheduler());
    scanTimer.start(0, this::startScan);
  }

  void stop() {
    scanTimer.cancel();
    advertisementTimer.cancel();
    setPaused(true);
  }

  /** A purchase has the radio to itself. */
  void setPaused(boolean newIsPaused) {
    isPaused = newIsPaused;
    if (isPaused && contactChannel != null) {
      contactChannel.close();
    }
  }

  /** Nobody can connect without an advertisement, which is what enforces the incoming budget. */
  @Nullable Advertisement getAdvertisement() {
    if (incomingBudget.hasTokens(maxContactMillis)) {
      return new Advertisement(context.getRelayService(), ADVERTISING_INTERVAL_MILLIS);
    }
    advertisementTimer.start(ADVERTISING_INTERVAL_MILLIS, context.changeCallback());
    return null;
  }

  List<UUID> getScanFilter() {
    return isScanning ? List.of(context.getRelayService()) : List.of();
  }

  void acceptAdvertisement(String address, UUID service) {
    if (getScanFilter().contains(service)
        && foundAddresses.size() < MAX_PEER_COUNT
        && !foundAddresses.contains(address)) {
      foundAddresses.add(address);
    }
  }

  /** Returns the handler of a channel that a peer has opened for a contact. */
  RadioChannel.Handler acceptChannel(RadioChannel channel) {
    if (mayStartContact(incomingBudget) && isPeerDue(channel.getPeerAddress())) {
      contactChannel = channel;
      return new Session(false);
    }
    channel.queueMessage(END_MESSAGE);
    return (sameChannel, ignoredMessage) -> {};
  }

  /** Charges an incoming channel that was no sale, whether or not it became a contact. */
  void chargeIncomingChannel(RadioChannel channel) {
    incomingBudget.addTokens(-getAgeMillis(channel));
    context.changeCallback().run();
  }

  private void startScan() {
    foundAddresses.clear();
    isScanning = outgoingBudget.hasTokens(maxContactMillis);
    scanTimer.start(schedule.scanDuration().toMillis(), this::finishScan);
    context.changeCallback().run();
  }

  private void finishScan() {
    isScanning = false;
    // The jitter separates two phones that would otherwise always connect at the same time.
    double intervalMillis =
        schedule.scanInterval().toMillis() * (0.75 + context.random().nextDouble() / 2);
    scanTimer.start((long) intervalMillis - schedule.scanDuration().toMillis(), this::startScan);
    context.changeCallback().run();
    contactNextPeer();
  }

  private void contactNextPeer() {
    foundAddresses.removeIf(address -> !isPeerDue(address));
    if (!isScanning && !foundAddresses.isEmpty() && mayStartContact(outgoingBudget)) {
      String address = foundAddresses.remove(context.random().nextInt(foundAddresses.size()));
      Session session = new Session(true);
      contactChannel = context.port().openChannel(address, RadioPort.RELAY_PURPOSE, session);
      session.extendTimeout(contactChannel);
    }
  }

  private boolean mayStartContact(RadioBudget budget) {
    return !isPaused && contactChannel == null && budget.hasTokens(maxContactMillis);
  }

  private boolean isPeerDue(String address) {
    return dueTimesMillis.getOrDefault(address, Long.MIN_VALUE) <= context.getElapsedMillis();
  }

  private void delayPeer(RadioChannel channel, boolean isComplete) {
    long fairDelayMillis =
        (long) (getAgeMillis(channel) / (schedule.linkTimeShare() * MAX_PEER_FRACTION));
    long delayMillis =
        Math.max(fairDelayMillis, isComplete ? schedule.peerInterval().toMillis() : 0);
    dueTimesMillis.remove(channel.getPeerAddress());
    dueTimesMillis.put(channel.getPeerAddress(), channel.getOpenedAtMillis() + delayMillis);
    if (dueTimesMillis.size() > MAX_PEER_COUNT) {
      dueTimesMillis.remove(dueTimesMillis.keySet().iterator().next());
    }
  }

  private long getAgeMillis(RadioChannel channel) {
    return context.getElapsedMillis() - channel.getOpenedAtMillis();
  }

  private static RadioBudget createBudget(RadioContext context, RelaySchedule schedule) {
    return new RadioBudget(
        context.scheduler(),
        2.0 * schedule.maxContactDuration().toMillis(),
        schedule.linkTimeShare());
  }

  /** The session of {@code contactChannel}. It opens its contact only once the link is up. */
  private final class Session implements RadioChannel.Handler {
    private final boolean isInitiator;
    private @Nullable Contact contact;
    private boolean hasSentEnd;

    Session(boolean isInitiator) {
      this.isInitiator = isInitiator;
    }

    @Override
    public void acceptMessage(RadioChannel channel, byte[] message) throws IOException {
      if (isInitiator && message.length == 0) {
        channel.close();
        return;
      }
      extendTimeout(channel);
      getContact(channel).acceptEncodedMessage(message);
    }

    @Override
    public byte @Nullable [] pollMessage() {
      if (contactChannel == null || hasSentEnd) {
        return null;
      }
      Contact current = getContact(contactChannel);
      byte[] message = current.pollMessage();
      if (message == null && !isInitiator && current.isFinished()) {
        hasSentEnd = true;
        return END_MESSAGE;
      }
      if (message != null) {
        extendTimeout(contactChannel);
      }
      return message;
    }

    @Override
    public void onClosed(RadioChannel channel) {
      contactChannel = null;
      if (isInitiator) {
        outgoingBudget.addTokens(-getAgeMillis(channel));
      }
      delayPeer(channel, contact != null && contact.isFinished());
      context.scheduler().scheduleTask(0, RadioRelay.this::contactNextPeer);
      if (contact != null) {
        context.phone().finishContact(contact);
      }
    }

    void extendTimeout(RadioChannel channel) {
      channel.setTimeout(
          Math.min(RadioPort.STEP_TIMEOUT_MILLIS, maxContactMillis - getAgeMillis(channel)));
    }

    private Contact getContact(RadioChannel channel) {
      if (contact == null) {
        contact = context.phone().openContact(channel.getPeerAddress(), isInitiator);
      }
      return contact;
    }
  }
}
