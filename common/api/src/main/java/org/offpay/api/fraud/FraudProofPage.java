package org.offpay.api.fraud;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.WalletId;

/** Proofs in order of payer and serial. A page before the last may be empty. */
public record FraudProofPage(
    List<FraudProof> proofs,
    @JsonPropertyDescription("Absent on the last page.") @Nullable WalletId nextWallet,
    long nextSerial) {}
