package org.offpay.bench.workload;

import static org.offpay.bench.workload.FieldChecks.checkRange;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * A fault that hits {@code count} servers or sites during the timed run and is undone afterwards.
 */
public record Fault(
    @JsonProperty("at_s") double atSeconds,
    Action action,
    Target target,
    int count,
    @JsonProperty("duration_s") double durationSeconds) {

  /** What happens to the process. */
  public enum Action {
    KILL,
    PAUSE,
    PARTITION,
    /** A node is cut off from the gateways only. */
    ISOLATE,
    DELAY,
    SLOW_DISK,
    STUTTER,
    /** Kill, then restart with an empty disk. */
    WIPE,
    /** Kill, then restart with a copy of the disk from before the timed run. */
    ROLLBACK,
    /** Silence toward everyone, then a restart as after a reboot. */
    POWER_LOSS;

    /**
     * Returns whether the process still counts as available, so that it excuses no late payment.
     */
    public boolean isSlowdown() {
      return this == DELAY || this == SLOW_DISK || this == STUTTER;
    }
  }

  /** A node that leads a shard, the busiest gateway, or every server of a leader's zone. */
  public enum Target {
    NODE,
    GATEWAY,
    SITE
  }

  public Fault {
    checkRange("faults.at_s", atSeconds, 0, Workload.MAX_DURATION_SECONDS);
    checkRange("faults.count", count, 1, 1000);
    checkRange("faults.duration_s", durationSeconds, 0, Workload.MAX_DURATION_SECONDS);
  }

  public boolean isActiveAt(double seconds) {
    return seconds == atSeconds || (seconds > atSeconds && seconds < getEndSeconds());
  }

  /** Returns when the fault is undone, in seconds into the timed run. */
  public double getEndSeconds() {
    return atSeconds + durationSeconds;
  }
}
