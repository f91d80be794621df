package org.offpay.localcluster.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.offpay.admin.ServerId;

/** Divides one machine between servers that would each size themselves for all of it. */
public record MachineCapacity(int cpuCount, long memoryMib, Optional<CpuList> pinnedCpus) {
  // The remainder is for native memory, the page cache and a load generator.
  private static final int NODE_HEAP_PERCENT = 30;
  private static final int GATEWAY_HEAP_PERCENT = 15;
  private static final int NODE_MEMORY_PERCENT = 60;
  private static final long MIN_HEAP_MIB = 384;
  private static final long MAX_NODE_HEAP_MIB = 2560;
  private static final long MAX_GATEWAY_HEAP_MIB = 8192;

  public static MachineCapacity detect() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new MachineCapacity(
        Runtime.getRuntime().availableProcessors(), memoryBytes >> 20, Optional.empty());
  }

  /**
   * Returns the heap limit and processor count of one of {@code serverCount} servers of a kind.
   * Each kind can use every CPU, because either may be the bottleneck. Thread pools follow that
   * count.
   */
  public List<String> getJavaOptions(ServerId.Kind kind, int serverCount) {
    int heapPercent = kind == ServerId.Kind.NODE ? NODE_HEAP_PERCENT : GATEWAY_HEAP_PERCENT;
    long maxHeapMib = kind == ServerId.Kind.NODE ? MAX_NODE_HEAP_MIB : MAX_GATEWAY_HEAP_MIB;
    long heapMib = memoryMib * heapPercent / 100 / serverCount;
    int processorCount = Math.max(2, (cpuCount + serverCount - 1) / serverCount);
    long limitedHeapMib = Math.min(maxHeapMib, Math.max(MIN_HEAP_MIB, heapMib));
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Xmx" + limitedHeapMib + "m",
                "-XX:ActiveProcessorCount=" + Math.min(cpuCount, processorCount)));
    if (kind == ServerId.Kind.NODE) {
      // A node sizes its tables outside the heap from this.
      options.add(
          "-XX:MaxRAM="
              + Math.max(2 * limitedHeapMib, memoryMib * NODE_MEMORY_PERCENT / 100 / serverCount)
              + "m");
    }
    return options;
  }
}
