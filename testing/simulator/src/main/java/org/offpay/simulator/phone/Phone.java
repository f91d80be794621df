package org.offpay.simulator.phone;

import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.client.ApiClient;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.relay.Relay;
import org.offpay.relay.RelayLimits;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.store.RelayStore;
import org.offpay.relay.upload.GatewayUplink;
import org.offpay.relay.upload.Uplink;
import org.offpay.relay.upload.UploadBackoff;
import org.offpay.relay.upload.Uploader;
import org.offpay.simulator.result.Counter;
import org.offpay.simulator.schedule.Draw;
import org.offpay.simulator.schedule.RelayBehavior;
import org.offpay.simulator.schedule.Scenario;
import org.offpay.simulator.schedule.Schedule;
import org.offpay.wallet.Device;
import org.offpay.wallet.Direction;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.store.MemoryWalletStore;
import org.offpay.wallet.store.WalletStore;

/** A wallet and a relay, joined as an app would join them. One thread at a time uses a phone. */
public final class Phone {
  private static final int ENROLLING = -1;

  private final int index;
  private final PhoneContext context;
  private final long clockOffsetMillis;
  private final int powerLossSeconds;
  private final RelayOptions relayOptions;
  private final List<WalletApp> apps = new ArrayList<>(1);
  private final Set<WalletId> clonedPayers = new HashSet<>();
  private final @Nullable MisbehavingRelay misbehavingRelay;
  private Relay relay;
  private int timeSeconds = ENROLLING;
  private boolean isInRealTime;
  private int denyListSlot = -1;
  private int purchaseCount;
  private long radioByteCount;

  /** The part of the setup that needs the bank. */
  public interface Enrolment {
    void enrolDevice(Device device) throws IOException;
  }

  public Phone(int index, PhoneContext context) {
    Scenario scenario = context.scenario();
    this.index = index;
    this.context = context;
    clockOffsetMillis = context.startMillis() + scenario.getClockErrorMillis(index);
    powerLossSeconds = scenario.getPowerLossSeconds(index);
    InstantSource clock = this::readClock;
    Random random =
        new Random(Draw.DEVICE.createRandom(scenario.activity().seed(), index, 0).nextLong());
    relayOptions =
        new RelayOptions(
            scenario.routing(),
            RelayLimits.DEFAULT,
            CrowdCrypto.INSTANCE,
            clock.withZone(ZoneOffset.UTC),
            random);
    relay = new Relay(RelayStore.VOLATILE, context.keys(), relayOptions);
    RelayBehavior behavior = scenario.getBehavior(index);
    misbehavingRelay =
        behavior == RelayBehavior.HONEST
            ? null
            : new MisbehavingRelay(behavior, context.keys(), relayOptions);
  }

  /** Installs the wallet and, if the scenario clones it, a copy of its store. */
  public void installWallet(SigningKey key, Enrolment enrolment) throws IOException {
    Device device =
        new Device(
            new MemoryWalletStore(),
            key,
            relayOptions.crypto(),
            ((InstantSource) this::readWalletClock).withZone(ZoneOffset.UTC),
            relayOptions.random());
    if (context.scenario().isCloned(index)) {
      WalletStore copy = new MemoryWalletStore();
      enrolment.enrolDevice(
          WalletApp.replaceStore(
              device,
              new ObservedStore(
                  device.store(), (rowKey, value) -> copyWrite(copy, rowKey, value))));
      apps.add(new WalletApp(WalletApp.replaceStore(device, copy)));
    } else {
      enrolment.enrolDevice(device);
    }
    apps.add(new WalletApp(device));
  }

  public int getIndex() {
    return index;
  }

  /** Returns the wallet and its clone, if it has one. */
  public List<Wallet> listWallets() {
    return apps.stream().map(WalletApp::getWallet).toList();
  }

  /** Returns whether {@code payer} paid this phone from a cloned wallet. Only the audit asks. */
  public boolean isClonedPayer(WalletId payer) {
    return clonedPayers.contains(payer);
  }

  public int getPacketCount() {
    return relay.getPacketCount();
  }

  public long getRadioByteCount() {
    return radioByteCount;
  }

  public void advanceClock(int newTimeSeconds) {
    boolean hasLostPower = timeSeconds < powerLossSeconds && powerLossSeconds <= newTimeSeconds;
    timeSeconds = newTimeSeconds;
    if (hasLostPower) {
      restartRelay();
    }
    if (context.scenario().isOnline(index, timeSeconds)) {
      relay.recordCoverage();
    }
  }

  /**
   * Uploads once, with the wallet's tokens. It has no signed section, whose answer would set the
   * wallet's clock to real time. After a failure the packets stay on the phone.
   */
  public void uploadPackets(ApiClient gateways) {
    Uplink uplink =
        new ObservedUplink(
            new GatewayUplink(gateways, apps.get(0).getTokens()),
            results ->
                context
                    .metrics()
                    .recordUpload(
                        results.size(), UploadResult.decodeVerdicts(results), timeSeconds));
    try {
      new Uploader(relay, uplink).uploadPackets();
    } catch (IOException e) {
      context.metrics().incrementCounter(Counter.FAILED_REQUESTS);
    }
    deliverVerdicts();
  }

