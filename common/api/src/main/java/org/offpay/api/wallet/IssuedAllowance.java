package org.offpay.api.wallet;

import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.SignedAllowance;

/** A signed allowance, with its terms repeated in readable form. */
public record IssuedAllowance(
    AllowanceId allowanceId,
    long ceiling,
    long maxPaymentAmount,
    long firstSerial,
    int serialCount,
    long expiresAtMillis,
    long uploadDeadlineMillis,
    SignedAllowance signedAllowance) {
  public static IssuedAllowance of(SignedAllowance signed) {
    Allowance terms = signed.allowance();
    return new IssuedAllowance(
        terms.id(),
        terms.ceiling(),
        terms.maxPaymentAmount(),
        terms.firstSerial(),
        terms.serialCount(),
        terms.expiresAtMillis(),
        terms.uploadDeadlineMillis(),
        signed);
  }
}
