package org.offpay.crypto.batch;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;

/** The integers from {@code min} to {@code max}, with exact arithmetic. */
record Interval(BigInteger min, BigInteger max) {
  static Interval of(long min, long max) {
    return new Interval(BigInteger.valueOf(min), BigInteger.valueOf(max));
  }

  static Interval of(long value) {
    return of(value, value);
  }

  Interval add(Interval other) {
    return new Interval(min.add(other.min), max.add(other.max));
  }

  Interval multiply(Interval other) {
    List<BigInteger> corners =
        List.of(
            min.multiply(other.min),
            min.multiply(other.max),
            max.multiply(other.min),
            max.multiply(other.max));
    return new Interval(Collections.min(corners), Collections.max(corners));
  }

  Interval multiply(long factor) {
    return multiply(of(factor));
  }

  Interval shiftRight(int bitCount) {
    return new Interval(min.shiftRight(bitCount), max.shiftRight(bitCount));
  }

  BigInteger getMagnitude() {
    return min.abs().max(max.abs());
  }

  boolean contains(Interval other) {
    return min.compareTo(other.min) <= 0 && other.max.compareTo(max) <= 0;
  }
}
