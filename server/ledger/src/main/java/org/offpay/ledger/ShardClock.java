package org.offpay.ledger;

import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.store.RowStore;

/** A shard's {@link ClockState} and expiry time, which change only through the log. */
final class ShardClock {
  private volatile ClockState state;
  private long timeMillis;
  private long expiryTimeMillis;
  private long graceEndMillis;

  ShardClock(ShardRow stored, RowStore rows) {
    ClockState storedState = Rows.read(rows, Table.CLOCK.createKey(), ClockState.class);
    timeMillis = stored.timeMillis();
    expiryTimeMillis = stored.expiryTimeMillis();
    state = storedState == null ? new ClockState(timeMillis, 0, 0, 0) : storedState;
  }

  /** Thread-safe. */
  ClockState getState() {
    return state;
  }

  long getTimeMillis() {
    return timeMillis;
  }

  /** Returns a time that never decreases, and that no step of the clocks has advanced. */
  long getConfirmedTimeMillis() {
    return state.confirmedMillis() == 0 ? timeMillis : state.confirmedMillis();
  }

  /** Returns the time that upload deadlines and retention are compared with. */
  long getExpiryTimeMillis() {
    return expiryTimeMillis;
  }

  /** Returns the end of a restore's grace period, or 0 outside of one. */
  long getPendingGraceEndMillis() {
    return getConfirmedTimeMillis() < graceEndMillis ? graceEndMillis : 0;
  }

  /** Suspends expiry for the grace period after a restore. */
  void holdExpiryUntil(long endMillis) {
    graceEndMillis = endMillis;
  }

  /** Applies the entry's {@link AdvanceClock} commands or, if it has none, its time. */
  void advanceTo(LogEntry entry, int format) {
    ClockState next = state;
    for (Command<?> command : entry.commands()) {
      if (command instanceof AdvanceClock reading) {
        next = next.advance(reading, format);
      }
    }
    if (entry.commands().stream().noneMatch(AdvanceClock.class::isInstance)) {
      next =
          new ClockState(
              Math.max(timeMillis, entry.timeMillis()),
              next.confirmedMillis(),
              next.bootId(),
              next.uptimeMillis());
    }
    state = next;
    timeMillis = next.timeMillis();
  }

  void raiseExpiryTime(long minMillis) {
    expiryTimeMillis = Math.max(expiryTimeMillis, minMillis);
  }

  /**
   * The rule before {@link Expiry}: advances the expiry time to {@code limitMillis}, or to the
   * confirmed time if that is earlier.
   */
  void advanceExpiryTo(long limitMillis) {
    if (getPendingGraceEndMillis() == 0) {
      raiseExpiryTime(Math.min(getConfirmedTimeMillis(), limitMillis));
    }
  }

  /** Writes no row before the first {@link AdvanceClock}, since earlier releases have none. */
  void flush(RowStore rows) {
    if (state.confirmedMillis() != 0) {
      rows.put(Table.CLOCK.createKey(), Cbor.encode(state));
    }
  }
}
