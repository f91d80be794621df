package org.offpay.wallet;

/** What a reply means for the payee's current sale. An app shows success only for {@link #PAID}. */
public enum SaleResult {
  /** The wallet has stored a new payment for the sale's request. */
  PAID,
  /** The payment failed an offline check, which the acknowledgement's status names. */
  DECLINED,
  /** The wallet holds a verdict on the payment that is not a receipt. */
  REFUSED_BY_BANK,
  /** The wallet had already accepted the payment, so it is no new money. */
  REPEATED_REPLY,
  /** The wallet has stored a new payment, but for a request of another amount. */
  AMOUNT_MISMATCH,
  /** The wallet has stored a new payment, but for another request of the same amount. */
  OTHER_REQUEST
}
