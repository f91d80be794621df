package org.offpay.rpc.transport;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The verdict cache requests that were written to one connection and are unanswered. A request that
 * has timed out still counts, because TCP still transmits it before any later payment. See
 * journal/overload.md.
 */
final class CacheBacklog {
  static final int WINDOW_BYTES = 32 << 10;

  /** A node answers a cache request as it reads it, so a longer wait means congestion. */
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Request(long callId, int bytes, long writtenNanos) {}

  private final Queue<Request> requests = new ArrayDeque<>();
  private long totalBytes;

  /** {@code callId} must be greater than that of every earlier request. */
  void recordRequest(long callId, int bytes, long nowNanos) {
    requests.add(new Request(callId, bytes, nowNanos));
    totalBytes += bytes;
  }

  /** Records a response of any service: the node has read all requests up to {@code callId}. */
  void recordResponse(long callId) {
    while (!requests.isEmpty() && requests.element().callId() <= callId) {
      totalBytes -= requests.remove().bytes();
    }
  }

  void clear() {
    requests.clear();
    totalBytes = 0;
  }

  boolean isWindowFull() {
    return totalBytes >= WINDOW_BYTES;
  }

  boolean isCongested(long nowNanos) {
    return isWindowFull() && nowNanos - requests.element().writtenNanos() > MAX_DELAY_NANOS;
  }
}
