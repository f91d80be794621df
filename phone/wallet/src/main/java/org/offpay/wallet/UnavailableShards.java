package org.offpay.wallet;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.wallet.RefundRequest;

/**
 * The payers' shards for which refunds have failed in one synchronization. Each failure takes a
 * timeout, so after two the remaining refunds to that shard wait for the next synchronization.
 */
final class UnavailableShards {
  private static final int MAX_FAILURE_COUNT = 2;

  private final Map<Integer, Integer> failureCounts = new HashMap<>();
  private @Nullable ApiException latestFailure;

  boolean shouldSkip(RefundRequest refund) {
    return failureCounts.getOrDefault(refund.payer().shard(), 0) >= MAX_FAILURE_COUNT;
  }

  void recordFailure(RefundRequest refund, ApiException failure) {
    failureCounts.merge(refund.payer().shard(), 1, Integer::sum);
    latestFailure = failure;
  }

  void throwIfAnyFailed() {
    if (latestFailure != null) {
      throw latestFailure;
    }
  }
}
