package org.offpay.gateway.packets;

import org.offpay.protocol.PacketDigest;

/**
 * Decides whether the shared cache is worth its round trip. All gateways always share the same
 * sample of digests, so each one's estimate is independent of what the others have decided.
 */
final class HitRateEstimator {
  private static final int SAMPLE_DIVISOR = 64;
  private static final double SAMPLE_WEIGHT = 1 / 16.0;

  /** A lookup and a store cost about a tenth of a packet's cryptography. */
  private static final double MIN_HIT_RATE = 0.1;

  /** Starts high, because a storm has many copies from its first second. */
  private volatile double hitRate = 0.5;

  static boolean isSampled(PacketDigest digest) {
    return digest.toBytes()[PacketDigest.LENGTH - 1] % SAMPLE_DIVISOR == 0;
  }

  boolean isSharingWorthwhile() {
    return hitRate >= MIN_HIT_RATE;
  }

  /** Records whether another gateway had already received a sampled packet. */
  synchronized void recordSample(boolean isHit) {
    hitRate += SAMPLE_WEIGHT * ((isHit ? 1 : 0) - hitRate);
  }
}
