package org.offpay.node.replica;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/**
 * Divides a node's memory outside the heap. What it leaves is for other native memory and the page
 * cache.
 */
public record MemoryBudget(
    long allowanceBytes, long accountBytes, long blockCacheBytes, long decisionBytes) {
  /** Uses {@code -XX:MaxRAM} if it is set, and otherwise the container's or machine's memory. */
  public static MemoryBudget detect() {
    VMOption maxRam =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption("MaxRAM");
    boolean isSet =
        maxRam.getOrigin() != VMOption.Origin.DEFAULT
            && maxRam.getOrigin() != VMOption.Origin.ERGONOMIC;
    return divideMemory(
        isSet
            ? Long.parseLong(maxRam.getValue())
            : ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Runtime.getRuntime().maxMemory());
  }

  /** A heap limit near or above {@code memoryBytes} still leaves the tables a share. */
  public static MemoryBudget divideMemory(long memoryBytes, long heapBytes) {
    long availableBytes = Math.max(memoryBytes - heapBytes, memoryBytes / 4);
    return new MemoryBudget(
        availableBytes / 3, availableBytes / 6, availableBytes / 12, availableBytes / 6);
  }
}
