package org.offpay.wallet;

/** Whether this wallet is a payment's payer or its payee. */
public enum Direction {
  SENT,
  RECEIVED
}
