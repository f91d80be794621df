package org.offpay.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.PortableCryptoProvider;

/** Limits of request fields, and checks that throw {@link IllegalArgumentException}. */
public final class Validation {
  /** The largest amount in minor units: the largest integer that every JSON parser keeps exact. */
  public static final long MAX_AMOUNT = (1L << 53) - 1;

  public static final int MAX_BATCH_SIZE = 10_000;
  public static final int MAX_REFERENCE_BYTES = 128;
  public static final int MAX_DEVICE_NAME_BYTES = 64;

  /** The length of unstructured remittance information in ISO 20022. */
  public static final int MAX_FREE_TEXT_CHARACTERS = 140;

  private static final int MAX_QUOTED_LENGTH = 80;
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private Validation() {}

  /** Returns {@code value}, which a decoded request leaves null if the field is absent. */
  public static <T> T require(String field, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException(field + " is required");
    }
    return value;
  }

  /** Requires {@code condition}; the error states {@code rule} and the offending {@code value}. */
  public static void check(boolean condition, String rule, String value) {
    if (!condition) {
      throw new IllegalArgumentException(rule + ", got '" + abbreviate(value) + "'");
    }
  }

  public static void checkAmount(String field, long amount) {
    Protocol.requireRange(field, amount, 1, MAX_AMOUNT);
  }

  /** Returns the nearest value that JSON keeps exact, for a number that a payer chose freely. */
  public static long clampInteger(long value) {
    return Math.max(-MAX_AMOUNT, Math.min(value, MAX_AMOUNT));
  }

  /** Refuses a key that verifies no signature, whose escrow could never be spent. Accepts null. */
  public static void checkKey(String field, @Nullable WalletKey key) {
    if (key != null) {
      check(
          PortableCryptoProvider.isValidP256Key(key.toBytes()),
          field + " must be an uncompressed point on P-256",
          key.toString());
    }
  }

  /** Requires visible text of 1 to {@link #MAX_DEVICE_NAME_BYTES} bytes. */
  public static void checkDeviceName(String field, String name) {
    Protocol.requireRange(
        "the length of " + field + " in UTF-8 bytes",
        require(field, name).getBytes(UTF_8).length,
        1,
        MAX_DEVICE_NAME_BYTES);
    checkPrintable(field, name);
    DisplayNames.requireVisible(field, name);
  }

  /** Requires printable text of limited length. */
  public static void checkReference(String field, String reference) {
    int byteCount = require(field, reference).getBytes(UTF_8).length;
    if (byteCount == 0 || byteCount > MAX_REFERENCE_BYTES) {
      throw new IllegalArgumentException(
          field + " must be 1 to " + MAX_REFERENCE_BYTES + " bytes of UTF-8, got " + byteCount);
    }
    checkPrintable(field, reference);
  }

  /** Requires visible text of 1 to {@link #MAX_FREE_TEXT_CHARACTERS} characters. Accepts null. */
  public static void checkFreeText(String field, @Nullable String text) {
    if (text != null) {
      Protocol.requireRange(
          "the length of " + field + " in characters",
          text.codePointCount(0, text.length()),
          1,
          MAX_FREE_TEXT_CHARACTERS);
      checkPrintable(field, text);
      DisplayNames.requireVisible(field, text);
    }
  }

  /** Requires a wallet's id in {@code field}, or its reference in {@code field}_reference. */
  public static void checkWalletName(
      String field, @Nullable WalletId id, @Nullable String reference) {
    if ((id == null) == (reference == null)) {
      throw new IllegalArgumentException(
          "exactly one of " + field + " and " + field + "_reference is required");
    }
    if (reference != null) {
      checkReference(field + "_reference", reference);
    }
  }

  /** Refuses control characters, and the traces of text that was decoded in the wrong charset. */
  public static void checkPrintable(String field, String text) {
    for (int index = 0; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
      int codePoint = text.codePointAt(index);
      if (Character.isISOControl(codePoint)) {
        throw new IllegalArgumentException(field + " has a control character at index " + index);
      }
      if (codePoint == REPLACEMENT_CHARACTER
          || Character.getType(codePoint) == Character.SURROGATE) {
        throw new IllegalArgumentException(field + " is not valid UTF-8 at index " + index);
      }
    }
  }

  /** Requires 1 to {@link #MAX_BATCH_SIZE} items, none of them null. */
  public static void checkBatch(String field, List<?> items) {
    Protocol.requireRange(
        "the length of " + field, require(field, items).size(), 1, MAX_BATCH_SIZE);
    String itemName = "each item of " + field;
    items.forEach(item -> require(itemName, item));
  }

  /** Shortens input that an error message quotes. */
  public static String abbreviate(String text) {
    return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
  }
}
