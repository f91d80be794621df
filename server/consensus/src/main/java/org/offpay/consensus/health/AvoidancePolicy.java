package org.offpay.consensus.health;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica is avoided as leader. It compares the replica with the other members
 * instead of with a fixed limit, so nobody is avoided if all are equally slow. Thread-safe.
 */
final class AvoidancePolicy {
  /** Longer than the age of a member's report, so a slowdown of all members is seen as one. */
  private static final long MIN_SLOW_MILLIS = 800;

  /** Time alone would count a pause of this process. */
  private static final int MIN_SLOW_CHECK_COUNT = 3;

  private static final long RECOVERY_MILLIS = 10_000;

  private long slowSinceMillis;
  private int slowCheckCount;
  private long avoidedUntilMillis;
  private @Nullable Slowness cause;

  /** Returns the members that have been clearly faster for long enough to take over. */
  synchronized Set<Integer> compareDelays(
      Delays own, Map<Integer, Delays> members, long nowMillis) {
    Map<Integer, Delays> faster = new HashMap<>(members);
    faster.values().removeIf(member -> !own.isClearlySlowerThan(member));
    if (faster.isEmpty()) {
      slowCheckCount = 0;
      return Set.of();
    }
    if (slowCheckCount == 0) {
      slowSinceMillis = nowMillis;
    }
    slowCheckCount = Math.min(slowCheckCount + 1, MIN_SLOW_CHECK_COUNT);
    if (slowCheckCount < MIN_SLOW_CHECK_COUNT || nowMillis - slowSinceMillis < MIN_SLOW_MILLIS) {
      return Set.of();
    }
    recordSlowness(own.findCause(faster.values().iterator().next()), nowMillis);
    return faster.keySet();
  }

  synchronized void recordSlowness(Slowness slowness, long nowMillis) {
    cause = slowness;
    avoidedUntilMillis = nowMillis + RECOVERY_MILLIS;
  }

  /** Returns the latest cause until the replica has been healthy for a while. */
  synchronized Optional<Slowness> findSlowness(long nowMillis) {
    return nowMillis < avoidedUntilMillis ? Optional.ofNullable(cause) : Optional.empty();
  }
}
