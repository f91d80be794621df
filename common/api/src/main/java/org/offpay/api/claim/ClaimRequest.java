package org.offpay.api.claim;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.AllowanceCertificate;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.KeyCertificate;

/** A payment with the bank's signature from before a restore: a receipt, or else its allowance. */
public record ClaimRequest(
    SignedPayment signedPayment,
    @Nullable Verdict receipt,
    @Nullable AllowanceCertificate allowance,
    @JsonPropertyDescription("Of the key that signed the evidence, in case the restore lost it.")
        @Nullable KeyCertificate keyCertificate) {
  public ClaimRequest {
    Validation.require("signed_payment", signedPayment);
    Validation.check(
        (receipt == null) != (allowance == null),
        "expected either receipt or allowance",
        receipt == null ? "neither" : "both");
  }
}
