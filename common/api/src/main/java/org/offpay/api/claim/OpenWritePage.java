package org.offpay.api.claim;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Open writes in order of id. A page before the last may be empty. */
public record OpenWritePage(
    List<OpenWriteDetails> writes,
    @JsonPropertyDescription("Absent on the last page.") @Nullable String nextId,
    @JsonPropertyDescription(
            "True if a write to this page's shard would now stay open instead of being refused.")
        @Nullable Boolean recovering) {}
