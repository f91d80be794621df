package org.offpay.gateway.http;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the bytes of the large requests and responses of one event loop. When they run out, the
 * connections that have waited longest for their clients are evicted, so slow clients cannot lock
 * out fast ones. Confined to the event loop.
 */
final class BufferBudget {
  /** What each connection may hold outside the budget, so that small requests always fit. */
  static final int UNCHARGED_BYTES = 32 << 10;

  private final Set<Lease> evictableLeases = new LinkedHashSet<>();
  private long availableBytes;

  BufferBudget(long maxBytes) {
    availableBytes = maxBytes;
  }

  /** Returns an empty lease. {@code evictor} must close its connection. */
  Lease createLease(Runnable evictor) {
    return new Lease(evictor);
  }

  /** The bytes that one connection holds. */
  final class Lease {
    private final Runnable evictor;
    private int chargedBytes;

    private Lease(Runnable evictor) {
      this.evictor = evictor;
    }

    /**
     * Makes this an evictable lease of {@code byteCount} bytes. Returns false, and leaves it empty,
     * if evicting the others does not make room.
     */
    boolean resize(int byteCount) {
      release();
      int requiredBytes = byteCount - UNCHARGED_BYTES;
      if (requiredBytes <= 0) {
        return true;
      }
      while (availableBytes < requiredBytes) {
        if (evictableLeases.isEmpty()) {
          return false;
        }
        Lease oldest = evictableLeases.iterator().next();
        oldest.release();
        oldest.evictor.run();
      }
      availableBytes -= requiredBytes;
      chargedBytes = requiredBytes;
      evictableLeases.add(this);
      return true;
    }

    /** Prevents eviction while the request waits for the server, not for its client. */
    void pin() {
      if (chargedBytes > 0) {
        evictableLeases.remove(this);
      }
    }

    void release() {
      pin();
      availableBytes += chargedBytes;
      chargedBytes = 0;
    }
  }
}
