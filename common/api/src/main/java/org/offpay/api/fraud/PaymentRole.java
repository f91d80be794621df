package org.offpay.api.fraud;

import org.offpay.api.ApiJson;

/** A wallet's part in a payment. */
public enum PaymentRole {
  PAYER,
  PAYEE;

  @Override
  public String toString() {
    return ApiJson.formatEnum(this);
  }
}
