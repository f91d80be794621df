package org.offpay.consensus.snapshot;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that a running download has yet to write. The replicas of a node share a volume, and
 * often download at the same time. Thread-safe.
 */
final class SpaceReservation implements AutoCloseable {
  /** A full disk would stop the node's other replicas too. */
  private static final double MAX_FREE_SPACE_SHARE = 0.9;

  private static final Set<SpaceReservation> OPEN_RESERVATIONS = ConcurrentHashMap.newKeySet();

  private final Object volume;
  private final AtomicLong remainingBytes = new AtomicLong();

  /** Reservations with an equal {@code volume} compete for space. */
  SpaceReservation(Object volume) {
    this.volume = volume;
  }

  /** Returns whether {@code byteCount} fits in {@code freeBytes} beside the other reservations. */
  boolean tryReserve(long byteCount, long freeBytes) {
    synchronized (SpaceReservation.class) {
      if (byteCount > 0
          && byteCount + getVolumeReservedBytes() > MAX_FREE_SPACE_SHARE * freeBytes) {
        return false;
      }
      remainingBytes.set(byteCount);
      OPEN_RESERVATIONS.add(this);
      return true;
    }
  }

  /** Returns the sum of the open reservations on this one's volume. */
  long getVolumeReservedBytes() {
    return OPEN_RESERVATIONS.stream()
        .filter(other -> other.volume.equals(volume))
        .mapToLong(other -> Math.max(0, other.remainingBytes.get()))
        .sum();
  }

  void recordWrite(long byteCount) {
    remainingBytes.addAndGet(-byteCount);
  }

  @Override
  public void close() {
    OPEN_RESERVATIONS.remove(this);
  }
}
