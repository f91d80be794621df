package org.offpay.gateway.budget;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of the requests in progress, each from its first byte to its response.
 * Thread-safe.
 */
public final class ByteBudget {
  /** Approximates the objects of a request, so that the budget also bounds their number. */
  static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  /** A client that is this late can lose its lease to another. */
  static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  // Progress shows only after a whole TLS record, for which a slow link needs seconds.
  private static final int TLS_RECORD_BYTES = 16 << 10;
  private static final int MIN_BYTES_PER_SECOND = 4 << 10;

  /** A client is also late if it would need longer than this at its rate so far. */
  private static final long MAX_TRANSFER_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A small request may evict a client that has had this time, even one that is not late. */
  private static final long MIN_TRANSFER_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A client can send this much while the gateway does not read, into the sockets' buffers. */
  private static final int SOCKET_BUFFER_BYTES = 48 << 10;

  /** The time in which the gateway reads those bytes. */
  private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final int MAX_SMALL_REQUEST_BYTES = 32 << 10;

  private static final int HEADROOM_FACTOR = 256;

  /** The objects of a request in progress take up to three times its bytes. */
  private static final int HEAP_DIVISOR = 4;

  private static final long MAX_TOTAL_BYTES = 1 << 30;

  private static final int PAGE_ITEM_BYTES = 512;
  private static final int MAX_PAGE_BYTES = 512 << 10;

  private final Map<WorkClass, Share> shares = new EnumMap<>(WorkClass.class);
  private final LongSupplier clockNanos;

  public ByteBudget(long totalBytes, LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    for (WorkClass workClass : WorkClass.values()) {
      shares.put(workClass, new Share(totalBytes * workClass.weight / WorkClass.TOTAL_WEIGHT));
    }
  }

  /** Returns a budget that fits this process's heap. */
  public static ByteBudget createForHeap() {
    return new ByteBudget(
        Math.min(MAX_TOTAL_BYTES, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR),
        System::nanoTime);
  }

  /**
   * Returns whether {@code byteCount} fits into a space of {@code capacityBytes}. It must leave a
   * multiple of itself free, or half of the space, so large requests cannot lock out small ones.
   */
  public static boolean hasRoom(long byteCount, long usedBytes, long capacityBytes) {
    return usedBytes + byteCount + Math.min(capacityBytes / 2, HEADROOM_FACTOR * byteCount)
        <= capacityBytes;
  }

  /** Returns the charge for reading a page of at most {@code itemLimit} items. */
  public static long estimatePageBytes(int itemLimit) {
    return Math.min(MAX_PAGE_BYTES, (long) itemLimit * PAGE_ITEM_BYTES);
  }

  public void registerMetrics(MeterRegistry registry) {
    shares.forEach(
        (workClass, share) ->
            Gauge.builder("offpay.gateway.budget.used.ratio", share::getUsedRatio)
                .description("Used part of a work class's share of the byte budget")
                .tag("class", workClass.name().toLowerCase(Locale.ROOT))
                .register(registry));
  }

  public double getUsedRatio(WorkClass workClass) {
    return requireNonNull(shares.get(workClass)).getUsedRatio();
  }

  /** Returns a lease of no bytes. */
  public Lease createLease(WorkClass workClass) {
    return new Lease(requireNonNull(shares.get(workClass)));
  }

  /** Returns a lease of {@code byteCount} bytes, or null if the share has no room for it. */
  public @Nullable Lease tryReserve(WorkClass workClass, long byteCount) {
    Lease lease = createLease(workClass);
    return lease.tryResize(byteCount) ? lease : null;
  }

  /** Its monitor also guards its leases. */
  private static final class Share {
    final long capacityBytes;

    /** The leases that wait for their clients, oldest first. */
    final Set<Lease> evictableLeases = new LinkedHashSet<>();

    /** The same leases, in the order in which their clients become late. */
    final NavigableSet<Lease> leasesByDeadline =
        new TreeSet<>(
            (first, second) ->
                first.deadlineNanos == second.deadlineNanos
                    ? Long.compare(first.sequence, second.sequence)
                    : Long.signum(first.deadlineNanos - second.deadlineNanos));

    long nextSequence;
    long usedBytes;

    /** The part of {@code usedBytes} that {@link Lease#tryResizePartial} has charged. */
    long partialBytes;

    Share(long capacityBytes) {
      this.capacityBytes = capacityBytes;
    }

    synchronized double getUsedRatio() {
      return (double) usedBytes / capacityBytes;
    }
  }

  /** The bytes that one request holds. */
  public final class Lease {
    private final Share share;
    private long chargedBytes;
    private long partialBytes;
    private @Nullable Runnable evictor;
    private long evictableSinceNanos;
    private long deadlineNanos;
    private long sequence;
    private long waitNanos;

    private Lease(Share share) {
      this.share = share;
    }

    /** Returns false, and changes nothing, if evicting stalled clients does not make room. */
    public boolean tryResize(long byteCount) {
      return tryResizeIf(
          byteCount,
          byteCount <= MAX_SMALL_REQUEST_BYTES,
          requiredBytes ->
              hasRoom(requiredBytes, share.usedBytes - chargedBytes, share.capacityBytes));
    }

