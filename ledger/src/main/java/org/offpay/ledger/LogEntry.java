package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.Command;

/**
 * One entry of a shard's log: a time, then commands, then payments. An entry with neither is a
 * tick.
 *
 * @param timeMillis the time that a majority of the group's clocks has reached
 * @param holdsExpiry whether the entry leaves the shard's expiry time where it is
 * @param payments payments of {@link Decision#PAYMENT_LENGTH} bytes each, from index 0
 */
public record LogEntry(
    long timeMillis, boolean holdsExpiry, List<Command<?>> commands, ByteBuffer payments) {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_LENGTH = 2 + Long.BYTES + Integer.BYTES;

  /**
   * Encodes all of an entry but its payments. The caller fills the rest of the returned heap buffer
   * with {@code paymentCount} payments and flips it.
   *
   * @param commands each as {@link ShardCodec#encodeRequest} returns it
   */
  public static ByteBuffer allocate(
      long timeMillis, boolean holdsExpiry, List<byte[]> commands, int paymentCount) {
    int length = HEADER_LENGTH + paymentCount * Decision.PAYMENT_LENGTH;
    for (byte[] command : commands) {
      length += Integer.BYTES + command.length;
    }
    ByteBuffer buffer = ByteBuffer.allocate(length);
    buffer
        .put(FORMAT_VERSION)
        .put((byte) (holdsExpiry ? 1 : 0))
        .putLong(timeMillis)
        .putInt(commands.size());
    for (byte[] command : commands) {
      buffer.putInt(command.length).put(command);
    }
    return buffer;
  }

  static LogEntry decode(ByteBuffer encoded) {
    ByteBuffer buffer = encoded.slice();
    byte version = buffer.get();
    if (version != FORMAT_VERSION) {
      throw new IllegalArgumentException("unknown log entry format version " + version);
    }
    boolean holdsExpiry = buffer.get() != 0;
    long timeMillis = buffer.getLong();
    List<Command<?>> commands = new ArrayList<>();
    for (int remaining = buffer.getInt(); remaining > 0; remaining--) {
      byte[] command = new byte[buffer.getInt()];
      buffer.get(command);
      commands.add((Command<?>) ShardCodec.decodeRequest(command));
    }
    return new LogEntry(timeMillis, holdsExpiry, commands, buffer.slice());
  }
}
