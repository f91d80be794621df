package org.offpay.ledger.api;

import org.offpay.protocol.WalletId;

/**
 * An issued allowance: what the bank signs, and the retention that was policy at its issue.
 *
 * @param signingKeyId the key that signs the allowance, so that a retry returns the same bytes
 */
public record AllowanceTerms(
    WalletId wallet,
    byte[] allowanceId,
    byte[] payerKey,
    long ceiling,
    long maxPaymentAmount,
    long firstSerial,
    int serialCount,
    long expiresAtMillis,
    long uploadDeadlineMillis,
    long retireAtMillis,
    int signingKeyId) {
  /** Returns the highest serial of the range. */
  public long getLastSerial() {
    return firstSerial + serialCount - 1;
  }
}
