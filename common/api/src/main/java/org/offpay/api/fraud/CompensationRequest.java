package org.offpay.api.fraud;

import org.offpay.api.Validation;
import org.offpay.protocol.SignedPayment;

/** Claims a payment that was rejected as a serial conflict or an overspend. */
public record CompensationRequest(SignedPayment signedPayment) {
  public CompensationRequest {
    Validation.require("signed_payment", signedPayment);
  }
}
