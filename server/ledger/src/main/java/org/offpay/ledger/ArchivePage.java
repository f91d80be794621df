package org.offpay.ledger;

import java.util.List;

/**
 * Consecutive records of a shard's archive, as {@code FeedCodec} encodes them.
 *
 * @param nextIndex the archive's index of the record after them
 * @param remainingCount the number of records from {@code nextIndex} on
 */
public record ArchivePage(List<byte[]> records, long nextIndex, long remainingCount) {}
