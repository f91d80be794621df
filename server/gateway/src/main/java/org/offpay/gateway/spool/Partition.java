package org.offpay.gateway.spool;

import org.offpay.ledgerclient.PacketCopyCall;

/**
 * What a spooled packet waits for. Each partition is replayed on its own, so that one unavailable
 * shard delays no other.
 *
 * @param id a shard number, or a negative number for the constants
 */
public record Partition(int id) {
  /** Packets that name an unknown key, version or shard, while shard 0 cannot confirm that. */
  public static final Partition UNCONFIRMED = new Partition(-1);

  /** Packets that wait for capacity, and whose sender can no longer be refused. */
  public static final Partition UNOPENED = new Partition(PacketCopyCall.Backlog.PARTITION);

  /** Packets whose sender was refused, but may never return. They wait for spare capacity. */
  public static final Partition REFUSED = new Partition(-3);

  private static final String SHARD_PREFIX = "shard-";

  static Partition parse(String name) {
    return switch (name) {
      case "unconfirmed" -> UNCONFIRMED;
      case "unopened" -> UNOPENED;
      case "refused" -> REFUSED;
      default -> new Partition(Integer.parseInt(name.substring(SHARD_PREFIX.length())));
    };
  }

  @Override
  public String toString() {
    return switch (id) {
      case -1 -> "unconfirmed";
      case -2 -> "unopened";
      case -3 -> "refused";
      default -> SHARD_PREFIX + id;
    };
  }
}
