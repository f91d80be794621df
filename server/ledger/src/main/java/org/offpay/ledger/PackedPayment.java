package org.offpay.ledger;

import org.offpay.ledger.api.Decision;

/**
 * A payment in a log entry of format 2, about half as long as the signed one. See
 * docs/concepts/ledger.md for the fields.
 *
 * <p>It starts with a varint whose lowest bit says that the allowance id and the payer key are
 * omitted. The other bits are 0 if the payee address follows. Otherwise they are the distance from
 * this payment's first byte back to an equal address.
 */
final class PackedPayment {
  static final int OMITS_ALLOWANCE = 1;
  static final int PAYEE_DISTANCE_SHIFT = 1;

  /** The first varint takes up to 5 bytes, and each of three others up to 2 more than its field. */
  static final int MAX_LENGTH = Decision.PAYMENT_LENGTH + 5 + 3 * 2;

  private PackedPayment() {}
}
