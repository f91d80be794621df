package org.offpay.ledger.api.feed;

/** The position of the first record of one shard that {@code consumer} has not processed. */
public record FeedCursor(String consumer, long position) {}
