package org.offpay.crypto.batch;

import java.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;

/** The arguments of {@link CryptoProvider#verifyP256}, possibly malformed, and their hint. */
record HintedSignature(byte[] publicKey, byte[] message, byte[] signature, ParityHint hint) {
  private static final int INTEGER_LENGTH = Limbs.ENCODED_LENGTH;

  static final int X_OFFSET = 1;
  static final int Y_OFFSET = X_OFFSET + INTEGER_LENGTH;
  static final int R_OFFSET = 0;
  static final int S_OFFSET = INTEGER_LENGTH;

  private static final int UNCOMPRESSED_POINT_PREFIX = 4;
  private static final byte[] ZERO = new byte[INTEGER_LENGTH];
  private static final byte[] ORDER = BigIntegers.asUnsignedByteArray(P256.ORDER);
  private static final byte[] FIELD_PRIME = BigIntegers.asUnsignedByteArray(P256.FIELD_PRIME);

  /** Returns whether there is a hint, the coordinates are below p, and r and s are in [1, n). */
  boolean isBatchable() {
    return hint != ParityHint.UNKNOWN
        && publicKey.length == Y_OFFSET + INTEGER_LENGTH
        && publicKey[0] == UNCOMPRESSED_POINT_PREFIX
        && isCoordinate(X_OFFSET)
        && isCoordinate(Y_OFFSET)
        && signature.length == S_OFFSET + INTEGER_LENGTH
        && isScalar(R_OFFSET)
        && isScalar(S_OFFSET);
  }

  boolean verifyWith(CryptoProvider library) {
    return library.verifyP256(publicKey, message, signature);
  }

  private boolean isCoordinate(int offset) {
    return compareIntegers(publicKey, offset, FIELD_PRIME) < 0;
  }

  private boolean isScalar(int offset) {
    return compareIntegers(signature, offset, ZERO) > 0
        && compareIntegers(signature, offset, ORDER) < 0;
  }

  private static int compareIntegers(byte[] bytes, int offset, byte[] bound) {
    return Arrays.compareUnsigned(bytes, offset, offset + INTEGER_LENGTH, bound, 0, INTEGER_LENGTH);
  }
}
