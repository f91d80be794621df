package org.offpay.ledger;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.query.SnapshotSummary;

/**
 * The summary of the cut that was read last. Computing one scans every account, and each reader of
 * a snapshot and each retry asks for it. Thread-safe.
 */
final class SummaryCache {
  private long epoch;
  private @Nullable SnapshotSummary summary;

  synchronized SnapshotSummary getSummary(long cutEpoch, Supplier<SnapshotSummary> reader) {
    if (summary == null || epoch != cutEpoch) {
      summary = reader.get();
      epoch = cutEpoch;
    }
    return summary;
  }
}
