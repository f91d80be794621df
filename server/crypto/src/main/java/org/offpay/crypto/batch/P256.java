package org.offpay.crypto.batch;

import java.math.BigInteger;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.math.ec.FixedPointCombMultiplier;

/** The parameters of the curve y^2 = x^3 - 3x + b, as the library defines them. */
final class P256 {
  static final X9ECParameters PARAMETERS = CustomNamedCurves.getByName("secp256r1");
  static final BigInteger FIELD_PRIME = PARAMETERS.getCurve().getField().getCharacteristic();
  static final BigInteger B = PARAMETERS.getCurve().getB().toBigInteger();
  static final BigInteger ORDER = PARAMETERS.getN();
  static final ECPoint GENERATOR = PARAMETERS.getG();

  private P256() {}

  static ECPoint multiplyGenerator(BigInteger scalar) {
    return new FixedPointCombMultiplier().multiply(GENERATOR, scalar).normalize();
  }
}
