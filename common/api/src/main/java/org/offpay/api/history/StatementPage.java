package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A page of a wallet's statement. */
public record StatementPage(
    List<StatementEntry> entries,
    Cursor nextCursor,
    @JsonPropertyDescription("False once the reader has caught up; next_cursor stays valid.")
        boolean hasMore,
    @JsonPropertyDescription(
            "Whether retention has deleted records between the cursor and this page.")
        boolean truncated,
    @JsonPropertyDescription(
            "With consistency=available, the shards whose records are missing; absent if none is.")
        @Nullable List<Integer> unavailableShards) {
  @JsonCreator
  public StatementPage {}

  public StatementPage(
      List<StatementEntry> entries, Cursor nextCursor, boolean hasMore, boolean truncated) {
    this(entries, nextCursor, hasMore, truncated, null);
  }
}
