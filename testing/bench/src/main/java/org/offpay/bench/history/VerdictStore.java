package org.offpay.bench.history;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Verdict;

/** The first verdict that each payment received. */
public final class VerdictStore {
  private static final int LOCK_COUNT = 1024;

  private final RecordArray verdicts;
  private final boolean[] isStored;
  private final Object[] locks = new Object[LOCK_COUNT];

  VerdictStore(int paymentCount) {
    verdicts = new RecordArray(paymentCount, Verdict.LENGTH);
    isStored = new boolean[paymentCount];
    Arrays.setAll(locks, index -> new Object());
  }

  /** Stores a verdict if it is the first, and returns whether it equals the first. Thread-safe. */
  boolean storeOrCompare(int payment, byte[] verdict) {
    synchronized (locks[payment % LOCK_COUNT]) {
      if (isStored[payment]) {
        return Arrays.equals(verdict, verdicts.read(payment, Verdict.LENGTH));
      }
      verdicts.write(payment, verdict);
      isStored[payment] = true;
      return true;
    }
  }

  public byte @Nullable [] findFirstVerdict(int payment) {
    return isStored[payment] ? verdicts.read(payment, Verdict.LENGTH) : null;
  }
}
