package org.offpay.api.policy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Currency;
import org.offpay.api.Validation;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Protocol;

/**
 * The operator's rules. An allowance keeps the terms of the policy under which it was issued, but
 * the expiry margin applies to all.
 */
public record Policy(
    @JsonPropertyDescription("Fixed once money has been deposited.") Currency currency,
    AllowanceLimits allowanceLimits,
    @JsonPropertyDescription("How long after its upload deadline an allowance's records are kept.")
        long retentionMillis,
    @JsonPropertyDescription("Absent if the bank pays no compensation.")
        @Nullable Guarantee guarantee,
    @JsonPropertyDescription(
            "Whether allowances come with sealing tickets. Absent means false, and in an update, unchanged.")
        @Nullable Boolean sealingTickets,
    @JsonPropertyDescription(
            "How long after its upload deadline a payment still settles, and escrow returns. Absent means 24 hours, and in an update, unchanged.")
        @Nullable Long expiryMarginMillis,
    @JsonPropertyDescription("Absent means none, and in an update, unchanged.")
        @Nullable Controls controls) {
  private static final long MIN_EXPIRY_MARGIN_MILLIS = 1_000;

  /** The first policy of a bank created before sealing tickets, whose sellers may not read them. */
  public static final Policy DEFAULT_WITHOUT_TICKETS =
      new Policy(new Currency("EUR", 2), AllowanceLimits.DEFAULT, TimeUnit.DAYS.toMillis(90), null);

  public static final Policy DEFAULT = DEFAULT_WITHOUT_TICKETS.withSealingTickets(true);

  @JsonCreator
  public Policy {
    Validation.require("currency", currency);
    Validation.require("allowance_limits", allowanceLimits);
    Protocol.requireRange(
        "retention_millis", retentionMillis, 0, AllowanceLimits.MAX_DURATION_MILLIS);
    if (expiryMarginMillis != null) {
      Protocol.requireRange(
          "expiry_margin_millis",
          expiryMarginMillis,
          MIN_EXPIRY_MARGIN_MILLIS,
          AllowanceLimits.MAX_DURATION_MILLIS);
    }
  }

  public Policy(
      Currency currency,
      AllowanceLimits allowanceLimits,
      long retentionMillis,
      @Nullable Guarantee guarantee) {
    this(currency, allowanceLimits, retentionMillis, guarantee, null, null, null);
  }

  public boolean hasSealingTickets() {
    return Boolean.TRUE.equals(sealingTickets);
  }

  public Policy withSealingTickets(@Nullable Boolean isEnabled) {
    return new Policy(
        currency,
        allowanceLimits,
        retentionMillis,
        guarantee,
        isEnabled,
        expiryMarginMillis,
        controls);
  }

  public Policy withAllowanceLimits(AllowanceLimits limits) {
    return new Policy(
        currency, limits, retentionMillis, guarantee, sealingTickets, expiryMarginMillis, controls);
  }

  public Policy withRetentionMillis(long millis) {
    return new Policy(
        currency, allowanceLimits, millis, guarantee, sealingTickets, expiryMarginMillis, controls);
  }

  public Policy withGuarantee(Guarantee newGuarantee) {
    return new Policy(
        currency,
        allowanceLimits,
        retentionMillis,
        newGuarantee,
        sealingTickets,
        expiryMarginMillis,
        controls);
  }

  @JsonIgnore
  public long getEffectiveExpiryMarginMillis() {
    return Objects.requireNonNullElse(expiryMarginMillis, Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS);
  }

  public Policy withExpiryMarginMillis(@Nullable Long millis) {
    return new Policy(
        currency, allowanceLimits, retentionMillis, guarantee, sealingTickets, millis, controls);
  }

  @JsonIgnore
  public Controls getEffectiveControls() {
    return Objects.requireNonNullElse(controls, Controls.NONE);
  }

  /** In an update, {@link Controls#NONE} removes them. */
  public Policy withControls(@Nullable Controls newControls) {
    return new Policy(
        currency,
        allowanceLimits,
        retentionMillis,
        guarantee,
        sealingTickets,
        expiryMarginMillis,
        newControls);
  }
}
