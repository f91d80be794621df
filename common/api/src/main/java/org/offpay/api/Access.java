package org.offpay.api;

/**
 * The credential that an endpoint requires. From {@link #AUDITOR} on it is a client certificate, on
 * the bank listener. An operator's is always accepted.
 */
public enum Access {
  /** No credential, on the public listener. */
  PUBLIC,
  /** A signature by the key of the wallet in the path, on the public listener. */
  WALLET,
  /** The certificate of any person or system of the bank. */
  AUDITOR,
  /** One with the role of this name, which manages wallets, keys and devices. */
  SUPPORT,
  /** One with the role of this name, which moves money and closes days. */
  FUNDING,
  /** One with the role of this name, which freezes, charges back and compensates. */
  FRAUD,
  OPERATOR;

  /** Returns whether the bank listener serves endpoints with this access. */
  public boolean isBankListener() {
    return compareTo(AUDITOR) >= 0;
  }

  /** Returns whether it is for one of the bank's writes, which have an actor and a reason. */
  public boolean isBankWrite() {
    return compareTo(AUDITOR) > 0;
  }
}
