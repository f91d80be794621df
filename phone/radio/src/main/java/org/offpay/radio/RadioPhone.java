package org.offpay.radio;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.relay.Contact;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.Wallet;

/** The wallet and the relay that a radio serves. The SDK's {@code OffpayPhone} supplies one. */
public interface RadioPhone {
  Wallet getWallet();

  Acceptance acceptPayment(PaymentReply reply);

  /** Begins a contact, or returns null if the relay is busy. A radio has one at a time. */
  @Nullable Contact openContact(String peerAddress, boolean isInitiator);

  /** Stores what {@code contact} transferred, whether it was completed or cut. */
  void finishContact(Contact contact);
}
