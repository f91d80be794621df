package org.offpay.ledger.api.feed;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Attribution;

/**
 * The free text of an event that the bank caused. A record has no room for it, so a shard keeps it
 * in a row, and {@linkplain FeedCodec#attachNote attaches} it to the record in a reply.
 *
 * @param narrative empty if none was given
 * @param chargebackReference the external reference of a refund that the bank started
 */
public record EventNote(
    Attribution attribution, String narrative, @Nullable String chargebackReference) {}
