package org.offpay.ledger.api;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Protocol;

/** The fixed bounds of the ledger, and checks that refuse arguments outside them. */
public final class Limits {
  public static final int MAX_SHARD_COUNT = 1024;

  /**
   * The largest amount, and the cap on one shard's deposits less withdrawals. With {@link
   * #MAX_SHARD_COUNT} shards the money in a cluster still fits in a signed 64-bit integer.
   */
  public static final long MAX_AMOUNT = (1L << 53) - 1;

  public static final int MAX_SERIAL_COUNT = Allowance.MAX_SERIAL_COUNT;
  public static final int MAX_LIVE_ALLOWANCES_PER_WALLET = 1024;
  public static final int MAX_TEXT_BYTES = 128;

  /** Room for 140 characters of any script. */
  public static final int MAX_FREE_TEXT_BYTES = 560;

  public static final int MAX_PAGE_SIZE = 10_000;
  public static final int MAX_DOCUMENT_BYTES = 1 << 20;

  /** The longest lifetime, grace period or retention: 50 years. */
  public static final long MAX_DURATION_MILLIS = Duration.ofDays(50 * 365).toMillis();

  public static final int ALLOWANCE_ID_LENGTH = 16;
  public static final int REFUND_ID_LENGTH = 16;
  public static final int DIGEST_LENGTH = 32;
  public static final int PUBLIC_KEY_LENGTH = 65;

  private Limits() {}

  /** Requires {@code min <= value <= max}. */
  public static void requireRange(String name, long value, long min, long max) {
    Protocol.requireRange(name, value, min, max, Limits::createRefusal);
  }

  /** Requires a positive amount of at most {@link #MAX_AMOUNT} minor units. */
  public static void requireAmount(String name, long amount) {
    requireRange(name, amount, 1, MAX_AMOUNT);
  }

  /** Requires a possible shard number. */
  public static void requireShard(String name, int shard) {
    requireRange(name, shard, 0, MAX_SHARD_COUNT - 1);
  }

  /** Requires a page size of at most {@link #MAX_PAGE_SIZE}. */
  public static void requirePageSize(int limit) {
    requireRange("limit", limit, 1, MAX_PAGE_SIZE);
  }

  /** Requires a value that is not null, which a decoded request does not guarantee. */
  public static <T> T requirePresent(String name, @Nullable T value) {
    if (value == null) {
      throw createRefusal(name + " is required");
    }
    return value;
  }

  /** Requires exactly {@code length} bytes. */
  public static void requireLength(String name, byte[] value, int length) {
    if (requirePresent(name, value).length != length) {
      throw createRefusal(name + " must be " + length + " bytes long, but is " + value.length);
    }
  }

  /** Requires 1 to {@link #MAX_TEXT_BYTES} bytes of well-formed UTF-8. */
  public static void requireText(String name, String value) {
    requireText(name, value, 1, MAX_TEXT_BYTES);
  }

  private static void requireText(String name, String value, int minByteCount, int maxByteCount) {
    byte[] encoded = requirePresent(name, value).getBytes(StandardCharsets.UTF_8);
    if (encoded.length < minByteCount
        || encoded.length > maxByteCount
        || !new String(encoded, StandardCharsets.UTF_8).equals(value)) {
      throw createRefusal(
          "%s must be %d to %d bytes of well-formed UTF-8; its length is %d"
              .formatted(name, minByteCount, maxByteCount, encoded.length));
    }
  }

  /** Requires 0 to {@link #MAX_FREE_TEXT_BYTES} bytes of well-formed UTF-8. */
  public static void requireFreeText(String name, String value) {
    requireText(name, value, 0, MAX_FREE_TEXT_BYTES);
  }

  private static RefusalException createRefusal(String detail) {
    return new RefusalException(RefusalCode.INVALID_ARGUMENT, detail);
  }
}
