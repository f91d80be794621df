package org.offpay.gateway.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The most connections of each listener, counted from {@code accept}. */
record ConnectionLimits(int publicCount, int bankCount) {
  /** Stalled requests outside the buffer budget can fill at most a third of the heap. */
  private static final long HEAP_BYTES_PER_CONNECTION = 96 << 10;

  private static final int MAX_BANK_COUNT = 4096;

  static ConnectionLimits detect() {
    long freeDescriptorCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount()
            : Integer.MAX_VALUE;
    return compute(freeDescriptorCount, Runtime.getRuntime().maxMemory());
  }

  /** Leaves a quarter of the descriptors to the spool, the node links and monitoring. */
  static ConnectionLimits compute(long freeDescriptorCount, long maxHeapBytes) {
    int totalCount =
        (int) Math.min(freeDescriptorCount / 4 * 3, maxHeapBytes / HEAP_BYTES_PER_CONNECTION);
    int bankCount = Math.min(MAX_BANK_COUNT, totalCount / 8);
    return new ConnectionLimits(totalCount - bankCount, bankCount);
  }
}
