package org.offpay.protocol;

import java.util.Arrays;
import java.util.Locale;

/** Keeps characters out of names that would hide or reorder the text of a payer's prompt. */
public final class DisplayNames {
  /** ZWNJ, ZWJ and the Mongolian vowel separator are part of the spelling in many scripts. */
  private static final int[] JOINERS = {0x180E, 0x200C, 0x200D};

  /** The start of Arabic. No script before it uses joiners. */
  private static final int FIRST_JOINABLE = 0x0600;

  /** Letters, marks and symbols that have no glyph. */
  private static final int[] FILLERS = {
    0x034F, 0x115F, 0x1160, 0x17B4, 0x17B5, 0x2800, 0x3164, 0xFFA0
  };

  private DisplayNames() {}

  /** Throws {@link IllegalArgumentException} if {@link #sanitize} would change {@code name}. */
  public static void requireVisible(String field, String name) {
    for (int index = 0; index < name.length(); index = name.offsetByCodePoints(index, 1)) {
      if (!isPermitted(name, index)) {
        throw new IllegalArgumentException(
            String.format(
                Locale.ROOT,
                "%s has the invisible or direction control character U+%04X at index %d",
                field,
                name.codePointAt(index),
                index));
      }
    }
  }

  /** Removes those characters from a name that was stored or certified without the check. */
  public static String sanitize(String name) {
    StringBuilder result = new StringBuilder(name.length());
    for (int index = 0; index < name.length(); index = name.offsetByCodePoints(index, 1)) {
      if (isPermitted(name, index)) {
        result.appendCodePoint(name.codePointAt(index));
      }
    }
    return result.toString();
  }

  private static boolean isPermitted(String name, int index) {
    int codePoint = name.codePointAt(index);
    if (index == 0 || Arrays.binarySearch(JOINERS, codePoint) < 0) {
      return !isInvisible(codePoint);
    }
    int previous = name.codePointBefore(index);
    return previous >= FIRST_JOINABLE && !isInvisible(previous) && !Character.isSpaceChar(previous);
  }

  private static boolean isInvisible(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          true;
      default -> Arrays.binarySearch(FILLERS, codePoint) >= 0;
    };
  }
}
