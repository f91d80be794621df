package org.offpay.api.approval;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.protocol.WalletId;

/** The answer that a transaction has, which an earlier decision may have given it. */
public record ApprovalOutcome(
    WalletId wallet,
    String externalReference,
    @JsonPropertyDescription("False if it is rejected or refused.") boolean applied) {}
