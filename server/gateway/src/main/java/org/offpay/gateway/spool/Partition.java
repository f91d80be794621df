package org.offpay.gateway.spool;

import org.offpay.ledgerclient.PacketCopyCall;

/**
 * What a spooled packet waits for. Each partition has its own cursor, so that one unavailable or
 * saturated shard delays no other.
 *
 * @param id a shard number, or a negative number for the constants
 * @param isOverflow whether it holds refused packets, and not those of the journal
 */
public record Partition(int id, boolean isOverflow) {
  /** Packets that name an unknown key, version or shard, while shard 0 cannot confirm that. */
  public static final Partition UNCONFIRMED = new Partition(-1);

  /** Packets that a gateway had not opened when it stopped, or whose shard is not recorded. */
  public static final Partition UNOPENED = new Partition(PacketCopyCall.Backlog.PARTITION);

  /** Packets that were refused before their shard was known. */
  public static final Partition REFUSED = new Partition(UNOPENED.id, true);

  private static final String SHARD_PREFIX = "shard-";
  private static final String OVERFLOW_PREFIX = "refused-";

  /** A partition of the journal. */
  public Partition(int id) {
    this(id, false);
  }

  static Partition parse(String name) {
    return switch (name) {
      case "unconfirmed" -> UNCONFIRMED;
      case "unopened" -> UNOPENED;
      case "refused" -> REFUSED;
      default ->
          new Partition(
              Integer.parseInt(name.substring(name.indexOf('-') + 1)),
              name.startsWith(OVERFLOW_PREFIX));
    };
  }

  public boolean hasShard() {
    return id >= 0;
  }

  @Override
  public String toString() {
    return switch (id) {
      case -1 -> "unconfirmed";
      case -2 -> isOverflow ? "refused" : "unopened";
      default -> (isOverflow ? OVERFLOW_PREFIX : SHARD_PREFIX) + id;
    };
  }
}
