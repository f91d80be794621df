package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The registered readers of the feed. */
public record FeedConsumers(List<FeedConsumer> consumers) {
  /** A reader. Records from its cursor on are retained. */
  public record FeedConsumer(
      String name,
      @JsonPropertyDescription("While lost_from is present, reading from it gets cursor_lost.")
          Cursor cursor,
      @JsonPropertyDescription("The number of events after the cursor.") long lag,
      @JsonPropertyDescription(
              "After a restore: discard the events from here on, then commit resume_cursor.")
          @Nullable Cursor lostFrom,
      @JsonPropertyDescription(
              "After a restore: only for committing. The response has the cursor to read from.")
          @Nullable Cursor resumeCursor) {
    public FeedConsumer(String name, Cursor cursor, long lag) {
      this(name, cursor, lag, null, null);
    }
  }
}
