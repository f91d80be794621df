package org.offpay.api.policy;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/** The limits of one tier of wallets. An absent amount is no limit, and none refuses a payment. */
public record LimitProfile(
    String name,
    @JsonPropertyDescription("The balance plus escrow that a deposit or transfer may reach.")
        @Nullable Long maxBalance,
    @Nullable Long maxEscrow,
    @JsonPropertyDescription("For allowances that are issued from now on.")
        @Nullable Long maxPaymentAmount,
    @JsonPropertyDescription("The sum of the allowances that are issued in any 24 hours.")
        @Nullable Long maxDailyLoad) {
  /** The profile of each wallet that has no other. The policy need not have it. */
  public static final String DEFAULT_NAME = "default";

  public LimitProfile {
    checkName("name", name);
    checkLimit("max_balance", maxBalance, 0);
    checkLimit("max_escrow", maxEscrow, 0);
    checkLimit("max_payment_amount", maxPaymentAmount, 1);
    checkLimit("max_daily_load", maxDailyLoad, 0);
  }

  public static void checkName(String field, String name) {
    Validation.check(
        Validation.require(field, name).matches("[a-z0-9_-]{1,32}"),
        field + " must be 1 to 32 lower-case letters, digits, '_' or '-'",
        name);
  }

  private static void checkLimit(String field, @Nullable Long limit, long min) {
    if (limit != null) {
      Protocol.requireRange(field, limit, min, Validation.MAX_AMOUNT);
    }
  }
}
