package org.offpay.api.approval;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.api.Validation;
import org.offpay.protocol.WalletId;

/** An approval applies the transaction at once. A rejection is final for its reference. */
public record ApprovalDecision(
    WalletId wallet,
    String externalReference,
    @JsonPropertyDescription("False rejects it.") boolean approve) {
  public ApprovalDecision {
    Validation.require("wallet", wallet);
    Validation.checkReference("external_reference", externalReference);
  }
}
