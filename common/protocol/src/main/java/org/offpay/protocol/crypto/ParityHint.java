package org.offpay.protocol.crypto;

import java.math.BigInteger;
import org.bouncycastle.crypto.params.ECDomainParameters;
import org.bouncycastle.crypto.signers.PlainDSAEncoding;
import org.bouncycastle.math.ec.ECAlgorithms;
import org.bouncycastle.math.ec.ECPoint;

/**
 * The parity of the y coordinate of R = (e/s)G + (r/s)Q, for a P-256 signature (r, s) as encoded.
 * It lets the bank verify in batches. A wrong hint costs time and never changes a verdict.
 */
public enum ParityHint {
  UNKNOWN(0),
  EVEN(2),
  ODD(3);

  private final int code;

  ParityHint(int code) {
    this.code = code;
  }

  /**
   * Computes the hint from a finished signature, so the private key may be in secure hardware. The
   * arguments are those of {@link CryptoProvider#verifyP256}; invalid ones give {@link #UNKNOWN}.
   */
  public static ParityHint compute(byte[] publicKey, byte[] message, byte[] signature) {
    ECDomainParameters curve = PortableCryptoProvider.P256;
    BigInteger order = curve.getN();
    try {
      BigInteger[] scalars = PlainDSAEncoding.INSTANCE.decode(order, signature);
      BigInteger inverse = scalars[1].modInverse(order);
      BigInteger digest = new BigInteger(1, Sha256.computeDigest(message));
      ECPoint point =
          ECAlgorithms.sumOfTwoMultiplies(
                  curve.getG(), digest.multiply(inverse).mod(order),
                  curve.getCurve().decodePoint(publicKey), scalars[0].multiply(inverse).mod(order))
              .normalize();
      if (point.isInfinity() || !point.getAffineXCoord().toBigInteger().equals(scalars[0])) {
        return UNKNOWN;
      }
      return point.getAffineYCoord().testBitZero() ? ODD : EVEN;
    } catch (IllegalArgumentException | ArithmeticException invalidPointOrScalar) {
      return UNKNOWN;
    }
  }

  /** Returns the hint that {@code code} represents. An unassigned code is {@link #UNKNOWN}. */
  public static ParityHint fromCode(int code) {
    if (code == EVEN.code) {
      return EVEN;
    }
    return code == ODD.code ? ODD : UNKNOWN;
  }

  /** Returns 0, or the first byte of R in the compressed form of SEC 1. */
  public int getCode() {
    return code;
  }
}
