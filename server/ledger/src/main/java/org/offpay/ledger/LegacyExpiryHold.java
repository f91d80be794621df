package org.offpay.ledger;

import java.util.Objects;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.command.AdvanceExpiry;
import org.offpay.ledger.api.command.SetSilentGateways;
import org.offpay.ledger.store.RowStore;

/**
 * Replays the commands with which leaders of entry formats 3 to 5 kept the expiry time behind the
 * gateways' undecided packets. {@link Expiry} replaces them from format 6.
 */
final class LegacyExpiryHold {
  /** A leader advances expiry every second, so most of a longer gap was an outage. */
  private static final long MAX_COUNTED_GAP_MILLIS = 2_000;

  /** {@code heldMillis} is at most the time with a leader since the expiry time. */
  record State(long updatedAtMillis, long heldMillis) {}

  private final RowStore rows;
  private final ShardClock clock;

  LegacyExpiryHold(RowStore rows, ShardClock clock) {
    this.rows = rows;
    this.clock = clock;
  }

  Done setSilentGateways(SetSilentGateways command) {
    rows.put(Table.SILENT_GATEWAYS.createKey(), Cbor.encode(command));

    return new Done();
  }

  Done advanceExpiry(AdvanceExpiry command) {
    long nowMillis = clock.getConfirmedTimeMillis();
    byte[] key = Table.EXPIRY_HOLD.createKey();
    State state =
        Objects.requireNonNullElse(Rows.read(rows, key, State.class), new State(nowMillis, 0));
    long previousExpiryMillis = clock.getExpiryTimeMillis();
    // A new shard has nothing that could expire, and its lag must not count from 1970.
    clock.advanceExpiryTo(clock.getExpiryTimeMillis() == 0 ? nowMillis : command.limitMillis());
    long elapsedMillis = Math.min(MAX_COUNTED_GAP_MILLIS, nowMillis - state.updatedAtMillis());
    // All of the released interval may have had a leader, and all of the rest may be an outage.
    long releasedMillis = clock.getExpiryTimeMillis() - previousExpiryMillis;
    long heldMillis =
        Math.min(
            Math.max(0, state.heldMillis() + elapsedMillis - releasedMillis),
            nowMillis - clock.getExpiryTimeMillis());
    long excessMillis = Math.max(0, heldMillis - command.maxHoldMillis());
    clock.advanceExpiryTo(clock.getExpiryTimeMillis() + excessMillis);
    rows.put(key, Cbor.encode(new State(nowMillis, heldMillis - excessMillis)));
    return new Done();
  }
}
