package org.offpay.ledgerclient.admin;

import java.util.List;

/**
 * Consecutive committed entries of a shard's log.
 *
 * @param firstIndex above the requested index if the node has compacted that entry
 * @param entries an empty one belongs to Raft and does not change the ledger
 * @param commitIndex no entry that was committed before the request has a higher index
 */
public record LogChunk(long firstIndex, List<byte[]> entries, long commitIndex) {}
