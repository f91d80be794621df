package org.offpay.node.warmup;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Writes to the unused part of the initial heap once. On a virtual machine the first write to a
 * page can cost 4 ms for each MiB, which a collection would otherwise pay in its pause. Unlike
 * {@code -XX:+AlwaysPreTouch}, this does not delay the start of the replicas.
 */
final class HeapPretouch {
  /** Just under a heap region, so that a collection never copies a block. */
  static final int BLOCK_BYTES = (4 << 20) - 1024;

  /** The rest is for the young generation, and for the replicas that start meanwhile. */
  private static final double MAX_USED_FRACTION = 0.8;

  private HeapPretouch() {}

  /** Returns the number of bytes that it has written, all of which are garbage by then. */
  static long touchHeap(long heapBytes, BooleanSupplier isStopDue) {
    Runtime runtime = Runtime.getRuntime();
    List<byte[]> blocks = new ArrayList<>();
    while (runtime.totalMemory() - runtime.freeMemory() < MAX_USED_FRACTION * heapBytes
        && !isStopDue.getAsBoolean()) {
      blocks.add(new byte[BLOCK_BYTES]);
    }
    return (long) blocks.size() * BLOCK_BYTES;
  }
}
