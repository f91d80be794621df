package org.offpay.storage;

/**
 * The sizes at which a store moves data from memory to disk.
 *
 * @param rowGenerationBytes the heap size at which a generation of rows is frozen
 * @param indexGenerationEntries the entry count at which a generation of an index is frozen
 * @param archiveChunkRecords the number of records in one write to a segment
 * @param segmentSlotCount a segment ends at each multiple of this. Replicas share only segments for
 *     which it was equal.
 */
public record StoreLimits(
    long rowGenerationBytes,
    int indexGenerationEntries,
    int archiveChunkRecords,
    int segmentSlotCount) {
  /** An index generation holds the payments of a whole Raft snapshot interval. */
  public static final StoreLimits DEFAULT = new StoreLimits(24 << 20, 1_200_000, 4096, 1 << 17);

  /** The heap for a replica with the default limits, whose disk may be four generations behind. */
  private static final long DEFAULT_REPLICA_HEAP_BYTES = 256 << 20;

  /** A replica also needs heap that no limit here reduces. */
  private static final long MIN_REPLICA_HEAP_BYTES = 8 << 20;

  public static int getMaxReplicaCount(long heapBytes) {
    return (int) Math.min(Integer.MAX_VALUE, heapBytes / MIN_REPLICA_HEAP_BYTES);
  }

  /**
   * Returns the limits at which {@code replicaCount} replicas fit in {@code heapBytes}.
   *
   * @param replicaIndex the position of the new replica among them
   * @throws IllegalStateException if the replicas before that one exhaust the heap
   */
  public static StoreLimits fitToHeap(int replicaIndex, int replicaCount, long heapBytes) {
    if (replicaIndex >= getMaxReplicaCount(heapBytes)) {
      throw new IllegalStateException(
          "a heap of %d MiB is too small for %d replicas; restart the node with at least OFFPAY_JAVA_OPTS=-Xmx%dm, or add nodes"
              .formatted(
                  heapBytes >> 20, replicaCount, (replicaCount * MIN_REPLICA_HEAP_BYTES) >> 20));
    }
    int divisor = (int) (1 + (replicaCount * DEFAULT_REPLICA_HEAP_BYTES - 1) / heapBytes);
    return new StoreLimits(
        DEFAULT.rowGenerationBytes / divisor,
        DEFAULT.indexGenerationEntries / divisor,
        Math.max(1, DEFAULT.archiveChunkRecords / divisor),
        DEFAULT.segmentSlotCount);
  }
}
