package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.wallet.Balance;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;

/** A wallet as the bank sees it. */
public record WalletDetails(
    WalletId wallet,
    String externalReference,
    String displayName,
    PayeeAddress payeeAddress,
    AccountStatus status,
    @JsonPropertyDescription("Absent until a phone enrols.") @Nullable WalletKey publicKey,
    @JsonPropertyDescription(
            "For expected_key_version. After a restore, it is above every lost version.")
        int keyVersion,
    Balance funds,
    @JsonPropertyDescription("Absent if the wallet is active, or its status was set before 0.5.0.")
        @Nullable StatusReason statusReason) {}
