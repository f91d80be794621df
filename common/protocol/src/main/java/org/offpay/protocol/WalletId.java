package org.offpay.protocol;

/** A wallet identifier: 16 bits of shard number, then 48 bits chosen at registration. */
public record WalletId(long value) {
  private static final int NUMBER_BITS = 48;
  private static final int HEX_LENGTH = 16;

  /** Combines a shard number and a 48-bit wallet number. */
  public static WalletId of(int shard, long number) {
    if (shard >>> 16 != 0 || number >>> NUMBER_BITS != 0) {
      throw new IllegalArgumentException(
          "shard " + shard + " must fit in 16 bits and number " + number + " in 48 bits");
    }
    return new WalletId(((long) shard << NUMBER_BITS) | number);
  }

  /** Parses the 16 hexadecimal digits that {@link #toString} returns. */
  public static WalletId parse(String text) {
    if (text.length() != HEX_LENGTH
        || !text.chars().allMatch(digit -> digit < 128 && Character.digit(digit, 16) >= 0)) {
      throw new IllegalArgumentException("wallet id must be 16 hexadecimal digits: " + text);
    }
    return new WalletId(Long.parseUnsignedLong(text, 16));
  }

  /** Returns the home shard of the wallet id {@code value}. */
  public static int getShard(long value) {
    return (int) (value >>> NUMBER_BITS);
  }

  /** Returns the home shard. */
  public int shard() {
    return getShard(value);
  }

  @Override
  public String toString() {
    String digits = Long.toHexString(value);
    return "0000000000000000".substring(digits.length()) + digits;
  }
}
