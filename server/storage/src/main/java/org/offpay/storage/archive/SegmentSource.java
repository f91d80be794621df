package org.offpay.storage.archive;

import java.nio.file.Path;

/** Supplies the content of a full segment that a store lacks, or finds damaged. Thread-safe. */
public interface SegmentSource {
  SegmentSource NONE = (name, file, isUrgent) -> false;

  /**
   * Has {@code file} verified, and completed or repaired in place. Does not wait for that.
   *
   * @param name the path of {@code file} within the store
   * @param isUrgent whether the log waits for it
   * @return false if that will not happen, so that the store must fail
   */
  boolean requestSegment(String name, Path file, boolean isUrgent);
}
