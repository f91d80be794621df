package org.offpay.gateway.http;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The recent refusals of one event loop that their clients may not have read. A client that
 * disconnects before its next request may have left before the refusal arrived. Confined to that
 * loop.
 */
final class UnconfirmedRefusals {
  /** A client that has stayed for this long has read its refusal. */
  static final long CONFIRMATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** {@code unreadHandler} keeps {@code byteCount} bytes on the heap. */
  record Refusal(int byteCount, Runnable unreadHandler) {}

  private record TimedRefusal(Refusal refusal, long sentAtNanos) {}

  private final long maxBytes;
  private final LongSupplier clockNanos;

  /** Oldest first. */
  private final Map<Object, TimedRefusal> refusalsByConnection = new LinkedHashMap<>();

  private long totalBytes;

  UnconfirmedRefusals(long maxBytes, LongSupplier clockNanos) {
    this.maxBytes = maxBytes;
    this.clockNanos = clockNanos;
  }

  /** Beyond {@code maxBytes}, the oldest refusals count as read. */
  void addRefusal(Object connection, Refusal refusal) {
    removeRefusal(connection);
    refusalsByConnection.put(connection, new TimedRefusal(refusal, clockNanos.getAsLong()));
    totalBytes += refusal.byteCount();
    removeConfirmed();
  }

  /** Returns null if the connection has no refusal, or that counts as read. */
  @Nullable Refusal removeRefusal(Object connection) {
    removeConfirmed();
    TimedRefusal removed = refusalsByConnection.remove(connection);
    if (removed == null) {
      return null;
    }
    totalBytes -= removed.refusal().byteCount();
    return removed.refusal();
  }

  private void removeConfirmed() {
    for (Iterator<TimedRefusal> refusals = refusalsByConnection.values().iterator();
        refusals.hasNext(); ) {
      TimedRefusal oldest = refusals.next();
      if (totalBytes <= maxBytes
          && clockNanos.getAsLong() - oldest.sentAtNanos() < CONFIRMATION_NANOS) {
        return;
      }
      totalBytes -= oldest.refusal().byteCount();
      refusals.remove();
    }
  }
}
