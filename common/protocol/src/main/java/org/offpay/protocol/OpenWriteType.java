package org.offpay.protocol;

/** The kinds of write that can stay open after a restore. The ledger stores their names. */
public enum OpenWriteType {
  DEPOSIT,
  WITHDRAWAL,
  ACTIVATION,
  BLOCK,
  FREEZE,
  TRANSFER,
  CHARGEBACK,
  AMENDMENT,
  /** The withdrawal of what the bank deposited to a payer in order to pay a claim. */
  ADVANCE,
  REFUND,
  COMPENSATION,
  CLAIM,
  DEVICE,
  KEY_REPLACEMENT;

  /** Returns whether its idempotency key is an external reference within the wallet. */
  public boolean isTransaction() {
    return compareTo(ADVANCE) <= 0;
  }
}
