package org.offpay.api.claim;

/** Who has to pay a claim. */
public enum ClaimStanding {
  /** The payer, as far as its allowance's ceiling reaches. */
  PAYABLE,
  /** The bank: the claim has a receipt, but another payment has taken its serial or its escrow. */
  DISPLACED,
  /** Nobody: it is a double spend or an overspend, for which its payee can be compensated. */
  REJECTED,
  /** Nobody: the payment has settled. */
  SETTLED
}
