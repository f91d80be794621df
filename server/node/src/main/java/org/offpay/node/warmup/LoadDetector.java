package org.offpay.node.warmup;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.offpay.ledgerclient.shard.ReplicaStatus;

/** Recognizes a start during a storm, whose payments need the CPU and warm the node up anyway. */
final class LoadDetector {
  static final long MIN_PAYMENT_COUNT = 50_000;

  private final Map<Integer, Long> caughtUpCountsByShard = new HashMap<>();

  /** Counts only the payments that a replica settles after it has caught up. */
  boolean checkIsLoaded(List<ReplicaStatus> statuses) {
    long paymentCount = 0;
    for (ReplicaStatus status : statuses) {
      if (status.caughtUp()) {
        paymentCount +=
            status.paymentCount()
                - caughtUpCountsByShard.computeIfAbsent(
                    status.shard(), shard -> status.paymentCount());
      }
    }
    return paymentCount >= MIN_PAYMENT_COUNT;
  }
}
