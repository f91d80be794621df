package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.Command;

/**
 * One entry of a shard's log: {@code version:u8 holds_expiry:u8 time:i64 [leader_elapsed:u16]
 * count:i32 (length:i32 command)*}, then payments. An entry with neither commands nor payments is a
 * tick.
 *
 * @param timeMillis the shard's time, or the leader's prediction of it if an {@code AdvanceClock}
 *     among the commands sets it
 * @param holdsExpiry false only from leaders before release 0.5.0, whose entries set the expiry
 *     time to the shard's time
 * @param leaderElapsedMillis the leader's monotonic time since its previous entry of the same term;
 *     0 before format 6
 */
record LogEntry(
    int formatVersion,
    long timeMillis,
    boolean holdsExpiry,
    int leaderElapsedMillis,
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
    int leaderElapsedMillis = version >= EntryFormat.V6 ? buffer.getChar() : 0;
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
        leaderElapsedMillis,
        commands,
        new PaymentDecoder(version, timeMillis, buffer));
  }
}
