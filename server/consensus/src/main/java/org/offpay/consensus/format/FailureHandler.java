package org.offpay.consensus.format;

import java.io.IOException;
import org.apache.commons.io.function.IORunnable;

/** Stops a replica after an error that it cannot continue from. */
public interface FailureHandler {
  /** Does not block. The replica sends no vote or acknowledgement after this returns. */
  void failReplica(Throwable cause);

  /** Returns whether {@code action} succeeded. A failed fsync is never retried. */
  default boolean runOrFail(IORunnable action) {
    try {
      action.run();
      return true;
    } catch (IOException | RuntimeException | Error e) {
      failReplica(e);
      return false;
    }
  }
}
