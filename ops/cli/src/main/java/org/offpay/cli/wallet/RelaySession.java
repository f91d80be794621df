package org.offpay.cli.wallet;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.relay.Relay;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.routing.Routing;
import org.offpay.relay.store.FileRelayStore;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.Wallet;

/** A wallet with its relay. Other processes wait for the relay's store until it is closed. */
final class RelaySession implements Closeable {
  private final Wallet wallet;
  private final FileRelayStore store;

  RelaySession(Wallet wallet, FileRelayStore store) {
    this.wallet = wallet;
    this.store = store;
  }

  /** Reads the relay, and gives it the wallet's keys and pending packets. */
  Relay loadRelay() {
    // At a terminal each contact is deliberate, so the peer gets everything.
    Relay relay =
        new Relay(
            store,
            wallet.getBankKeys(),
            RelayOptions.createDefault().withRouting(Routing.EPIDEMIC));
    relay.setOwnPackets(wallet.listPendingPayments().stream().map(PaymentRecord::packet).toList());
    return relay;
  }

  /** Accepts a payment, whose verdict the relay may already carry. */
  Acceptance acceptPayment(PaymentReply reply) {
    Relay relay = loadRelay();
    copyKeysToWallet(relay);
    return wallet.acceptPayment(reply, relay.listVerdicts());
  }

  /** Gives the wallet the relay's keys and verdicts, and returns the payments that changed. */
  List<PaymentRecord> updateWallet(Relay relay) {
    copyKeysToWallet(relay);
    List<PaymentRecord> decided = new ArrayList<>();
    relay.deliverOwnVerdicts(
        (sameKeys, verdicts) -> decided.addAll(wallet.applyVerdicts(verdicts)));
    // A declined or unresolved payment has no own packet in the relay, but may still have settled.
    decided.addAll(wallet.applyVerdicts(relay.listVerdicts()));
    return decided;
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  private void copyKeysToWallet(Relay relay) {
    BankKeys keys = relay.getBankKeys();
    wallet.addKeys(keys.getCertificates(), keys.getRevocations());
  }
}
