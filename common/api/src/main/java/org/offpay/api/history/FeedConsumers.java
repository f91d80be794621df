package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;

/** The registered readers of the feed. */
public record FeedConsumers(List<FeedConsumer> consumers) {
  /** A reader. Records from its cursor on are retained. */
  public record FeedConsumer(
      String name,
      Cursor cursor,
      @JsonPropertyDescription("The number of events after the cursor.") long lag) {}
}
