package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;

import java.math.BigInteger;
import java.util.Arrays;
import org.bouncycastle.math.raw.Mod;
import org.bouncycastle.math.raw.Nat;
import org.bouncycastle.math.raw.Nat256;
import org.bouncycastle.util.Pack;

/** Montgomery's trick: inverts many values with three multiplications each and one inversion. */
final class BatchInverter {
  private final MontgomeryArithmetic arithmetic;
  private final long[] one;
  private final long[] product = Limbs.allocate();
  private final long[] swappedProduct = Limbs.allocate();
  private final long[] inverse = Limbs.allocate();
  private final int[] modulusWords;
  private final int[] productWords = Nat256.create();
  private final int[] inverseWords = Nat256.create();
  private final byte[] inverseBytes = new byte[Limbs.ENCODED_LENGTH];

  BatchInverter(MontgomeryArithmetic arithmetic) {
    this.arithmetic = arithmetic;
    modulusWords = Nat.fromBigInteger(Limbs.ENCODED_LENGTH * Byte.SIZE, arithmetic.getModulus());
    one = arithmetic.createConstant(BigInteger.ONE);
  }

  /**
   * Writes the inverses of the first {@code count} values, at least one, to {@code inverses}.
   * Returns false, with no usable result, if any lane is zero.
   */
  boolean invertAll(long[][] inverses, long[][] values, int count) {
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
    Arrays.setAll(productWords, wordIndex -> Limbs.getWord(product, 0, wordIndex));
    if (Nat256.isZero(productWords) || Arrays.equals(productWords, modulusWords)) {
      return false;
    }
    Mod.checkedModOddInverseVar(modulusWords, productWords, inverseWords);
    for (int word = 0; word < inverseWords.length; word++) {
      Pack.intToBigEndian(
          inverseWords[word], inverseBytes, inverseBytes.length - (word + 1) * Integer.BYTES);
    }
    Limbs.decodeAllLanes(product, inverseBytes);
    arithmetic.toMontgomery(product, product);
    arithmetic.multiply(inverse, inverse, product);
    return true;
  }
}
