package org.offpay.wallet;

import java.time.Clock;
import org.offpay.wallet.store.StoreTransaction;

/**
 * Estimates the bank's time offline: the device's clock plus its last measured error, and never
 * earlier than a time that the bank has reported.
 */
record BankClock(Clock deviceClock, StoreTransaction rows) {
  long estimateTimeMillis() {
    return Math.max(
        deviceClock.millis() + Schema.CLOCK_OFFSET_MILLIS.find(rows).orElse(0L),
        getLatestBankTimeMillis());
  }

  /** Records the bank's current time, from an online read. */
  void setCurrentTime(long bankTimeMillis) {
    Schema.CLOCK_OFFSET_MILLIS.put(rows, bankTimeMillis - deviceClock.millis());
    Schema.LATEST_BANK_TIME_MILLIS.put(rows, bankTimeMillis);
  }

  /** Records a time that has passed at the bank, from a verified verdict. */
  void observePastTime(long bankTimeMillis) {
    if (bankTimeMillis > getLatestBankTimeMillis()) {
      Schema.LATEST_BANK_TIME_MILLIS.put(rows, bankTimeMillis);
    }
  }

  /** Discards the lower bound, which a verdict under a stolen key may have set to any value. */
  void discardObservedTimes() {
    Schema.LATEST_BANK_TIME_MILLIS.delete(rows);
  }

  private long getLatestBankTimeMillis() {
    return Schema.LATEST_BANK_TIME_MILLIS.find(rows).orElse(0L);
  }
}
