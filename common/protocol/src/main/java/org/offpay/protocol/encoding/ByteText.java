package org.offpay.protocol.encoding;

import java.util.Base64;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.encoders.Hex;

/** Hexadecimal and unpadded base64url text. */
public final class ByteText {
  private ByteText() {}

  public static String encodeHex(byte[] bytes) {
    return Hex.toHexString(bytes);
  }

  /** Decodes {@code text}; {@code name} identifies the value in an error message. */
  public static byte[] decodeHex(String name, String text) {
    try {
      return Hex.decodeStrict(text);
    } catch (DecoderException e) {
      throw new MalformedMessageException(name + " must be pairs of hexadecimal digits", e);
    }
  }

  public static String encodeBase64Url(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Decodes {@code text}; {@code name} identifies the value in an error message. */
  public static byte[] decodeBase64Url(String name, String text) {
    try {
      return Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException(name + " is not base64url: " + e.getMessage(), e);
    }
  }
}
