package org.offpay.gateway.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The most connections of each listener, counted from {@code accept}. */
record ConnectionLimits(int publicCount, int bankCount) {
  /** Stalled requests outside the buffer budget can fill at most a third of the heap. */
  private static final long HEAP_BYTES_PER_CONNECTION = 96 << 10;

  private static final int MAX_BANK_COUNT = 4096;

  /** A position has 16 digits after a restore, and a separator. */
  private static final int CURSOR_BYTES_PER_SHARD = 17;

  /** Returns the longest request line, which can hold {@code cursor} and {@code until}. */
  static int computeRequestLineBytes(int shardCount) {
    return Math.max(
        SerialRequestDecoder.MAX_REQUEST_LINE_BYTES,
        1024 + 2 * CURSOR_BYTES_PER_SHARD * shardCount);
  }

  /** Longer request lines take more heap, so they allow fewer connections. */
  static ConnectionLimits detect(int shardCount) {
    long freeDescriptorCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount()
            : Integer.MAX_VALUE;
    return compute(
        freeDescriptorCount,
        Runtime.getRuntime().maxMemory()
            / computeRequestLineBytes(shardCount)
            * SerialRequestDecoder.MAX_REQUEST_LINE_BYTES);
  }

  /** Leaves a quarter of the descriptors to the spool, the node links and monitoring. */
  static ConnectionLimits compute(long freeDescriptorCount, long maxHeapBytes) {
    int totalCount =
        (int) Math.min(freeDescriptorCount / 4 * 3, maxHeapBytes / HEAP_BYTES_PER_CONNECTION);
    int bankCount = Math.min(MAX_BANK_COUNT, totalCount / 8);
    return new ConnectionLimits(totalCount - bankCount, bankCount);
  }
}
