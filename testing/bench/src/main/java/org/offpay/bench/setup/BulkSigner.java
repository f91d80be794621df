package org.offpay.bench.setup;

import java.math.BigInteger;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.signers.PlainDSAEncoding;
import org.bouncycastle.math.ec.ECPoint;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.crypto.SignatureWithHint;

/**
 * Makes valid P-256 signatures with their parity hints, without a point multiplication for either.
 * Not thread-safe.
 *
 * <p>Each nonce is twice the previous one plus a value from a table, so the signatures reveal the
 * private keys. That suits only the benchmark's keys, which derive from its run id. The points R
 * are distinct and look random, so a verifier does its usual work.
 */
final class BulkSigner {
  private static final X9ECParameters CURVE = CustomNamedCurves.getByName("secp256r1");
  private static final BigInteger ORDER = CURVE.getN();

  /** This many nonces share one inversion in each of the two fields. */
  private static final int BATCH_SIZE = 256;

  private static final int INCREMENT_COUNT = 64;
  private static final List<Multiple> INCREMENTS =
      Stream.generate(BulkSigner::drawMultiple).limit(INCREMENT_COUNT).toList();

  private static final ThreadLocal<BulkSigner> SIGNERS = ThreadLocal.withInitial(BulkSigner::new);

  private record Multiple(BigInteger scalar, ECPoint point) {}

  private final ECPoint[] points = new ECPoint[BATCH_SIZE];
  private final BigInteger[] inverseNonces = new BigInteger[BATCH_SIZE];
  private Multiple lastNonce = drawMultiple();
  private int unusedCount;

  static BulkSigner getForThread() {
    return SIGNERS.get();
  }

  SignatureWithHint signMessage(SecretBytes privateKey, byte[] message) {
    if (unusedCount == 0) {
      prepareNonces();
    }
    ECPoint point = points[--unusedCount];
    BigInteger r = point.getAffineXCoord().toBigInteger().mod(ORDER);
    BigInteger s =
        new BigInteger(1, privateKey.exposeBytes())
            .multiply(r)
            .add(new BigInteger(1, Sha256.computeDigest(message)))
            .multiply(inverseNonces[unusedCount])
            .mod(ORDER);
    return new SignatureWithHint(
        PlainDSAEncoding.INSTANCE.encode(ORDER, r, s),
        point.getAffineYCoord().testBitZero() ? ParityHint.ODD : ParityHint.EVEN);
  }

  /** Inverts the product of the nonces, then separates the inverses (Montgomery's method). */
  private void prepareNonces() {
    BigInteger[] nonces = new BigInteger[BATCH_SIZE];
    BigInteger[] precedingProducts = new BigInteger[BATCH_SIZE];
    BigInteger product = BigInteger.ONE;
    for (int index = 0; index < BATCH_SIZE; index++) {
      Multiple increment = INCREMENTS.get(ThreadLocalRandom.current().nextInt(INCREMENT_COUNT));
      lastNonce =
          new Multiple(
              lastNonce.scalar().shiftLeft(1).add(increment.scalar()).mod(ORDER),
              lastNonce.point().twicePlus(increment.point()));
      nonces[index] = lastNonce.scalar();
      points[index] = lastNonce.point();
      precedingProducts[index] = product;
      product = product.multiply(nonces[index]).mod(ORDER);
    }
    CURVE.getCurve().normalizeAll(points);
    BigInteger inverseProduct = product.modInverse(ORDER);
    for (int index = BATCH_SIZE - 1; index >= 0; index--) {
      inverseNonces[index] = inverseProduct.multiply(precedingProducts[index]).mod(ORDER);
      inverseProduct = inverseProduct.multiply(nonces[index]).mod(ORDER);
    }
    unusedCount = BATCH_SIZE;
  }

  private static Multiple drawMultiple() {
    BigInteger scalar = new BigInteger(ORDER.bitLength() - 1, ThreadLocalRandom.current());
    return new Multiple(scalar, CURVE.getG().multiply(scalar).normalize());
  }
}
