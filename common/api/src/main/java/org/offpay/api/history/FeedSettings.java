package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;

/** What the feed holds beside money movements and overspends. */
public record FeedSettings(
    @JsonPropertyDescription(
            "Whether every shard writes the events that move no money, such as registration and double_spend.")
        boolean accountEvents) {}
