package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;

/** What the feed holds beside money movements and overspends. */
public record FeedSettings(
    @JsonPropertyDescription(
            "Whether every shard writes registration, status_change and double_spend events.")
        boolean accountEvents) {}
