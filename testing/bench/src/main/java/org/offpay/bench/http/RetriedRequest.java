package org.offpay.bench.http;

import org.offpay.client.ApiCall;

/** A request that is repeated until it completes. One I/O thread calls all of its methods. */
public interface RetriedRequest {
  /** Returns whether the connection is closed as soon as the request is written. */
  default boolean isHangup() {
    return false;
  }

  /** Returns the request of the next attempt. */
  ApiCall<?> createCall();

  /** Notes that an attempt or a datagram is about to go to {@code gateway}. */
  default void handleSend(int gateway) {}

  /** Takes the result of an attempt, and returns whether the operation is complete. */
  boolean handleAttempt(Attempt attempt);

  /** Ends the operation without a result, because the cluster has stopped answering. */
  void abandon(Attempt lastAttempt);
}
