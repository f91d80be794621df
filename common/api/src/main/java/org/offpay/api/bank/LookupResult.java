package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;

/** A wallet as its own shard sees it, and the requested transaction. */
public record LookupResult(
    WalletId wallet,
    String displayName,
    @JsonPropertyDescription("Absent until a phone enrols.") @Nullable WalletKey publicKey,
    @JsonPropertyDescription(
            "0 until the key first changes. For expected_key_version, read the wallet.")
        int keyVersion,
    @JsonPropertyDescription("Whether it has a balance or escrow, apart from credits in transit.")
        boolean holdsMoney,
    AccountStatus status,
    @JsonPropertyDescription("The balance without credits in transit from other shards.")
        long homeBalance,
    @JsonPropertyDescription("Absent unless it has been applied.")
        @Nullable Transaction transaction) {}
