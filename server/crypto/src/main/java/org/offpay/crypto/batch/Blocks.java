package org.offpay.crypto.batch;

import static org.offpay.crypto.batch.Limbs.LANES;

/**
 * The layout of a batch. Its <em>slots</em> form blocks of six, whose points share a {@link
 * SumTables table}. A lane is a block, so six consecutive vectors hold {@code LANES} blocks.
 */
final class Blocks {
  static final int SIZE = 6;

  /** Splitting by 4 or by 8 lanes ends at single blocks. A larger batch is no cheaper. */
  static final int PREFERRED_COUNT = 64;

  /** A multiple of the lane count. A batch just above the preferred size is not split in two. */
  static final int MAX_COUNT = 80;

  static final int MAX_VECTOR_COUNT = MAX_COUNT / LANES * SIZE;

  private Blocks() {}

  static int countBlocks(int signatureCount) {
    return (signatureCount + SIZE - 1) / SIZE;
  }

  static int countVectors(int signatureCount) {
    return (countBlocks(signatureCount) + LANES - 1) / LANES * SIZE;
  }

  static int getBlock(int vector, int lane) {
    return vector / SIZE * LANES + lane;
  }

  /** Returns the entry of {@code indexes} in a lane. Spare slots repeat the last one. */
  static int getSignatureIndex(int[] indexes, int vector, int lane) {
    return indexes[Math.min(getBlock(vector, lane) * SIZE + vector % SIZE, indexes.length - 1)];
  }
}
