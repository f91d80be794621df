package org.offpay.simulator.schedule;

import java.util.SplittableRandom;
import org.offpay.relay.wire.ItemIds;

/** The independent random streams. Each value is a hash of the seed and two coordinates. */
public enum Draw {
  AREA,
  BATTERY,
  BEHAVIOR,
  CLOCK_ERROR,
  CLONE,
  COMMUTER,
  COVERAGE,
  DEVICE,
  ITINERARY,
  KILL,
  TRACE_CONTACT;

  public SplittableRandom createRandom(long seed, long first, long second) {
    return new SplittableRandom(
        combineHash(combineHash(combineHash(seed, name().hashCode()), first), second));
  }

  public boolean drawBoolean(double probability, long seed, long first, long second) {
    return createRandom(seed, first, second).nextDouble() < probability;
  }

  private static long combineHash(long hash, long value) {
    return ItemIds.mixBits(ItemIds.mixBits(hash) + value);
  }
}
