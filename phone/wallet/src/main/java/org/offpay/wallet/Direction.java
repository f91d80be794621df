package org.offpay.wallet;

/** Which way a payment moves money for this wallet. */
public enum Direction {
  SENT(0),
  RECEIVED(1),
  /** From the wallet's escrow back to its own balance. */
  UNLOADED(2);

  private final int code;

  Direction(int code) {
    this.code = code;
  }

  int getCode() {
    return code;
  }
}
