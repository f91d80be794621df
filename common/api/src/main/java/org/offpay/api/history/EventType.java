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
  TRANSFER(-1, 0);

  final int balanceSign;
  final int escrowSign;

  EventType(int balanceSign, int escrowSign) {
    this.balanceSign = balanceSign;
    this.escrowSign = escrowSign;
  }
}
