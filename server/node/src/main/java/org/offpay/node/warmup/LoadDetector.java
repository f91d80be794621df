package org.offpay.node.warmup;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;

/**
 * Recognizes a node that leads during a storm, whose payments need the CPU and warm it up anyway. A
 * follower's do not: they run none of the code that answers them.
 */
final class LoadDetector {
  static final long MIN_PAYMENT_COUNT = 50_000;

  private final Map<Integer, Long> initialCountsByShard = new HashMap<>();

  /** Counts only the payments that a replica settles since it leads. */
  boolean checkIsLoaded(List<ReplicaStatus> statuses) {
    long paymentCount = 0;
    for (ReplicaStatus status : statuses) {
      if (status.role() == ReplicaRole.LEADER) {
        paymentCount +=
            status.paymentCount()
                - initialCountsByShard.computeIfAbsent(
                    status.shard(), shard -> status.paymentCount());
      } else {
        initialCountsByShard.remove(status.shard());
      }
    }
    return paymentCount >= MIN_PAYMENT_COUNT;
  }
}
