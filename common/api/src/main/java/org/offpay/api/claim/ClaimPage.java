package org.offpay.api.claim;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.WalletId;

/** Claims in order of payer and serial. A page before the last may be empty. */
public record ClaimPage(
    List<Claim> claims,
    @JsonPropertyDescription("Absent on the last page.") @Nullable WalletId nextWallet,
    long nextSerial) {}
