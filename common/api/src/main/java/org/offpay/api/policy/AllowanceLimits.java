package org.offpay.api.policy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.Allowance;

/** The limits on new allowances. */
public record AllowanceLimits(
    long maxCeiling,
    long maxPaymentAmount,
    Range serialCount,
    Range lifetimeMillis,
    Range graceMillis,
    // Omitted from the stored policy if null, because earlier releases refuse an unknown field.
    @JsonInclude(JsonInclude.Include.NON_NULL)
        @JsonPropertyDescription("The cap on one wallet's total escrow; absent for none.")
        @Nullable Long maxEscrow) {
  static final long MAX_DURATION_MILLIS = TimeUnit.DAYS.toMillis(50 * 365);
  private static final long WEEK_MILLIS = TimeUnit.DAYS.toMillis(7);
  private static final long MONTH_MILLIS = TimeUnit.DAYS.toMillis(30);

  /** The grace period is the payee's time to upload, so by default a payer cannot shorten it. */
  public static final AllowanceLimits DEFAULT =
      new AllowanceLimits(
          1_000_000,
          100_000,
          new Range(1, 200, Allowance.MAX_SERIAL_COUNT),
          new Range(1, WEEK_MILLIS, MONTH_MILLIS),
          new Range(WEEK_MILLIS, WEEK_MILLIS, MONTH_MILLIS));

  /** The widest limits that the ledger supports, with the usual defaults. */
  public static final AllowanceLimits UNRESTRICTED =
      new AllowanceLimits(
          Validation.MAX_AMOUNT,
          Validation.MAX_AMOUNT,
          DEFAULT.serialCount,
          new Range(1, WEEK_MILLIS, MAX_DURATION_MILLIS),
          new Range(0, WEEK_MILLIS, MAX_DURATION_MILLIS));

  @JsonCreator
  public AllowanceLimits {
    if (maxEscrow != null) {
      Validation.checkAmount("max_escrow", maxEscrow);
    }
    Validation.checkAmount("max_ceiling", maxCeiling);
    Validation.checkAmount("max_payment_amount", maxPaymentAmount);
    Validation.require("serial_count", serialCount)
        .checkBounds("serial_count", 1, Allowance.MAX_SERIAL_COUNT);
    Validation.require("lifetime_millis", lifetimeMillis)
        .checkBounds("lifetime_millis", 1, MAX_DURATION_MILLIS);
    Validation.require("grace_millis", graceMillis)
        .checkBounds("grace_millis", 0, MAX_DURATION_MILLIS);
  }

  public AllowanceLimits(
      long maxCeiling,
      long maxPaymentAmount,
      Range serialCount,
      Range lifetimeMillis,
      Range graceMillis) {
    this(maxCeiling, maxPaymentAmount, serialCount, lifetimeMillis, graceMillis, null);
  }
}
