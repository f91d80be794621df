package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.WalletId;

/** The wallet of a registration. */
public record RegisteredWallet(
    WalletId wallet,
    PayeeAddress payeeAddress,
    @JsonPropertyDescription("Whether an earlier attempt had registered it.") boolean repeated) {}
