package org.offpay.radio;

/** The radio's thread and monotonic clock. Wallet calls run on it, so it is not a UI thread. */
public interface RadioScheduler {
  long getElapsedMillis();

  /** Runs {@code task} later, never within this call. Tasks of equal delay keep their order. */
  void scheduleTask(long delayMillis, Runnable task);
}
