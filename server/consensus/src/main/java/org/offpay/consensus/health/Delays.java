package org.offpay.consensus.health;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * What a replica would add to each commit if it led.
 *
 * @param replicationMillis the round trip and the sync of the last follower that a majority needs
 * @param relayMillis a penalty while most gateways reach the replica only through a relay
 * @param gatewayMillis the round trip of most gateways, if they report one
 */
record Delays(
    long syncMillis,
    long pauseMillis,
    long replicationMillis,
    long relayMillis,
    OptionalLong gatewayMillis) {
  private static final int SLOW_FACTOR = 2;
  private static final long SLOW_MARGIN_MILLIS = 100;

  /** The encoding omits {@code gatewayMillis}, which release 0.6.0 does not expect here. */
  static Delays readFrom(DataInput input) throws IOException {
    return new Delays(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        OptionalLong.empty());
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeLong(syncMillis);
    output.writeLong(pauseMillis);
    output.writeLong(replicationMillis);
    output.writeLong(relayMillis);
  }

  Delays withGatewayMillis(long millis) {
    return new Delays(
        syncMillis, pauseMillis, replicationMillis, relayMillis, OptionalLong.of(millis));
  }

  /** The comparison is of totals, so that two replicas cannot each be slower than the other. */
  boolean isClearlySlowerThan(Delays other) {
    return getTotalMillis(other) > SLOW_FACTOR * other.getTotalMillis(this) + SLOW_MARGIN_MILLIS;
  }

  /** Pauses come first, because they also lengthen the measured syncs and round trips. */
  Slowness findCause(Delays faster) {
    if (pauseMillis - faster.pauseMillis > SLOW_MARGIN_MILLIS) {
      return Slowness.PAUSES;
    } else if (relayMillis > faster.relayMillis) {
      return Slowness.GATEWAYS;
    }
    return syncMillis - faster.syncMillis > getNetworkMillis(faster) - faster.getNetworkMillis(this)
        ? Slowness.DISK
        : Slowness.NETWORK;
  }

  private long getTotalMillis(Delays other) {
    return syncMillis + pauseMillis + getNetworkMillis(other) + relayMillis;
  }

  /** The gateways' round trip counts only if both replicas know theirs. */
  private long getNetworkMillis(Delays other) {
    return replicationMillis + (other.gatewayMillis.isPresent() ? gatewayMillis.orElse(0) : 0);
  }
}
