package org.offpay.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Random;
import org.bouncycastle.crypto.signers.PlainDSAEncoding;
import org.bouncycastle.math.ec.ECPoint;
import org.junit.jupiter.api.Test;

class ParityHintTest {
  private static final ECPoint GENERATOR = PortableCryptoProvider.P256.getG();
  private static final BigInteger ORDER = PortableCryptoProvider.P256.getN();
  private static final byte[] MESSAGE = {1, 2, 3};

  @Test
  void compute_knownNonce_returnsParityOfItsPointAndOppositeForNegatedS() {
    Random random = new Random(1);
    for (int index = 0; index < 32; index++) {
      BigInteger privateKey = new BigInteger(255, random);
      BigInteger nonce = new BigInteger(255, random);
      ECPoint point = GENERATOR.multiply(nonce).normalize();
      BigInteger r = point.getAffineXCoord().toBigInteger();
      BigInteger s =
          new BigInteger(1, Sha256.computeDigest(MESSAGE))
              .add(r.multiply(privateKey))
              .multiply(nonce.modInverse(ORDER))
              .mod(ORDER);

      assertThat(computeCode(privateKey, r, s)).isEqualTo(point.getEncoded(true)[0]);
      assertThat(computeCode(privateKey, r, ORDER.subtract(s)))
          .isEqualTo(point.negate().getEncoded(true)[0]);
    }
  }

  @Test
  void compute_invalidSignature_isUnknown() {
    assertThat(computeCode(BigInteger.TEN, BigInteger.ONE, BigInteger.ZERO)).isZero();
    assertThat(computeCode(BigInteger.TEN, BigInteger.ONE, BigInteger.ONE)).isZero();
  }

  private static int computeCode(BigInteger privateKey, BigInteger r, BigInteger s) {
    return ParityHint.compute(
            GENERATOR.multiply(privateKey).getEncoded(false),
            MESSAGE,
            PlainDSAEncoding.INSTANCE.encode(ORDER, r, s))
        .getCode();
  }
}
