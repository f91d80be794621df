package org.offpay.consensus.health;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * What a replica would add to each commit if it led.
 *
 * @param replicationMillis the round trip and the sync of the last follower that a majority needs
 * @param relayMillis a penalty while most gateways reach the replica only through a relay
 */
record Delays(long syncMillis, long pauseMillis, long replicationMillis, long relayMillis) {
  private static final int SLOW_FACTOR = 2;
  private static final long SLOW_MARGIN_MILLIS = 100;

  static Delays readFrom(DataInput input) throws IOException {
    return new Delays(input.readLong(), input.readLong(), input.readLong(), input.readLong());
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeLong(syncMillis);
    output.writeLong(pauseMillis);
    output.writeLong(replicationMillis);
    output.writeLong(relayMillis);
  }

  /** The comparison is of totals, so that two replicas cannot each be slower than the other. */
  boolean isClearlySlowerThan(Delays other) {
    return getTotalMillis() > SLOW_FACTOR * other.getTotalMillis() + SLOW_MARGIN_MILLIS;
  }

  /** Pauses come first, because they also lengthen the measured syncs and round trips. */
  Slowness findCause(Delays faster) {
    if (pauseMillis - faster.pauseMillis > SLOW_MARGIN_MILLIS) {
      return Slowness.PAUSES;
    } else if (relayMillis > faster.relayMillis) {
      return Slowness.GATEWAYS;
    }
    return syncMillis - faster.syncMillis > replicationMillis - faster.replicationMillis
        ? Slowness.DISK
        : Slowness.NETWORK;
  }

  private long getTotalMillis() {
    return syncMillis + pauseMillis + replicationMillis + relayMillis;
  }
}
