package org.offpay.simulator.phone;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.radio.Radio;
import org.offpay.radio.RadioAdapter;
import org.offpay.radio.RadioPhone;
import org.offpay.radio.RadioScheduler;
import org.offpay.radio.RelaySchedule;
import org.offpay.relay.Contact;
import org.offpay.relay.Relay;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.link.Fragmenter;
import org.offpay.simulator.result.Counter;
import org.offpay.simulator.result.Metrics;
import org.offpay.simulator.schedule.Encounter;
import org.offpay.simulator.schedule.RelayBehavior;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.Wallet;

/**
 * A phone's real {@link Radio} for one link of an encounter, whose frames travel in turns. The
 * schedule decides who meets and for how long, so the radio's clock stops once the scan is over.
 */
final class EncounterRadio implements RadioAdapter, RadioAdapter.Link, RadioScheduler, RadioPhone {
  private static final int SIGNAL_DBM = -60;

  private final Phone phone;
  private final Wallet wallet;
  private final Encounter encounter;
  private final Radio radio;
  private final Queue<Runnable> dueTasks = new ArrayDeque<>();
  private final List<DelayedTask> delayedTasks = new ArrayList<>();
  private final List<byte[]> sentFrames = new ArrayList<>();
  private @Nullable Listener listener;
  private long elapsedMillis;
  private int remainingByteCount;
  private boolean isCut;
  private boolean isClosed;
  private boolean hasEnded;

  private record DelayedTask(long dueMillis, Runnable action) {}

  EncounterRadio(Phone phone, Wallet wallet, Encounter encounter) {
    this.phone = phone;
    this.wallet = wallet;
    this.encounter = encounter;
    RelayOptions options = phone.getRelayOptions();
    radio = new Radio(this, this, this, options.crypto(), options.random());
  }

  Radio getRadio() {
    return radio;
  }

  /** Makes a relay connect to the peer that its first scan has found. */
  void finishScan(RelaySchedule schedule) {
    runDueTasks();
    elapsedMillis += schedule.scanDuration().toMillis();
    delayedTasks.stream()
        .filter(task -> task.dueMillis() <= elapsedMillis)
        .forEach(task -> dueTasks.add(task.action()));
    delayedTasks.clear();
  }

  /** Delivers {@code frames}, and returns the answer, which is cut after {@code maxByteCount}. */
  List<byte[]> exchangeFrames(List<byte[]> frames, int maxByteCount) {
    remainingByteCount = maxByteCount;
    sentFrames.clear();
    frames.forEach(frame -> requireNonNull(listener).onFrame(this, frame));
    runDueTasks();
    return List.copyOf(sentFrames);
  }

  boolean isCut() {
    return isCut;
  }

  /** Stores what the contact has transferred. */
  void endEncounter() {
    hasEnded = true;
    radio.close();
    runDueTasks();
  }

  @Override
  public long getElapsedMillis() {
    return elapsedMillis;
  }

  @Override
  public void scheduleTask(long delayMillis, Runnable task) {
    if (delayMillis == 0) {
      dueTasks.add(task);
    } else if (elapsedMillis == 0) {
      delayedTasks.add(new DelayedTask(delayMillis, task));
    }
  }

  @Override
  public void start(Listener newListener) {
    listener = newListener;
  }

  @Override
  public void setAdvertisement(@Nullable Advertisement advertisement) {}

  @Override
  public void setScanFilter(List<UUID> services) {
    if (!services.isEmpty()) {
      requireNonNull(listener).onAdvertisement(getPeerAddress(), services.get(0), SIGNAL_DBM);
    }
  }

  @Override
  public Link connectToPeer(String address) {
    requireNonNull(listener).onWritable(this);
    return this;
  }

  @Override
  public String getPeerAddress() {
    int peer = encounter.getPeer(phone.getIndex());
    return phone.getContext().scenario().getBehavior(peer) == RelayBehavior.FLOOD
        ? peer + "/" + encounter.id()
        : Integer.toString(peer);
  }

  @Override
  public int getMtu() {
    return encounter.mtu();
  }

  @Override
  public void sendFrame(byte[] frame) {
    remainingByteCount -= frame.length + Fragmenter.FRAME_OVERHEAD;
    isCut = remainingByteCount < 0;
    if (!isCut && !isClosed) {
      sentFrames.add(frame);
      requireNonNull(listener).onWritable(this);
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  @Override
  public Wallet getWallet() {
    return wallet;
  }

  @Override
  public Acceptance acceptPayment(PaymentReply reply) {
    return wallet.acceptPayment(reply);
  }

  @Override
  public Contact openContact(String peerAddress, boolean isInitiator) {
    Relay relay = phone.openContactRelay();
    return isInitiator
        ? relay.initiateContact(peerAddress, getMtu())
        : relay.acceptContact(peerAddress, getMtu());
  }

  @Override
  public void finishContact(Contact contact) {
    contact.close();
    Metrics metrics = phone.getContext().metrics();
    metrics.addToCounter(Counter.DENY_LIST_RADIO_BYTES, contact.getDenyListByteCount());
    if (!hasEnded && !contact.isFinished()) {
      metrics.incrementCounter(Counter.FAILED_CONTACTS);
    }
  }

  private void runDueTasks() {
    for (Runnable task = dueTasks.poll(); task != null; task = dueTasks.poll()) {
      task.run();
    }
  }
}
