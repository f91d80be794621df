package org.offpay.ledger.api;

/**
 * A claim, and who has to pay it.
 *
 * @param heldUntilMillis until this time a claim with a receipt may still take its place; otherwise
 *     0
 */
public record ClaimState(RestoreClaim claim, Standing standing, long heldUntilMillis) {
  /** Follows from the other payments and claims under the claim's allowance. */
  public enum Standing {
    /** The payer owes it, as far as its allowance's ceiling reaches. */
    PAYABLE,
    /**
     * The bank owes it: it has a receipt, but another payment has taken its serial or its escrow.
     */
    DISPLACED,
    /** It is a double spend or an overspend. A receipt for it would still make it payable. */
    REJECTED,
    /** It is rejected, and the guarantee wallet may have paid for it. */
    COMPENSABLE,
    /** The payment has settled, so nothing is recorded. */
    SETTLED,
    /**
     * It was {@link #COMPENSABLE} until its receipt was filed. It is reported as {@link #PAYABLE}.
     */
    REINSTATED;

    public boolean isRejected() {
      return this == REJECTED || this == COMPENSABLE;
    }
  }
}
