package org.offpay.ledger.api;

import org.offpay.protocol.Payment;
import org.offpay.protocol.SignedPayment;

/**
 * A payment that the bank owes although it cannot settle, because a restore lost its allowance or
 * its decision.
 *
 * @param hasReceipt false if the evidence was only the bank's signature on the allowance
 * @param paidAtMillis 0 while the claim is open
 * @param coveredAmount the shortfall that the bank deposited to the payer in order to pay it
 */
public record RestoreClaim(
    byte[] signedPayment,
    boolean hasReceipt,
    long filedAtMillis,
    long paidAtMillis,
    long coveredAmount) {
  public Payment decodePayment() {
    return SignedPayment.decode(signedPayment).payment();
  }
}
