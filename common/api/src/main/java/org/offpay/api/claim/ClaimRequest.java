package org.offpay.api.claim;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.AllowanceCertificate;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.KeyCertificate;

/**
 * A payment with the bank's signature from before a restore: a receipt alone, or else its
 * allowance, its rejection or both.
 */
public record ClaimRequest(
    SignedPayment signedPayment,
    @Nullable Verdict receipt,
    @Nullable AllowanceCertificate allowance,
    @JsonPropertyDescription(
            "Of the key that signed the verdict, or else the allowance, in case the restore lost it.")
        @Nullable KeyCertificate keyCertificate,
    @JsonPropertyDescription("A serial_conflict or overspend that the restore may have lost.")
        @Nullable Verdict rejection) {
  @JsonCreator
  public ClaimRequest {
    Validation.require("signed_payment", signedPayment);
    Validation.check(
        (receipt == null) != (allowance == null && rejection == null),
        "expected either receipt, or allowance or rejection",
        receipt == null ? "neither" : "both");
  }

  public ClaimRequest(
      SignedPayment signedPayment,
      @Nullable Verdict receipt,
      @Nullable AllowanceCertificate allowance,
      @Nullable KeyCertificate keyCertificate) {
    this(signedPayment, receipt, allowance, keyCertificate, null);
  }
}
