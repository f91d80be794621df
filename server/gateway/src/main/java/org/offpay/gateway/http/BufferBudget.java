package org.offpay.gateway.http;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds the bytes that one event loop's requests hold. When they run out, the requests that have
 * waited longest for their clients are evicted, so slow clients cannot lock out fast ones. Confined
 * to the event loop.
 */
final class BufferBudget {
  private final Set<Lease> evictableLeases = new LinkedHashSet<>();
  private long availableBytes;

  BufferBudget(long maxBytes) {
    availableBytes = maxBytes;
  }

  /** Opens an evictable lease. {@code evictor} must close its connection. */
  Lease openLease(Runnable evictor) {
    Lease lease = new Lease(evictor);
    lease.setEvictable(true);
    return lease;
  }

  /** The bytes of one request. */
  final class Lease {
    private final Runnable evictor;
    private long byteCount;
    private boolean isReleased;

    private Lease(Runnable evictor) {
      this.evictor = evictor;
    }

    /** Returns false if this lease has ended, or evicting the others would not make room. */
    boolean reserveBytes(int count) {
      while (!isReleased && availableBytes < count) {
        Optional<Lease> oldest =
            evictableLeases.stream().filter(lease -> lease != this).findFirst();
        if (oldest.isEmpty()) {
          return false;
        }
        oldest.get().release();
        oldest.get().evictor.run();
      }
      if (isReleased) {
        return false;
      }
      availableBytes -= count;
      byteCount += count;
      return true;
    }

    /** A lease is evictable while its request waits for the client, not for the cluster. */
    void setEvictable(boolean isEvictable) {
      if (isEvictable && !isReleased) {
        evictableLeases.add(this);
      } else {
        evictableLeases.remove(this);
      }
    }

    void release() {
      isReleased = true;
      evictableLeases.remove(this);
      availableBytes += byteCount;
      byteCount = 0;
    }
  }
}
