package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;

/** A page of a wallet's statement. */
public record StatementPage(
    List<StatementEntry> entries,
    Cursor nextCursor,
    @JsonPropertyDescription("False once the reader has caught up; next_cursor stays valid.")
        boolean hasMore,
    @JsonPropertyDescription(
            "Whether retention has deleted records between the cursor and this page.")
        boolean truncated) {}
