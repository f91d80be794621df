package org.offpay.ledger;

import java.util.List;
import org.offpay.ledger.api.Reply;

/**
 * The results of one log entry, in the order of its contents.
 *
 * @param replies one for each command
 * @param decisions one packed {@code Decision} for each payment
 */
public record EntryResult(List<Reply> replies, long[] decisions) {}
