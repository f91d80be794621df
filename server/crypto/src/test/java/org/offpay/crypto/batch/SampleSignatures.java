package org.offpay.crypto.batch;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.util.BigIntegers;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.Sha256;

/** Builds seeded signatures from chosen private keys and nonces. */
final class SampleSignatures {
  static final BigInteger ORDER = P256.ORDER;
  static final CryptoProvider LIBRARY = NativeCryptoProvider.INSTANCE;
  static final long BLINDING_SEED = 7;
  static final Blinding BLINDING = Blinding.generate(new Random(BLINDING_SEED));

  private final Random random;

  SampleSignatures(long seed) {
    random = new Random(seed);
  }

  BigInteger drawScalar() {
    return new BigInteger(320, random).mod(ORDER);
  }

  List<HintedSignature> createValid(int count) {
    return new ArrayList<>(Stream.generate(() -> signWithKey(drawScalar())).limit(count).toList());
  }

  HintedSignature signWithKey(BigInteger privateKey) {
    return signWithError(privateKey, drawScalar(), BigInteger.ZERO);
  }

  /** Returns a signature for which (e/s)G + (r/s)Q - R is {@code error} times G. */
  HintedSignature signWithError(BigInteger privateKey, BigInteger nonce, BigInteger error) {
    byte[] message = drawScalar().toByteArray();
    ECPoint noncePoint = P256.multiplyGenerator(nonce);
    BigInteger r = getX(noncePoint);
    BigInteger s =
        hashMessage(message)
            .add(r.multiply(privateKey))
            .multiply(nonce.add(error).modInverse(ORDER))
            .mod(ORDER);
    return new HintedSignature(
        P256.multiplyGenerator(privateKey).getEncoded(false),
        message,
        encodePair(r, s),
        getHint(noncePoint));
  }

  /** Returns a signature that satisfies the equation modulo n, with r and s left unreduced. */
  HintedSignature recoverKey(ECPoint noncePoint, BigInteger s) {
    byte[] message = drawScalar().toByteArray();
    BigInteger r = getX(noncePoint);
    ECPoint key =
        noncePoint
            .multiply(s)
            .subtract(P256.GENERATOR.multiply(hashMessage(message)))
            .multiply(r.modInverse(ORDER));
    return new HintedSignature(
        key.getEncoded(false), message, encodePair(r, s), getHint(noncePoint));
  }

  /** Returns the point with the least x coordinate that is at least {@code minX}. */
  static ECPoint findPoint(BigInteger minX) {
    byte[] compressed = BigIntegers.asUnsignedByteArray(33, minX);
    compressed[0] = 2;
    try {
      return P256.PARAMETERS.getCurve().decodePoint(compressed);
    } catch (IllegalArgumentException noSuchPoint) {
      return findPoint(minX.add(BigInteger.ONE));
    }
  }

  static HintedSignature forgeMessage(HintedSignature valid) {
    return new HintedSignature(valid.publicKey(), new byte[1], valid.signature(), valid.hint());
  }

  static HintedSignature replaceKey(HintedSignature valid, byte[] publicKey) {
    return new HintedSignature(publicKey, valid.message(), valid.signature(), valid.hint());
  }

  static HintedSignature replaceSignature(HintedSignature valid, byte[] signature) {
    return new HintedSignature(valid.publicKey(), valid.message(), signature, valid.hint());
  }

  static HintedSignature replaceHint(HintedSignature valid, ParityHint hint) {
    return new HintedSignature(valid.publicKey(), valid.message(), valid.signature(), hint);
  }

  static HintedSignature invertHint(HintedSignature valid) {
    return replaceHint(valid, valid.hint() == ParityHint.ODD ? ParityHint.EVEN : ParityHint.ODD);
  }

  static byte[] encodePair(BigInteger first, BigInteger second) {
    return BigIntegers.asUnsignedByteArray(64, first.shiftLeft(256).add(second));
  }

  static BigInteger getX(ECPoint point) {
    return point.getAffineXCoord().toBigInteger();
  }

  /** Returns the verdicts of {@code batch}, which is cleared first. */
  static List<Boolean> verifyAll(SignatureBatch batch, List<HintedSignature> signatures) {
    batch.clear();
    signatures.forEach(
        entry -> batch.add(entry.publicKey(), entry.message(), entry.signature(), entry.hint()));
    batch.verify();
    return IntStream.range(0, batch.size()).mapToObj(batch::isValid).toList();
  }

  private static ParityHint getHint(ECPoint noncePoint) {
    return noncePoint.getAffineYCoord().testBitZero() ? ParityHint.ODD : ParityHint.EVEN;
  }

  private static BigInteger hashMessage(byte[] message) {
    return new BigInteger(1, Sha256.computeDigest(message));
  }
}
