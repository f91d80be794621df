package org.offpay.ledger;

import java.util.Objects;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.command.ControlExpiry;
import org.offpay.ledger.api.command.SetExpiryMargin;
import org.offpay.ledger.api.query.ExpiryState;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.Allowance;

/**
 * Enforces upload deadlines one margin late, from entry format 6. A gateway that holds a timely
 * packet thus has the margin to get it decided, and no shard waits for a gateway. Each entry sets
 *
 * <pre>
 * cursor      = max(cursor, min(shard_time, cursor + 1.1 * leader_elapsed))
 * expiry_time = max(expiry_time, cursor - margin)
 * </pre>
 *
 * <p>The cursor advances only while the shard has a leader, so an outage does not use up the
 * margin. The further 10% close the resulting lag. Clocks that are ahead gain no more, so they must
 * stay wrong for ten margins before anything expires early. Both times stand still while an
 * operator has stopped expiry, and in the grace period of a restore.
 */
final class Expiry {
  /** The cursor gains 1 ms in this many on the leaders' elapsed time. */
  private static final long GAIN_PERIOD_MILLIS = 10;

  /**
   * @param cursorMillis 0 before the first entry of format 6
   * @param remainderMillis the elapsed time that has not yet yielded a millisecond of gain
   */
  record Row(
      long cursorMillis,
      long remainderMillis,
      long marginMillis,
      long policyVersion,
      boolean isStopped) {}

  private final ShardClock clock;
  private long cursorMillis;
  private long remainderMillis;
  private long marginMillis;
  private long policyVersion;
  private boolean isStopped;

  Expiry(RowStore rows, ShardClock clock) {
    this.clock = clock;
    Row stored =
        Objects.requireNonNullElse(
            Rows.read(rows, Table.EXPIRY.createKey(), Row.class),
            new Row(0, 0, Allowance.DEFAULT_EXPIRY_MARGIN_MILLIS, 0, false));
    cursorMillis = stored.cursorMillis();
    remainderMillis = stored.remainderMillis();
    marginMillis = stored.marginMillis();
    policyVersion = stored.policyVersion();
    isStopped = stored.isStopped();
  }

  /** Applies the rule for one entry of a shard that has reached format 6. */
  void advance(long leaderElapsedMillis) {
    cursorMillis = getCursorMillis();
    if (isRunning()) {
      long uncountedMillis = remainderMillis + leaderElapsedMillis;
      remainderMillis = uncountedMillis % GAIN_PERIOD_MILLIS;
      long limitMillis = cursorMillis + leaderElapsedMillis + uncountedMillis / GAIN_PERIOD_MILLIS;
      moveCursorTo(Math.min(clock.getTimeMillis(), limitMillis));
    }
  }

  Done setMargin(SetExpiryMargin command) {
    if (command.policyVersion() > policyVersion) {
      policyVersion = command.policyVersion();
      marginMillis = command.marginMillis();
    }
    return new Done();
  }

  /** A restore can lose the policy that this shard's margin is from, so any version replaces it. */
  void resetPolicyVersion() {
    policyVersion = -1;
  }

  ExpiryState applyControl(ControlExpiry command) {
    if (command.action() != ControlExpiry.Action.ADVANCE) {
      isStopped = command.action() == ControlExpiry.Action.STOP;
    } else if (isRunning()) {
      moveCursorTo(clock.getConfirmedTimeMillis());
    }
    return getState();
  }

  ExpiryState getState() {
    return new ExpiryState(
        clock.getExpiryTimeMillis(),
        Math.max(0, clock.getTimeMillis() - getCursorMillis()),
        marginMillis,
        policyVersion,
        isStopped,
        clock.getPendingGraceEndMillis());
  }

  /** Call it only from format 6, because replicas of earlier releases lack the row. */
  void flush(RowStore rows) {
    rows.put(
        Table.EXPIRY.createKey(),
        Cbor.encode(
            new Row(cursorMillis, remainderMillis, marginMillis, policyVersion, isStopped)));
  }

  private boolean isRunning() {
    return !isStopped && clock.getPendingGraceEndMillis() == 0;
  }

  /**
   * An upgraded shard starts at its expiry time, which precedes the arrival of every packet that a
   * gateway still holds. A new shard has none.
   */
  private long getCursorMillis() {
    if (cursorMillis != 0) {
      return cursorMillis;
    }
    return clock.getExpiryTimeMillis() != 0
        ? clock.getExpiryTimeMillis()
        : clock.getConfirmedTimeMillis();
  }

  private void moveCursorTo(long targetMillis) {
    cursorMillis = Math.max(getCursorMillis(), targetMillis);
    clock.raiseExpiryTime(cursorMillis - marginMillis);
  }
}
