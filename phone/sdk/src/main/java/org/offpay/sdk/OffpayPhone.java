package org.offpay.sdk;

import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.offpay.api.ApiException;
import org.offpay.client.ApiClient;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.RelayBundle;
import org.offpay.radio.Radio;
import org.offpay.radio.RadioAdapter;
import org.offpay.radio.RadioPhone;
import org.offpay.radio.RadioScheduler;
import org.offpay.relay.Contact;
import org.offpay.relay.ContactSummary;
import org.offpay.relay.Relay;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.link.Fragmenter;
import org.offpay.relay.store.RelayStore;
import org.offpay.relay.upload.UploadBackoff;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.SyncResult;
import org.offpay.wallet.Wallet;

/**
 * A wallet, its relay and their uploads. It passes packets, verdicts and keys between the two
 * before and after each use, so an app calls {@link #getWallet} for everything else. It does
 * nothing in the background, is safe for concurrent use, and no offline method waits for {@link
 * #synchronize}.
 */
public final class OffpayPhone {
  private final Wallet wallet;
  private final OnlineWallet online;
  private final Relay relay;
  private final UploadBackoff backoff;

  /** What a contact or a bundle transferred, and the wallet's payments that it decided. */
  public record TransferResult(ContactSummary transferred, List<PaymentRecord> decidedPayments) {}

  /** Uses no network. The caller keeps ownership of {@code relayStore} and {@code gateways}. */
  public OffpayPhone(
      Wallet wallet, RelayStore relayStore, RelayOptions options, ApiClient gateways) {
    this.wallet = wallet;
    this.online = new OnlineWallet(wallet, gateways);
    this.relay = new Relay(relayStore, wallet.getBankKeys(), options);
    this.backoff = new UploadBackoff(options.random());
  }

  public Wallet getWallet() {
    return wallet;
  }

  public OnlineWallet getOnlineWallet() {
    return online;
  }

  /** Accepts a payment, whose verdict the relay may already carry. */
  public Acceptance acceptPayment(PaymentReply reply) {
    copyKeysToWallet();
    return wallet.acceptPayment(reply, relay.listVerdicts());
  }

  /** Begins a contact as the side that connected. Pass it to {@link #finishContact} afterwards. */
  public Contact initiateContact(String peerId, int mtu) {
    updateRelay();
    return relay.initiateContact(peerId, mtu);
  }

  /** Begins a contact as the side that accepted the connection. */
  public Contact acceptContact(String peerId, int mtu) {
    updateRelay();
    return relay.acceptContact(peerId, mtu);
  }

  /** Stores what {@code contact} transferred, whether it was completed or cut. */
  public TransferResult finishContact(Contact contact) {
    contact.close();
    return new TransferResult(contact.getSummary(), updateWallet());
  }

  /**
   * Returns a radio that sells, pays and relays for this phone. {@code contactListener} gets the
   * result of each contact, on the thread of {@code scheduler}.
   */
  public Radio createRadio(
      RadioAdapter adapter, RadioScheduler scheduler, Consumer<TransferResult> contactListener) {
    RadioPhone phone =
        new RadioPhone() {
          @Override
          public Wallet getWallet() {
            return wallet;
          }

          @Override
          public Acceptance acceptPayment(PaymentReply reply) {
            return OffpayPhone.this.acceptPayment(reply);
          }

          @Override
          public Contact openContact(String peerAddress, boolean isInitiator) {
            return OffpayPhone.this.openContact(peerAddress, isInitiator);
          }

          @Override
          public void finishContact(Contact contact) {
            contactListener.accept(OffpayPhone.this.finishContact(contact));
          }
        };
    RelayOptions options = relay.getOptions();
    return new Radio(phone, adapter, scheduler, options.crypto(), options.random());
  }

  /** Begins a contact over a transport that carries whole messages. */
  public Contact openContact(String peerId, boolean isInitiator) {
    return isInitiator
        ? initiateContact(peerId, Fragmenter.MAX_MTU)
        : acceptContact(peerId, Fragmenter.MAX_MTU);
  }

  /** Takes the valid items of a bundle from a QR code or a file. */
  public TransferResult importBundle(String peerId, RelayBundle bundle) {
    updateRelay();
    ContactSummary summary = relay.addBundle(peerId, bundle);
    return new TransferResult(summary, updateWallet());
  }

  /** Gives the relay the wallet's keys and pending packets, and returns it. */
  public Relay updateRelay() {
    copyKeysToRelay();
    relay.setOwnPackets(
        wallet.listPendingPayments().stream().map(PaymentRecord::packet).collect(toList()));
    return relay;
  }

  /** As {@link OnlineWallet#synchronize()}, and also uploads the packets carried for others. */
  public SyncResult synchronize() throws IOException {
    synchronized (backoff) {
      try {
        RelayCarrier carrier = new RelayCarrier();
        SyncResult result = online.synchronize(carrier);
        relay.recordCoverage();
        backoff.recordUpload(
            carrier.verdictCount > 0 || !hasUndecidedPackets(), carrier.retryAfter);
        carrier.decidedPayments.addAll(result.decidedPayments());
        return new SyncResult(
            carrier.decidedPayments,
            result.resumedWrite(),
            result.refundRefusals(),
            result.deviceDeclines(),
            result.balance());
      } catch (IOException | ApiException e) {
        backoff.recordFailure(e);
        throw e;
      }
    }
  }

  /** Returns whether packets, own or carried, still await a verdict. */
  public boolean hasUndecidedPackets() {
    return updateRelay().getPacketCount() > 0;
  }

  /** Returns the time to wait after a synchronization that failed or left packets undecided. */
  public Duration drawRetryDelay() {
    synchronized (backoff) {
      return backoff.drawDelay();
    }
  }

  private List<PaymentRecord> updateWallet() {
    copyKeysToWallet();
    List<PaymentRecord> decided = new ArrayList<>();
    relay.deliverOwnVerdicts(
        (sameKeys, verdicts) -> decided.addAll(wallet.applyVerdicts(verdicts)));
    // A declined or unresolved payment has no own packet in the relay, but may still have settled.
    decided.addAll(wallet.applyVerdicts(relay.listVerdicts()));
    decided.removeIf(PaymentRecord::awaitsVerdict);
    return decided;
  }

  private void copyKeysToRelay() {
    BankKeys keys = wallet.getBankKeys();
    relay.addKeys(keys.getCertificates(), keys.getRevocations());
    wallet.findDenyList().ifPresent(relay::addDenyList);
  }

  private void copyKeysToWallet() {
    BankKeys keys = relay.getBankKeys();
    wallet.addKeys(keys.getCertificates(), keys.getRevocations());
    relay.findDenyList().ifPresent(wallet::addDenyList);
  }

  /** The relay's part in one synchronization. */
  private final class RelayCarrier implements OnlineWallet.PacketCarrier {
    final List<PaymentRecord> decidedPayments = new ArrayList<>();
    int verdictCount;
    Duration retryAfter = Duration.ZERO;

    @Override
    public List<byte[]> listPackets() {
      return updateRelay().listPackets();
    }

    @Override
    public void storeVerdicts(List<Verdict> verdicts, Duration newRetryAfter) {
      retryAfter = newRetryAfter;
      if (!verdicts.isEmpty()) {
        relay.recordCoverage();
      }
      copyKeysToRelay();
      verdictCount += relay.addVerdicts(verdicts);
      decidedPayments.addAll(updateWallet());
    }
  }
}
