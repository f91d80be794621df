package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.WalletId;

/** What the bank has set for a wallet besides its name and status. */
public record WalletSettings(
    WalletId wallet,
    @JsonPropertyDescription("The profile in force.") String limitProfile,
    boolean salesBlocked,
    @Nullable Long closedAtMillis,
    @Nullable Long erasedAtMillis,
    @JsonPropertyDescription(
            "Whether the feed still has events from before the erasure, with their references.")
        @Nullable Boolean erasedEventsRetained) {}
