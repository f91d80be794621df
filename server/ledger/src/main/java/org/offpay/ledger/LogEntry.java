package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.Command;

/**
 * One entry of a shard's log: {@code version:u8 holds_expiry:u8 time:i64 count:i32 (length:i32
 * command)*}, then payments. An entry with neither commands nor payments is a tick.
 *
 * @param timeMillis the shard's time, or the leader's prediction of it if an {@code AdvanceClock}
 *     among the commands sets it
 * @param holdsExpiry whether the entry leaves the shard's expiry time where it is
 */
record LogEntry(
    int formatVersion,
    long timeMillis,
    boolean holdsExpiry,
    List<Command<?>> commands,
    PaymentDecoder payments) {
  static LogEntry decode(ByteBuffer encoded) {
    ByteBuffer buffer = encoded.slice();
    byte version = buffer.get();
    if (version < LogEntryEncoder.PLAIN_FORMAT || version > LogEntryEncoder.LATEST_FORMAT) {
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
    return new LogEntry(
        version,
        timeMillis,
        holdsExpiry,
        commands,
        new PaymentDecoder(version, timeMillis, buffer));
  }
}
