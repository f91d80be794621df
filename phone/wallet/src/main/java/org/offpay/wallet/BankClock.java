package org.offpay.wallet;

import java.time.Clock;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.offpay.wallet.store.StoreTransaction;

/**
 * Estimates the bank's time offline. The device's clock may have been corrected since its error was
 * measured, so it is read with and without that error. The earlier plausible reading wins, because
 * a late estimate refuses valid allowances, while the grace period absorbs an early one.
 */
record BankClock(Clock deviceClock, StoreTransaction rows) {
  /** How far a right reading may be before a bank time that is known to have passed. */
  private static final long MAX_LAG_MILLIS = TimeUnit.MINUTES.toMillis(15);

  long estimateTimeMillis() {
    long deviceMillis = deviceClock.millis();
    long latestMillis = getLatestBankTimeMillis();
    return LongStream.of(
            deviceMillis, deviceMillis + Schema.CLOCK_OFFSET_MILLIS.find(rows).orElse(0L))
        .filter(reading -> reading >= latestMillis - MAX_LAG_MILLIS)
        .map(reading -> Math.max(reading, latestMillis))
        .min()
        .orElse(latestMillis);
  }

  /** Returns the device's time, corrected by its error at the last online call. */
  long getCorrectedMillis() {
    return deviceClock.millis() + Schema.CLOCK_OFFSET_MILLIS.find(rows).orElse(0L);
  }

  /** Records the bank's current time, from an online read. */
  void setCurrentTime(long bankTimeMillis) {
    Schema.CLOCK_OFFSET_MILLIS.put(rows, bankTimeMillis - deviceClock.millis());
    Schema.ONLINE_BANK_TIME_MILLIS.put(rows, bankTimeMillis);
    Schema.LATEST_BANK_TIME_MILLIS.put(rows, bankTimeMillis);
  }

  /** Records a time that has passed at the bank, from a verified verdict. */
  void observePastTime(long bankTimeMillis) {
    if (bankTimeMillis > getLatestBankTimeMillis()) {
      Schema.LATEST_BANK_TIME_MILLIS.put(rows, bankTimeMillis);
    }
  }

  /** Discards the times of verdicts, which a stolen key may have set to any value. */
  void discardObservedTimes() {
    Schema.LATEST_BANK_TIME_MILLIS.put(rows, Schema.ONLINE_BANK_TIME_MILLIS.find(rows).orElse(0L));
  }

  private long getLatestBankTimeMillis() {
    return Schema.LATEST_BANK_TIME_MILLIS.find(rows).orElse(0L);
  }
}
