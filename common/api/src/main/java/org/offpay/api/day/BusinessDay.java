package org.offpay.api.day;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.history.Cursor;
import org.offpay.protocol.WalletId;

/** A closed day. It starts where the previous one ends, so each event is in exactly one. */
public record BusinessDay(
    String date,
    String zone,
    String cutOff,
    @Nullable WalletId feeWallet,
    long fromMillis,
    @JsonPropertyDescription("The cut-off, which the day excludes.") long toMillis,
    @JsonPropertyDescription("Pass it as cursor to the feed, its totals or a statement.")
        Cursor startCursor,
    @JsonPropertyDescription("Pass it as until.") Cursor endCursor,
    @JsonPropertyDescription("The name in the certificate that closed it.") String actor,
    long closedAtMillis) {}
