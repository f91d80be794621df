package org.offpay.wallet;

import org.offpay.protocol.Payment;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.Acknowledgement;

/** A payee's decision on a payment, and the acknowledgement to send to the payer. */
public record Acceptance(Payment payment, Acknowledgement acknowledgement) {
  public AcceptanceStatus getStatus() {
    return acknowledgement.status();
  }
}
