package org.offpay.simulator.schedule;

import java.util.stream.IntStream;

/** The phones from {@code start} up to, and not including, {@code end}. */
public record PhoneRange(int start, int end) {
  /** Returns part {@code index} of {@code phoneCount} phones in {@code partCount} even parts. */
  public static PhoneRange ofPart(int index, int partCount, int phoneCount) {
    return new PhoneRange(
        computeStart(index, partCount, phoneCount), computeStart(index + 1, partCount, phoneCount));
  }

  /** The inverse of {@link #ofPart}. */
  public static int findPart(int phone, int partCount, int phoneCount) {
    return (int) ((long) phone * partCount / phoneCount);
  }

  public boolean containsPhone(int phone) {
    return phone >= start && phone < end;
  }

  public int getPhoneCount() {
    return end - start;
  }

  public IntStream streamPhones() {
    return IntStream.range(start, end);
  }

  private static int computeStart(int index, int partCount, int phoneCount) {
    return (int) (((long) index * phoneCount + partCount - 1) / partCount);
  }
}
