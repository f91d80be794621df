package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.WalletId;

/** A closed wallet's remaining money. The closure is complete when both amounts are 0. */
public record WalletClosure(
    WalletId wallet,
    long balance,
    long escrow,
    @JsonPropertyDescription(
            "Absent until the escrow has returned, and if there was nothing to sweep.")
        @Nullable Transaction sweep) {}
