package org.offpay.consensus;

import java.nio.file.Path;

/** Completes and repairs {@linkplain SnapshotFormat#isSharedFile shared files}. Thread-safe. */
public interface SharedFileSource {
  /**
   * Has {@code link} verified, and fetched from another member if it is short or damaged. Does not
   * wait for that.
   *
   * @param isUrgent whether to fetch it before all others
   * @return false unless {@code link} is a hard link to the shared file {@code name} of the latest
   *     snapshot, and the replica is running
   */
  boolean requestFile(String name, Path link, boolean isUrgent);
}
