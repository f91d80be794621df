package org.offpay.gateway.spool;

/**
 * What a spooled packet waits for. Each partition has its own size limit and is replayed on its
 * own, so that one unavailable shard delays no other.
 *
 * @param id a shard number, or a negative number for the constants
 */
public record Partition(int id) {
  /** Packets that name an unknown key, version or shard, while shard 0 cannot confirm that. */
  public static final Partition UNCONFIRMED = new Partition(-1);

  /** Packets that were refused for overload, but whose sender had disconnected. */
  public static final Partition UNOPENED = new Partition(-2);

  private static final String SHARD_PREFIX = "shard-";

  static Partition parse(String name) {
    return switch (name) {
      case "unconfirmed" -> UNCONFIRMED;
      case "unopened" -> UNOPENED;
      default -> new Partition(Integer.parseInt(name.substring(SHARD_PREFIX.length())));
    };
  }

  @Override
  public String toString() {
    if (id >= 0) {
      return SHARD_PREFIX + id;
    }
    return equals(UNCONFIRMED) ? "unconfirmed" : "unopened";
  }
}
