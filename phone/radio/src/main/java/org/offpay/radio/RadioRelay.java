package org.offpay.radio;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
  private static final byte[] END_MESSAGE = {};

  private final RadioContext context;
  private final RelaySchedule schedule;
  private final long maxContactMillis;
  private final ContactBudget outgoingBudget;
  private final ContactBudget incomingBudget;
  private final RadioTimer scanTimer;
  private final RadioTimer advertisementTimer;
  private final List<String> foundAddresses = new ArrayList<>();
  private @Nullable RadioChannel contactChannel;
  private boolean isScanning;
  private boolean isPaused;

  RadioRelay(RadioContext context, RelaySchedule schedule) {
    this.context = context;
    this.schedule = schedule;
    maxContactMillis = schedule.maxContactDuration().toMillis();
    outgoingBudget = new ContactBudget(context.scheduler(), schedule);
    incomingBudget = new ContactBudget(context.scheduler(), schedule);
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
    if (incomingBudget.hasTimeForContact()) {
      return new Advertisement(context.relayService(), ADVERTISING_INTERVAL_MILLIS);
    }
    advertisementTimer.start(ADVERTISING_INTERVAL_MILLIS, context.changeCallback());
    return null;
  }

  List<UUID> getScanFilter() {
    return isScanning ? List.of(context.relayService()) : List.of();
  }

  void acceptAdvertisement(String address, UUID service) {
    if (getScanFilter().contains(service)
        && foundAddresses.size() < ContactBudget.MAX_PEER_COUNT
        && !foundAddresses.contains(address)) {
      foundAddresses.add(address);
    }
  }

  /** Returns the handler of a channel that a peer has opened for a contact. */
  RadioChannel.Handler acceptChannel(RadioChannel channel) {
    String address = channel.getPeerAddress();
    Contact contact =
        mayStartContact(incomingBudget) && incomingBudget.isPeerDue(address)
            ? context.phone().openContact(address, false)
            : null;
    if (contact != null) {
      contactChannel = channel;
      return new Session(contact, false);
    }
    channel.queueMessage(END_MESSAGE);
    return (sameChannel, ignoredMessage) -> {};
  }

  /** Charges an incoming channel that was no sale, whether or not it became a contact. */
  void chargeIncomingChannel(RadioChannel channel) {
    incomingBudget.chargeTime(getAgeMillis(channel));
    context.changeCallback().run();
  }

  private void startScan() {
    foundAddresses.clear();
    isScanning = outgoingBudget.hasTimeForContact();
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
    foundAddresses.removeIf(address -> !outgoingBudget.isPeerDue(address));
    if (!isScanning && !foundAddresses.isEmpty() && mayStartContact(outgoingBudget)) {
      String address = foundAddresses.remove(context.random().nextInt(foundAddresses.size()));
      Contact contact = context.phone().openContact(address, true);
      if (contact != null) {
        Session session = new Session(contact, true);
        contactChannel = context.port().openChannel(address, RadioPort.RELAY_PURPOSE, session);
        session.extendTimeout(contactChannel);
      }
    }
  }

  private boolean mayStartContact(ContactBudget budget) {
    return !isPaused && contactChannel == null && budget.hasTimeForContact();
  }

  private long getAgeMillis(RadioChannel channel) {
    return context.getElapsedMillis() - channel.getOpenedAtMillis();
  }

  /** The session of {@code contactChannel}. */
  private final class Session implements RadioChannel.Handler {
    private final boolean isInitiator;
    private final Contact contact;
    private boolean hasSentEnd;

    Session(Contact contact, boolean isInitiator) {
      this.contact = contact;
      this.isInitiator = isInitiator;
    }

    @Override
    public void acceptMessage(RadioChannel channel, byte[] message) throws IOException {
      if (isInitiator && message.length == 0) {
        channel.close();
        return;
      }
      extendTimeout(channel);
      contact.acceptEncodedMessage(message);
    }

    @Override
    public byte @Nullable [] pollMessage() {
      if (contactChannel == null || hasSentEnd) {
        return null;
      }
      byte[] message = contact.pollMessage();
      if (message == null && !isInitiator && contact.isFinished()) {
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
        outgoingBudget.chargeTime(getAgeMillis(channel));
      }
      String address = channel.getPeerAddress();
      (isInitiator ? outgoingBudget : incomingBudget).chargePeer(address, getAgeMillis(channel));
      if (contact.isFinished()) {
        long dueMillis = channel.getOpenedAtMillis() + schedule.peerInterval().toMillis();
        outgoingBudget.delayPeer(address, dueMillis);
        incomingBudget.delayPeer(address, dueMillis);
      }
      context.scheduler().scheduleTask(0, RadioRelay.this::contactNextPeer);
      context.phone().finishContact(contact);
    }

    void extendTimeout(RadioChannel channel) {
      channel.setTimeout(
          Math.min(RadioPort.STEP_TIMEOUT_MILLIS, maxContactMillis - getAgeMillis(channel)));
    }
  }
}
