package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Outcome;

/**
 * Why a wallet is blocked or frozen: exactly one of {@code fraud} and {@code externalReference}.
 */
public record StatusReason(
    long timeMillis,
    @JsonPropertyDescription("serial_conflict or overspend, if the ledger blocked the wallet.")
        @Nullable Outcome fraud,
    @JsonPropertyDescription("That of the bank's status change.")
        @Nullable String externalReference) {}
