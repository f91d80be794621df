package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;

import java.math.BigInteger;

/** Montgomery's trick: inverts many values with three multiplications each and one inversion. */
final class BatchInverter {
  private final MontgomeryArithmetic arithmetic;
  private final double[] one;
  private final double[] product = Limbs.allocate();
  private final double[] swappedProduct = Limbs.allocate();
  private final double[] inverse = Limbs.allocate();

  BatchInverter(MontgomeryArithmetic arithmetic) {
    this.arithmetic = arithmetic;
    one = arithmetic.createConstant(BigInteger.ONE);
  }

  /**
   * Writes the inverses of the first {@code count} values, at least one, to {@code inverses}.
   * Returns false, with no usable result, if any lane is zero.
   */
  boolean invertAll(double[][] inverses, double[][] values, int count) {
    // Each element first holds the product of the values before it.
    System.arraycopy(one, 0, inverses[0], 0, one.length);
    for (int index = 1; index < count; index++) {
      arithmetic.multiply(inverses[index], inverses[index - 1], values[index - 1]);
    }
    arithmetic.multiply(product, inverses[count - 1], values[count - 1]);
    if (!invertProduct()) {
      return false;
    }
    for (int index = count - 1; index >= 0; index--) {
      arithmetic.multiply(inverses[index], inverses[index], inverse);
      arithmetic.multiply(inverse, inverse, values[index]);
    }
    return true;
  }

  /** A lane's inverse is the product of the other lanes, divided by the product of all. */
  private boolean invertProduct() {
    for (int distance = 1; distance < LANES; distance *= 2) {
      for (int index = 0; index < product.length; index++) {
        swappedProduct[index] = product[index ^ distance];
      }
      arithmetic.multiply(inverse, distance == 1 ? one : inverse, swappedProduct);
      arithmetic.multiply(product, product, swappedProduct);
    }
    arithmetic.fromMontgomery(product, product);
    long[] residue = arithmetic.getResidue(product, 0);
    if (Modulus.isZero(residue)) {
      return false;
    }
    Limbs.decodeAllLanes(product, arithmetic.getModulus().invertResidue(residue));
    arithmetic.toMontgomery(product, product);
    arithmetic.multiply(inverse, inverse, product);
    return true;
  }
}
