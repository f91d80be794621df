package org.offpay.api;

/** The credential that an endpoint requires. */
public enum Access {
  /** No credential, on the public listener. */
  PUBLIC,
  /** A signature by the key of the wallet in the path, on the public listener. */
  WALLET,
  /** An auditor's or an operator's client certificate, on the bank listener. */
  AUDITOR,
  /** An operator's client certificate, on the bank listener. */
  OPERATOR;

  /** Returns whether the bank listener serves endpoints with this access. */
  public boolean isBankListener() {
    return this == AUDITOR || this == OPERATOR;
  }
}
