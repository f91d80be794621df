package org.offpay.crypto.batch;

import static jdk.incubator.vector.VectorOperators.L2D;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.offpay.crypto.batch.Limbs.LANES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The processor's vector registers. The eight lanes of a limb are one part of 512 bits, or two of
 * 256.
 */
final class Registers {
  static final int PART_COUNT = LongVector.SPECIES_PREFERRED.length() >= LANES ? 1 : 2;
  static final VectorSpecies<Long> LONGS =
      PART_COUNT == 1 ? LongVector.SPECIES_512 : LongVector.SPECIES_256;
  static final VectorSpecies<Double> DOUBLES =
      PART_COUNT == 1 ? DoubleVector.SPECIES_512 : DoubleVector.SPECIES_256;

  /** The mantissas of these doubles count units of 1 and of 2^32. */
  static final double UNIT_BIAS = 0x1p52;

  private static final double HIGH_BIAS = 0x1p84 + 0x1p63;
  static final long UNIT_BIAS_BITS = Double.doubleToRawLongBits(UNIT_BIAS);
  private static final long HIGH_BIAS_BITS = Double.doubleToRawLongBits(HIGH_BIAS);
  private static final long LOW_WORD_MASK = (1L << Integer.SIZE) - 1;

  private Registers() {}

  /** With narrower registers the Vector API is emulated, hundreds of times more slowly. */
  static boolean hasHardwareSupport() {
    return LongVector.SPECIES_PREFERRED.length() >= LONGS.length();
  }

  /** With a single part the result is a constant, and so are the callers' array indexes. */
  static int getFirstLane(int part) {
    return (part & (PART_COUNT - 1)) * (LANES / PART_COUNT);
  }

  /** Sets {@code out} to the doubles nearest to {@code limbs}. */
  static void convertLimbs(double[] out, long[] limbs) {
    for (int index = 0; index < limbs.length; index += LANES / PART_COUNT) {
      LongVector limb = LongVector.fromArray(LONGS, limbs, index);
      if (PART_COUNT == 1) {
        ((DoubleVector) limb.convertShape(L2D, DOUBLES, 0)).intoArray(out, index);
      } else {
        // AVX2 has no such instruction. Each half converts exactly, so only the last addition
        // rounds.
        LongVector high =
            limb.lanewise(LSHR, Integer.SIZE)
                .lanewise(XOR, LongVector.broadcast(LONGS, HIGH_BIAS_BITS));
        LongVector low =
            limb.and(LongVector.broadcast(LONGS, LOW_WORD_MASK))
                .or(LongVector.broadcast(LONGS, UNIT_BIAS_BITS));
        high.reinterpretAsDoubles()
            .sub(DoubleVector.broadcast(DOUBLES, HIGH_BIAS + UNIT_BIAS))
            .add(low.reinterpretAsDoubles())
            .intoArray(out, index);
      }
    }
  }
}
