package org.offpay.gateway.peers;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Connects a {@link PeerMonitor} with the threads that serve phones. Thread-safe. */
public final class GatewayAdvice {
  private static final byte[] PROBE = new byte[PeerStatus.PROBE_LENGTH];

  private final LongAdder uploadCount = new LongAdder();
  private final LongAdder serviceNanos = new LongAdder();
  private volatile long avoidedMask;
  private volatile byte @Nullable [] encodedStatus;

  /** Returns whether the plaintext of a datagram is another gateway's probe. */
  public static boolean isProbe(byte[] plaintext) {
    return Arrays.equals(plaintext, PROBE);
  }

  /** Returns the answer to a probe, or null if no monitor has started. */
  public byte @Nullable [] getEncodedStatus() {
    return encodedStatus;
  }

  /** Returns the {@code avoided_gateways} of a sync response. */
  public long getAvoidedMask() {
    return avoidedMask;
  }

  /** Records the time from an upload's arrival to its results. */
  public void recordServiceTime(long nanos) {
    serviceNanos.add(nanos);
    uploadCount.increment();
  }

  /** Returns the mean since the last call, or {@link PeerStatus#UNKNOWN}. */
  int takeServiceMillis() {
    long count = uploadCount.sumThenReset();
    return count == 0
        ? PeerStatus.UNKNOWN
        : (int) TimeUnit.NANOSECONDS.toMillis(serviceNanos.sumThenReset() / count);
  }

  void publish(PeerStatus status, long newAvoidedMask) {
    encodedStatus = status.encode();
    avoidedMask = newAvoidedMask;
  }
}
