package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;
import static org.offpay.crypto.batch.Limbs.LIMB_BITS;
import static org.offpay.crypto.batch.Limbs.LIMB_COUNT;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.offpay.protocol.crypto.Sha256;

/**
 * The scalars of a batch's equation, as {@link SignDigits}. Each slot has a random z for its nonce
 * point -R + cG, k = zr/s for its key Q + bG, and ze/s - kb - zc for the generator.
 */
final class BatchScalars {
  static final int SCALAR_BITS = 256;
  static final int COEFFICIENT_BITS = 128;

  private final ScalarArithmetic scalars;
  private final Blinding blinding;
  private final Random random;
  private final BatchInverter inverter;
  private final double[] coefficientOffset =
      Limbs.broadcast(SignDigits.computeOffset(COEFFICIENT_BITS));
  private final double[] keyScalarOffset = Limbs.broadcast(SignDigits.computeOffset(SCALAR_BITS));

  /** Also cancels the term 2^256 G with which {@link GroupEvaluator} starts. */
  private final double[] generatorOffset =
      Limbs.broadcast(
          SignDigits.computeOffset(LIMB_COUNT * LIMB_BITS)
              .subtract(BigInteger.ONE.shiftLeft(SCALAR_BITS - 1))
              .mod(P256.ORDER));

  private final double[][] digests = Limbs.allocate(Blocks.MAX_VECTOR_COUNT);
  private final double[][] r = Limbs.allocate(Blocks.MAX_VECTOR_COUNT);
  private final double[][] s = Limbs.allocate(Blocks.MAX_VECTOR_COUNT);
  private final double[][] inverses = Limbs.allocate(Blocks.MAX_VECTOR_COUNT);
  private final double[] randomBits = Limbs.allocate();
  private final double[] coefficient = Limbs.allocate();
  private final double[] keyScalar = Limbs.allocate();
  private final double[] scratch = Limbs.allocate();

  // These three have an element for each block.
  private final SignDigits[] keyDigits = new SignDigits[Blocks.MAX_COUNT];
  private final SignDigits[] nonceDigits = new SignDigits[Blocks.MAX_COUNT];
  private final long[][] generatorScalars = new long[Blocks.MAX_COUNT][LIMB_COUNT];

  BatchScalars(ScalarArithmetic scalars, Blinding blinding, Random random) {
    this.scalars = scalars;
    this.blinding = blinding;
    this.random = random;
    inverter = new BatchInverter(scalars);
    Arrays.setAll(keyDigits, unused -> new SignDigits(SCALAR_BITS));
    Arrays.setAll(nonceDigits, unused -> new SignDigits(COEFFICIENT_BITS));
  }

  /**
   * Draws new coefficients for the signatures at {@code indexes}, and derives their scalars.
   * Returns false if some s has no inverse.
   */
  boolean loadSignatures(List<HintedSignature> signatures, int[] indexes) {
    int vectorCount = Blocks.countVectors(indexes.length);
    for (int vector = 0; vector < vectorCount; vector++) {
      for (int lane = 0; lane < LANES; lane++) {
        HintedSignature signature = signatures.get(Blocks.getSignatureIndex(indexes, vector, lane));
        Limbs.decodeLane(digests[vector], lane, Sha256.computeDigest(signature.message()), 0);
        Limbs.decodeLane(r[vector], lane, signature.signature(), HintedSignature.R_OFFSET);
        Limbs.decodeLane(s[vector], lane, signature.signature(), HintedSignature.S_OFFSET);
      }
    }
    if (!inverter.invertAll(inverses, s, vectorCount)) {
      return false;
    }
    for (long[] generatorScalar : generatorScalars) {
      Arrays.fill(generatorScalar, 0);
    }
    byte[] randomBytes = new byte[vectorCount * LANES * COEFFICIENT_BITS / Byte.SIZE];
    random.nextBytes(randomBytes);
    ByteBuffer randomWords = ByteBuffer.wrap(randomBytes);
    for (int vector = 0; vector < vectorCount; vector++) {
      for (int lane = 0; lane < LANES; lane++) {
        Limbs.setLane(randomBits, lane, 0, 0, randomWords.getLong(), randomWords.getLong());
      }
      deriveScalars(vector);
    }
    return true;
  }

  SignDigits getKeyDigits(int block) {
    return keyDigits[block];
  }

  SignDigits getNonceDigits(int block) {
    return nonceDigits[block];
  }

  /**
   * Returns the limbs of the generator's scalar for the blocks from {@code start} to {@code end}.
   */
  SignDigits computeGeneratorDigits(int start, int end) {
    long[] sum = scalars.getResidue(generatorOffset, 0);
    for (int block = start; block < end; block++) {
      for (int limb = 0; limb < LIMB_COUNT; limb++) {
        sum[limb] += generatorScalars[block][limb];
      }
    }
    scalars.getModulus().reduceToResidue(sum);
    var digits = new SignDigits(LIMB_BITS);
    for (int limb = 0; limb < LIMB_COUNT; limb++) {
      digits.setScalar(limb, sum, limb);
    }
    return digits;
  }

  /**
   * The inverse of s has the Montgomery factor twice, so z/s has it once, as the blinding scalars
   * do. Their products with plain integers are plain.
   */
  private void deriveScalars(int vector) {
    storeDigits(nonceDigits, vector, randomBits);
    scalars.subtract(coefficient, randomBits, coefficientOffset);
    scalars.multiply(scratch, coefficient, inverses[vector]);
    scalars.multiply(keyScalar, scratch, r[vector]);

    addGeneratorTerm(vector, scratch, digests[vector]);
    addGeneratorTerm(vector, keyScalar, blinding.keys().negatedScalars()[vector]);
    addGeneratorTerm(vector, coefficient, blinding.noncePoints().negatedScalars()[vector]);

    scalars.add(keyScalar, keyScalar, keyScalarOffset);
    storeDigits(keyDigits, vector, keyScalar);
  }

  private void storeDigits(SignDigits[] digits, int vector, double[] values) {
    for (int lane = 0; lane < LANES; lane++) {
      digits[Blocks.getBlock(vector, lane)].setScalar(
          vector % Blocks.SIZE, scalars.getResidue(values, lane), 0);
    }
  }

  /** The terms are summed in longs, which hold those of a whole batch without a carry. */
  private void addGeneratorTerm(int vector, double[] a, double[] b) {
    scalars.multiply(scratch, a, b);
    for (int lane = 0; lane < LANES; lane++) {
      long[] sum = generatorScalars[Blocks.getBlock(vector, lane)];
      for (int limb = 0; limb < LIMB_COUNT; limb++) {
        sum[limb] += (long) scratch[limb * LANES + lane];
      }
    }
  }
}
