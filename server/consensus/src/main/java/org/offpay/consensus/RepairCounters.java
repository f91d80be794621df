package org.offpay.consensus;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/**
 * The damage that a node has found in its replica of one group. It outlives the replica's restarts.
 */
public final class RepairCounters {
  private final AtomicLong scrubbedBytes = new AtomicLong();
  private final AtomicLong passCount = new AtomicLong();
  private final AtomicLong repairCount = new AtomicLong();
  private volatile IntSupplier damagedFileCount = () -> 0;

  public long getScrubbedBytes() {
    return scrubbedBytes.get();
  }

  /** Returns how often the scrubber has checked all files. */
  public long getPassCount() {
    return passCount.get();
  }

  public long getRepairCount() {
    return repairCount.get();
  }

  /** Returns the number of snapshot files that are known to be damaged now. */
  public int getDamagedFileCount() {
    return damagedFileCount.getAsInt();
  }

  public void addScrubbedBytes(long byteCount) {
    scrubbedBytes.addAndGet(byteCount);
  }

  public void recordPass() {
    passCount.incrementAndGet();
  }

  public void recordRepair() {
    repairCount.incrementAndGet();
  }

  public void trackDamagedFiles(IntSupplier fileCount) {
    damagedFileCount = fileCount;
  }
}
