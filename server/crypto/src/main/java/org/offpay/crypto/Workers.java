package org.offpay.crypto;

import java.util.concurrent.Executor;

/** Threads for cryptography. Work must neither block nor throw, and its caller bounds it. */
public interface Workers extends Executor {
  int getThreadCount();

  void queueWork(long estimatedMicros, Runnable work);

  /** Queues a short step of a wallet's request. */
  @Override
  default void execute(Runnable work) {
    queueWork(100, work);
  }
}
