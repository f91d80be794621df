package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;

/** Records how far a consumer has processed the feed. A cursor never moves back. */
public record CursorCommit(
    @JsonPropertyDescription("Absent to register at the oldest retained record.")
        @Nullable Cursor cursor) {}
