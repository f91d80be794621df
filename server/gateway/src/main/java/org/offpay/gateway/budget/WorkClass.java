package org.offpay.gateway.budget;

/**
 * The kinds of requests to a gateway. Each has a reserved share of the {@link ByteBudget}, whose
 * last eighth is left to the spool's replays.
 */
public enum WorkClass {
  /** Requests with packets. */
  UPLOAD(3),
  /** The other requests of phones. */
  READ(2),
  /** Requests on the bank's listener. */
  BANK(2);

  static final int TOTAL_WEIGHT = 8;

  final int weight;

  WorkClass(int weight) {
    this.weight = weight;
  }
}
