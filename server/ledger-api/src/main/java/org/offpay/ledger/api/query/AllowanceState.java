package org.offpay.ledger.api.query;

import org.offpay.ledger.api.AllowanceTerms;

/**
 * An allowance and its use.
 *
 * @param decidedCount the number of serials with a recorded decision
 * @param released whether the unspent escrow has returned to the balance
 */
public record AllowanceState(
    AllowanceTerms terms, long spent, int decidedCount, boolean released) {}
