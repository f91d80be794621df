package org.offpay.banking;

import static java.util.Objects.requireNonNullElse;

import java.util.Optional;
import org.offpay.api.Currency;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.policy.Range;
import org.offpay.api.wallet.AllowanceRequest;

/** An allowance request, completed with the defaults of a policy. */
record RequestedTerms(long ceiling, int serialCount, long lifetimeMillis, long graceMillis) {
  static RequestedTerms resolve(AllowanceRequest request, AllowanceLimits limits) {
    return new RequestedTerms(
        request.ceiling(),
        requireNonNullElse(request.serialCount(), (int) limits.serialCount().defaultValue()),
        requireNonNullElse(request.lifetimeMillis(), limits.lifetimeMillis().defaultValue()),
        requireNonNullElse(request.graceMillis(), limits.graceMillis().defaultValue()));
  }

  /** Describes the first term that is outside {@code limits}. */
  Optional<String> findViolation(AllowanceLimits limits, Currency currency) {
    if (ceiling > limits.maxCeiling()) {
      return Optional.of(
          "ceiling must be at most %s, got %s"
              .formatted(
                  currency.formatAmount(limits.maxCeiling()), currency.formatAmount(ceiling)));
    }
    return checkRange("serial_count", serialCount, limits.serialCount())
        .or(() -> checkRange("lifetime_millis", lifetimeMillis, limits.lifetimeMillis()))
        .or(() -> checkRange("grace_millis", graceMillis, limits.graceMillis()));
  }

  private static Optional<String> checkRange(String field, long value, Range range) {
    return value >= range.min() && value <= range.max()
        ? Optional.empty()
        : Optional.of(
            "%s must be between %d and %d, got %d"
                .formatted(field, range.min(), range.max(), value));
  }
}
