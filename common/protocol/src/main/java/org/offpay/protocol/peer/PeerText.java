package org.offpay.protocol.peer;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.encoders.Base32;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.encoding.MalformedMessageException;

/** The text form of a message: a prefix and unpadded base32, for a QR code's alphanumeric mode. */
public final class PeerText {
  public static final String PREFIX = "OFFPAY:";

  /** The longest accepted text, in characters. It holds the largest {@link RelayBundle}. */
  public static final int MAX_LENGTH = 2 << 20;

  private static final int GROUP_LENGTH = 8;
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");
  private static final Pattern INVALID_CHARACTER = Pattern.compile("[^A-Z2-7]");

  private PeerText() {}

  public static String formatMessage(PeerMessage message) {
    return PREFIX + Base32.toBase32String(message.encode()).replace("=", "");
  }

  /**
   * Parses {@code text}, ignoring letter case and whitespace, such as the line breaks of a paste.
   */
  public static PeerMessage parseMessage(String text) {
    Protocol.requireRange("message text length", text.length(), 0, MAX_LENGTH);
    String compact = WHITESPACE.matcher(text).replaceAll("").toUpperCase(Locale.ROOT);
    if (compact.isEmpty()) {
      throw new MalformedMessageException("message text is empty");
    }
    if (!compact.startsWith(PREFIX)) {
      throw new MalformedMessageException("message text must start with " + PREFIX);
    }
    return PeerMessage.decode(decodeBase32(compact.substring(PREFIX.length())));
  }

  private static byte[] decodeBase32(String digits) {
    Matcher invalid = INVALID_CHARACTER.matcher(digits);
    if (invalid.find()) {
      throw new MalformedMessageException(
          "message text has a character outside A-Z and 2-7 at index "
              + (PREFIX.length() + invalid.start()));
    }
    // The decoder takes whole groups only, so fill the last group with zero bits.
    StringBuilder groups = new StringBuilder(digits);
    while (groups.length() % GROUP_LENGTH != 0) {
      groups.append('A');
    }
    return Arrays.copyOf(Base32.decode(groups.toString()), digits.length() * 5 / Byte.SIZE);
  }
}
