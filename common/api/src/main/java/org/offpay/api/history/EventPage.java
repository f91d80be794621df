package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;

/** A page of the ledger feed. Each shard's events are in order of position. */
public record EventPage(
    List<LedgerEvent> events,
    Cursor nextCursor,
    @JsonPropertyDescription("False once the reader has caught up; next_cursor stays valid.")
        boolean hasMore,
    @JsonPropertyDescription("The oldest retained record of each shard.") Cursor oldestCursor) {}
