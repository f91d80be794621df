package org.offpay.api.policy;

import org.offpay.protocol.Protocol;

/** The values that a wallet may ask for, and the one that it gets without asking. */
public record Range(long min, long defaultValue, long max) {
  public Range {
    Protocol.requireRange("max", max, min, Long.MAX_VALUE);
    Protocol.requireRange("default_value", defaultValue, min, max);
  }

  void checkBounds(String field, long lowerBound, long upperBound) {
    Protocol.requireRange(field + ".min", min, lowerBound, upperBound);
    Protocol.requireRange(field + ".max", max, lowerBound, upperBound);
  }
}
