package org.offpay.api.history;

/** The kinds of ledger event, each with its effect on the event's own wallet. */
public enum EventType {
  DEPOSIT(1, 0),
  WITHDRAWAL(-1, 0),
  ALLOWANCE(-1, 1),
  ESCROW_RELEASE(1, -1),
  PAYMENT(0, -1),
  /** A recorded rejection. It moves no money. */
  OVERSPEND(0, 0),
  REFUND(-1, 0),
  COMPENSATION(-1, 0),
  TRANSFER(-1, 0),
  /**
   * This type and the later ones are account events. They move no money, and are on no statement.
   */
  REGISTRATION(0, 0),
  STATUS_CHANGE(0, 0),
  KEY_CHANGE(0, 0),
  DEVICE_ADDITION(0, 0),
  DEVICE_REVOCATION(0, 0),
  NAME_CHANGE(0, 0),
  PROFILE_CHANGE(0, 0),
  SALES_BLOCK(0, 0),
  SALES_UNBLOCK(0, 0),
  CLOSURE(0, 0),
  ERASURE(0, 0),
  /** A payment that was rejected because another payment has its serial. */
  DOUBLE_SPEND(0, 0);

  final int balanceSign;
  final int escrowSign;

  EventType(int balanceSign, int escrowSign) {
    this.balanceSign = balanceSign;
    this.escrowSign = escrowSign;
  }
}
