package org.offpay.storage;

/**
 * The sizes at which a store moves data from memory to disk.
 *
 * @param rowGenerationBytes the heap size at which a generation of rows is frozen
 * @param indexGenerationEntries the entry count at which a generation of an index is frozen
 * @param archiveChunkRecords the number of records in one write to a segment
 * @param segmentBytes the size at which a segment is sealed; segments are deleted whole
 */
public record StoreLimits(
    long rowGenerationBytes,
    int indexGenerationEntries,
    int archiveChunkRecords,
    long segmentBytes) {
  /** An index generation holds the payments of a whole Raft snapshot interval. */
  public static final StoreLimits DEFAULT = new StoreLimits(24 << 20, 1_200_000, 4096, 64 << 20);
}
