package org.offpay.ledger;

import java.util.BitSet;

/**
 * What a replica's memory shows about a batch of payments, before they are proposed.
 *
 * @param matchingIndexes payments that have the id and the key of the allowance that covers their
 *     serial. No other allowance will ever cover it, so a log entry can omit both fields.
 * @param decidedIndexes payments whose serial a live allowance has used
 * @param possibleCopyIndexes payments for whose serial the archive's files may hold a decision
 * @param decisions the packed decision of each copy of a recent payment, and otherwise {@code
 *     Decision.NONE}
 */
public record PaymentScreening(
    BitSet matchingIndexes, BitSet decidedIndexes, BitSet possibleCopyIndexes, long[] decisions) {}
