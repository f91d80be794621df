package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;

import java.util.List;
import java.util.Random;
import org.offpay.protocol.crypto.Sha256;

/**
 * The scalars of a batch's equation, recoded as {@link OddDigits}: for each signature a random z
 * for the nonce point, k = zr/s for the blinded key, and ze/s - kb for the generator.
 */
final class BatchScalars {
  static final int SCALAR_WORDS = 8;
  static final int COEFFICIENT_WORDS = 4;

  private static final int COEFFICIENT_BYTES = COEFFICIENT_WORDS * Integer.BYTES;
  private static final int VECTOR_COUNT = BatchEquation.CAPACITY / LANES;

  private final ScalarArithmetic scalars;
  private final KeyBlinding blinding;
  private final Random random;
  private final BatchInverter inverter;
  private final long[] scalarOffset;
  private final long[] negatedCoefficientOffset;

  private final long[][] coefficients = Limbs.allocate(VECTOR_COUNT);
  private final long[][] keyScalars = Limbs.allocate(VECTOR_COUNT);
  private final long[][] generatorTerms = Limbs.allocate(VECTOR_COUNT);
  private final long[][] digests = Limbs.allocate(VECTOR_COUNT);
  private final long[][] r = Limbs.allocate(VECTOR_COUNT);
  private final long[][] s = Limbs.allocate(VECTOR_COUNT);
  private final long[][] inverses = Limbs.allocate(VECTOR_COUNT);
  private final long[] scratch = Limbs.allocate();

  BatchScalars(ScalarArithmetic scalars, KeyBlinding blinding, Random random) {
    this.scalars = scalars;
    this.blinding = blinding;
    this.random = random;
    inverter = new BatchInverter(scalars);
    scalarOffset = scalars.createConstant(OddDigits.computeOffset(SCALAR_WORDS * Integer.SIZE));
    negatedCoefficientOffset =
        scalars.createConstant(OddDigits.computeOffset(COEFFICIENT_WORDS * Integer.SIZE).negate());
  }

  /** Draws new coefficients and derives the scalars. Returns false if some s has no inverse. */
  boolean loadSignatures(List<HintedSignature> signatures) {
    int vectorCount = (signatures.size() + LANES - 1) / LANES;
    for (int index = 0; index < vectorCount * LANES; index++) {
      // Spare lanes repeat the last signature, so that they can be inverted.
      HintedSignature signature = signatures.get(Math.min(index, signatures.size() - 1));
      int vector = index / LANES;
      int lane = index % LANES;
      Limbs.decodeLane(digests[vector], lane, Sha256.computeDigest(signature.message()), 0);
      Limbs.decodeLane(r[vector], lane, signature.signature(), HintedSignature.R_OFFSET);
      Limbs.decodeLane(s[vector], lane, signature.signature(), HintedSignature.S_OFFSET);
    }
    drawCoefficients(vectorCount * LANES);
    if (!inverter.invertAll(inverses, s, vectorCount)) {
      return false;
    }
    for (int vector = 0; vector < vectorCount; vector++) {
      deriveScalars(vector);
    }
    return true;
  }

  int getCoefficientWord(int index, int wordIndex) {
    return Limbs.getWord(coefficients[index / LANES], index % LANES, wordIndex);
  }

  int getKeyScalarWord(int index, int wordIndex) {
    return Limbs.getWord(keyScalars[index / LANES], index % LANES, wordIndex);
  }

  /** Returns in lane i the generator's scalar for the signatures in {@code groups[i]}. */
  long[] sumGeneratorScalars(int[][] groups) {
    long[] sums = scalarOffset.clone();
    for (int lane = 0; lane < groups.length; lane++) {
      for (int index : groups[lane]) {
        Limbs.addLane(sums, lane, generatorTerms[index / LANES], index % LANES);
      }
    }
    // No term is negative, so the result is not either, and it exceeds n by too little to overflow.
    scalars.fromMontgomery(sums, sums);
    return sums;
  }

  private void drawCoefficients(int count) {
    byte[] randomBytes = new byte[count * COEFFICIENT_BYTES];
    random.nextBytes(randomBytes);
    byte[] encoded = new byte[Limbs.ENCODED_LENGTH];
    for (int index = 0; index < count; index++) {
      System.arraycopy(
          randomBytes,
          index * COEFFICIENT_BYTES,
          encoded,
          encoded.length - COEFFICIENT_BYTES,
          COEFFICIENT_BYTES);
      Limbs.decodeLane(coefficients[index / LANES], index % LANES, encoded, 0);
    }
  }

  /** e, r and s are not converted to Montgomery form, because the factor cancels in e/s and r/s. */
  private void deriveScalars(int vector) {
    long[] keyScalar = keyScalars[vector];
    long[] generatorTerm = generatorTerms[vector];
    scalars.toMontgomery(scratch, coefficients[vector]);
    scalars.add(scratch, scratch, negatedCoefficientOffset);
    scalars.multiply(scratch, scratch, inverses[vector]);
    scalars.multiply(keyScalar, scratch, r[vector]);
    scalars.multiply(generatorTerm, scratch, digests[vector]);

    scalars.multiply(scratch, keyScalar, blinding.negatedScalars()[vector]);
    scalars.add(generatorTerm, generatorTerm, scratch);

    scalars.add(keyScalar, keyScalar, scalarOffset);
    scalars.fromMontgomery(keyScalar, keyScalar);
  }
}
