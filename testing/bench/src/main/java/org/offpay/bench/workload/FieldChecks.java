package org.offpay.bench.workload;

import java.math.BigDecimal;

/** Range checks whose messages name the workload field and its value. */
final class FieldChecks {
  /** Absorbs the rounding error of shares that are meant to sum to 1. */
  static final double SUM_TOLERANCE = 1e-9;

  private FieldChecks() {}

  static void checkRange(String field, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          "%s must be from %s to %s, but is %s"
              .formatted(field, format(minimum), format(maximum), format(value)));
    }
  }

  static void checkFraction(String field, double value) {
    checkRange(field, value, 0, 1);
  }

  static void checkAtMost(String field, double value, String limitField, double limit) {
    if (value > limit) {
      throw new IllegalArgumentException(
          "%s (%s) must not exceed %s (%s)"
              .formatted(field, format(value), limitField, format(limit)));
    }
  }

  static void checkShareSum(String field, double sum) {
    if (sum > 1 + SUM_TOLERANCE) {
      throw new IllegalArgumentException(field + " must sum to at most 1, but sum to " + sum);
    }
  }

  private static String format(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }
}
