package org.offpay.api.policy;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Currency;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/** The operator's rules. An allowance keeps the terms of the policy under which it was issued. */
public record Policy(
    @JsonPropertyDescription("Fixed once money has been deposited.") Currency currency,
    AllowanceLimits allowanceLimits,
    @JsonPropertyDescription("How long after its upload deadline an allowance's records are kept.")
        long retentionMillis,
    @JsonPropertyDescription("Absent if the bank pays no compensation.")
        @Nullable Guarantee guarantee) {
  public static final Policy DEFAULT =
      new Policy(new Currency("EUR", 2), AllowanceLimits.DEFAULT, TimeUnit.DAYS.toMillis(90), null);

  public Policy {
    Validation.require("currency", currency);
    Validation.require("allowance_limits", allowanceLimits);
    Protocol.requireRange(
        "retention_millis", retentionMillis, 0, AllowanceLimits.MAX_DURATION_MILLIS);
  }

  public Policy withAllowanceLimits(AllowanceLimits limits) {
    return new Policy(currency, limits, retentionMillis, guarantee);
  }

  public Policy withRetentionMillis(long millis) {
    return new Policy(currency, allowanceLimits, millis, guarantee);
  }

  public Policy withGuarantee(Guarantee newGuarantee) {
    return new Policy(currency, allowanceLimits, retentionMillis, newGuarantee);
  }
}
