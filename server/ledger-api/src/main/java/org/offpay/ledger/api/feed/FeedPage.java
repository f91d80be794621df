package org.offpay.ledger.api.feed;

import java.util.List;

/**
 * Records of one shard.
 *
 * @param nextPosition where the next page starts; equal to {@code endPosition} after the last page
 * @param startPosition the position of the shard's oldest retained record
 * @param endPosition the position that the shard's next record will get
 */
public record FeedPage(
    List<FeedRecord> records, long nextPosition, long startPosition, long endPosition) {}