    /**
     * Charges the part of a body that has arrived, when there is no room for all of it. Such parts
     * take at most a quarter of the share, so some whole bodies always fit, and they leave another
     * quarter to small requests.
     */
    public boolean tryResizePartial(long byteCount) {
      synchronized (share) {
        long quarterBytes = share.capacityBytes / 4;
        boolean isCharged =
            tryResizeIf(
                byteCount,
                /* isSmallRequest= */ false,
                requiredBytes ->
                    share.partialBytes - partialBytes + requiredBytes <= quarterBytes
                        && share.usedBytes - chargedBytes + requiredBytes <= 3 * quarterBytes);
        if (isCharged) {
          setPartialBytes(chargedBytes);
        }
        return isCharged;
      }
    }

    /** For a stopping gateway, whose other shares are idle: admits up to 1.5 times the share. */
    public boolean tryResizeAtStop(long byteCount) {
      return tryResizeIf(
          byteCount,
          /* isSmallRequest= */ false,
          requiredBytes ->
              share.usedBytes - chargedBytes + requiredBytes <= 3 * share.capacityBytes / 2);
    }

    private boolean tryResizeIf(long byteCount, boolean isSmallRequest, LongPredicate hasRoom) {
      long requiredBytes = byteCount + REQUEST_OVERHEAD_BYTES;
      synchronized (share) {
        while (requiredBytes > chargedBytes && !hasRoom.test(requiredBytes)) {
          if (!evictLease(isSmallRequest)) {
            return false;
          }
        }
        forceResize(byteCount);
        return true;
      }
    }

    private void setPartialBytes(long byteCount) {
      share.partialBytes += byteCount - partialBytes;
      partialBytes = byteCount;
    }

    /** Charges {@code byteCount} even beyond the share, which then admits nothing else. */
    public void forceResize(long byteCount) {
      synchronized (share) {
        share.usedBytes += byteCount + REQUEST_OVERHEAD_BYTES - chargedBytes;
        chargedBytes = byteCount + REQUEST_OVERHEAD_BYTES;
        setPartialBytes(0);
      }
    }

    /**
     * Marks the request as waiting for its client, which has just reached {@code transferredBytes}
     * of at most {@code totalBytes}. {@code evictor} runs on any thread, must not block, and must
     * close the connection.
     */
    public void allowEviction(Runnable evictor, int transferredBytes, int totalBytes) {
      long nowNanos = clockNanos.getAsLong();
      long nextRecordNanos =
          TimeUnit.SECONDS.toNanos(
              Math.min(totalBytes - transferredBytes, TLS_RECORD_BYTES) / MIN_BYTES_PER_SECOND);
      long nanosPerByte = MAX_TRANSFER_NANOS / Math.max(1, totalBytes);
      synchronized (share) {
        long stallNanos = STALL_NANOS + nextRecordNanos;
        if (this.evictor == null) {
          stallNanos -= waitNanos;
          this.evictor = evictor;
          evictableSinceNanos = nowNanos;
          sequence = share.nextSequence++;
          share.evictableLeases.add(this);
        }
        share.leasesByDeadline.remove(this);
        long countedWaitNanos =
            Math.min(waitNanos, MIN_TRANSFER_NANOS + nanosPerByte * SOCKET_BUFFER_BYTES);
        long elapsedNanos = nowNanos - evictableSinceNanos;
        long remainingNanos =
            MIN_TRANSFER_NANOS + nanosPerByte * transferredBytes - elapsedNanos - countedWaitNanos;
        deadlineNanos =
            nowNanos
                + Math.max(CATCH_UP_NANOS - elapsedNanos, Math.min(stallNanos, remainingNanos));
        share.leasesByDeadline.add(this);
      }
    }

    /**
     * Counts the time for which the request waited unread against a client that sent too little.
     */
    public void recordWait(long durationNanos) {
      synchronized (share) {
        waitNanos = durationNanos;
      }
    }

    /** Marks the request as waiting for the gateway. */
    public void preventEviction() {
      synchronized (share) {
        waitNanos = 0;
        if (evictor != null) {
          evictor = null;
          share.evictableLeases.remove(this);
          share.leasesByDeadline.remove(this);
        }
      }
    }

    /** Idempotent. */
    public void release() {
      synchronized (share) {
        preventEviction();
        share.usedBytes -= chargedBytes;
        chargedBytes = 0;
        setPartialBytes(0);
      }
    }

    private boolean evictLease(boolean isSmallRequest) {
      if (share.evictableLeases.isEmpty()) {
        return false;
      }
      long nowNanos = clockNanos.getAsLong();
      Lease oldest = share.evictableLeases.iterator().next();
      Lease victim = nowNanos - oldest.deadlineNanos >= 0 ? oldest : share.leasesByDeadline.first();
      if (nowNanos - victim.deadlineNanos < 0) {
        if (!isSmallRequest || nowNanos - oldest.evictableSinceNanos < MIN_TRANSFER_NANOS) {
          return false;
        }
        victim = oldest;
      }
      if (victim == this) {
        return false;
      }
      Runnable victimEvictor = requireNonNull(victim.evictor);
      victim.release();
      victimEvictor.run();
      return true;
    }
  }
}
