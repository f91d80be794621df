package org.offpay.bench.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.util.BigIntegers;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.Sha256;

/**
 * P-256 keys at equal steps from a first one, so that each public key costs a point addition
 * instead of a multiplication. One private key reveals the others, which suits only a benchmark.
 */
final class KeySequence {
  private static final X9ECParameters CURVE = CustomNamedCurves.getByName("secp256r1");

  private final BigInteger firstScalar;
  private final BigInteger step;
  private final ECPoint stepPoint;

  KeySequence(String name) {
    firstScalar = deriveScalar(name + "-first");
    step = deriveScalar(name + "-step");
    stepPoint = CURVE.getG().multiply(step).normalize();
  }

  SecretBytes getPrivateKey(int index) {
    return new SecretBytes(
        BigIntegers.asUnsignedByteArray(SecretBytes.LENGTH, computeScalar(index)));
  }

  /** Returns the uncompressed public keys from {@code startIndex} to before {@code endIndex}. */
  List<byte[]> computePublicKeys(int startIndex, int endIndex) {
    ECPoint[] points =
        Stream.iterate(CURVE.getG().multiply(computeScalar(startIndex)), stepPoint::add)
            .limit(endIndex - startIndex)
            .toArray(ECPoint[]::new);
    CURVE.getCurve().normalizeAll(points);
    return Stream.of(points).map(point -> point.getEncoded(/* compressed= */ false)).toList();
  }

  private BigInteger computeScalar(int index) {
    return step.multiply(BigInteger.valueOf(index)).add(firstScalar).mod(CURVE.getN());
  }

  private static BigInteger deriveScalar(String text) {
    return new BigInteger(1, Sha256.computeDigest(text.getBytes(UTF_8))).mod(CURVE.getN());
  }
}
