package org.offpay.ledger.api;

/**
 * An operation of the bank on one wallet, as stored under its external reference.
 *
 * @param repeated whether an earlier request had already applied it
 */
public record ExternalTransaction(Kind kind, long amount, long timeMillis, boolean repeated) {
  /** The operation. A status change or an amendment has amount 0. */
  public enum Kind {
    DEPOSIT,
    WITHDRAWAL,
    ACTIVATION,
    BLOCK,
    FREEZE,
    TRANSFER,
    CHARGEBACK,
    AMENDMENT
  }
}