  /** Ends the schedule: from now on the wallet's clock runs in real time, with its error. */
  public void enterRealTime() {
    advanceClock(context.scenario().schedule().getDurationSeconds());
    isInRealTime = true;
  }

  /**
   * Makes the shipped phone's whole synchronization once, and returns whether it must be repeated.
   *
   * @param answerListener takes the number of packets of each upload that got verdicts
   */
  public boolean synchronize(
      ApiClient gateways, UploadBackoff backoff, IntConsumer answerListener) {
    Wallet wallet = getPrimaryWallet();
    RelayCarrier carrier =
        new RelayCarrier(
            relay,
            wallet,
            (packetCount, verdicts) -> {
              context.metrics().recordUpload(packetCount, verdicts, timeSeconds);
              answerListener.accept(packetCount);
              deliverVerdicts();
            });
    try {
      new OnlineWallet(wallet, gateways).synchronize(carrier);
    } catch (IOException | ApiException e) {
      // A revoked gate is refused, but still gets its verdicts.
      if (!(e instanceof ApiException refusal && refusal.hasCode(ErrorCode.UNAUTHENTICATED))) {
        context.metrics().incrementCounter(Counter.FAILED_REQUESTS);
        backoff.recordFailure(e);
        return true;
      }
    }
    carrier.updateBackoff(backoff);
    return getPacketCount() > 0;
  }

  /** Returns whether the phone, which is online, has not asked for the deny list in this slot. */
  public boolean isDenyListDue() {
    return context.scenario().usesDenyList() && denyListSlot != timeSeconds / Schedule.SLOT_SECONDS;
  }

  /** Fetches the deny list once, and passes it to the relay. */
  public void refreshDenyList(ApiClient gateways) {
    denyListSlot = timeSeconds / Schedule.SLOT_SECONDS;
    Wallet wallet = getPrimaryWallet();
    try {
      new OnlineWallet(wallet, gateways).refreshDenyList();
    } catch (IOException | ApiException e) {
      context.metrics().incrementCounter(Counter.FAILED_REQUESTS);
    }
    wallet.findDenyList().ifPresent(relay::addDenyList);
  }

  Optional<DenyList> findRelayedDenyList() {
    return relay.findDenyList();
  }

  RelayOptions getRelayOptions() {
    return relayOptions;
  }

  Wallet getPrimaryWallet() {
    return apps.get(0).getWallet();
  }

  PhoneContext getContext() {
    return context;
  }

  /** A cloned wallet's two copies take turns, so each serial is used twice. */
  WalletApp selectApp() {
    return apps.get(purchaseCount++ % apps.size());
  }

  void addClonedPayer(WalletId payer) {
    clonedPayers.add(payer);
  }

  void addRadioBytes(int byteCount) {
    radioByteCount += byteCount;
  }

  void addOwnPacket(byte[] packet) {
    relay.addOwnPacket(packet);
  }

  /** Returns the relay that a peer meets. */
  Relay openContactRelay() {
    return misbehavingRelay == null ? relay : misbehavingRelay.createRelay();
  }

  byte[] transmitFrame(byte[] frame) {
    return misbehavingRelay == null ? frame : misbehavingRelay.transmitFrame(frame);
  }

  /** The worst case of a restart: the relay's store is lost, and only the wallet's remains. */
  void restartRelay() {
    relay = new Relay(RelayStore.VOLATILE, context.keys(), relayOptions);
    synchronizeOwnPackets();
  }

  void synchronizeOwnPackets() {
    relay.setOwnPackets(
        listWallets().stream()
            .flatMap(wallet -> wallet.listPendingPayments().stream())
            .map(PaymentRecord::packet)
            .toList());
  }

  void deliverVerdicts() {
    relay.deliverOwnVerdicts(
        (keys, verdicts) -> listWallets().forEach(wallet -> applyVerdicts(wallet, keys, verdicts)));
  }

  private void applyVerdicts(Wallet wallet, BankKeys keys, List<Verdict> verdicts) {
    wallet.addKeys(keys.getCertificates(), keys.getRevocations());
    wallet.applyVerdicts(verdicts);
    for (Verdict verdict : verdicts) {
      if (verdict.subject() instanceof PaymentId paymentId) {
        wallet
            .findPayment(paymentId)
            .filter(record -> record.direction() == Direction.RECEIVED && !record.awaitsVerdict())
            .ifPresent(record -> context.metrics().recordSellerVerdict(paymentId, timeSeconds));
      }
    }
  }

  /** A clock goes wrong only after enrolment, when the wallet can no longer measure its error. */
  private Instant readClock() {
    return timeSeconds == ENROLLING
        ? Instant.now()
        : Instant.ofEpochMilli(clockOffsetMillis + TimeUnit.SECONDS.toMillis(timeSeconds));
  }

  private Instant readWalletClock() {
    return isInRealTime
        ? Instant.now().plusMillis(clockOffsetMillis - context.startMillis())
        : readClock();
  }

  private static void copyWrite(WalletStore target, byte[] key, byte @Nullable [] value) {
    target.runTransaction(
        rows -> {
          if (value == null) {
            rows.delete(key);
          } else {
            rows.put(key, value);
          }
          return true;
        });
  }
}
