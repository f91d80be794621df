package org.offpay.protocol;

import java.util.Arrays;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.encoding.FixedBytes;

/** The first 16 bytes of the SHA-256 of a bank's root public key. Pinning it pins the root. */
public final class BankId extends FixedBytes {
  public static final int LENGTH = 16;

  public BankId(byte[] bytes) {
    super("bank id", LENGTH, bytes);
  }

  public static BankId fromRootKey(byte[] rootPublicKey) {
    return new BankId(Arrays.copyOf(Sha256.computeDigest(rootPublicKey), LENGTH));
  }

  /** Parses the hexadecimal digits that {@link #toString} returns. */
  public static BankId parse(String text) {
    return new BankId(ByteText.decodeHex("bank id", text));
  }
}
