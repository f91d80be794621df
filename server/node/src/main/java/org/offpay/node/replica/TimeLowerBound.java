package org.offpay.node.replica;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.offpay.ledger.ClockState;
import org.offpay.ledger.api.command.AdvanceClock;

/**
 * A time that has certainly passed: the latest confirmed time that this machine has seen, plus its
 * uptime since. With it, a leader regains the interval since the last entry of a leader on another
 * machine, without trusting a wall clock. Thread-safe.
 */
public final class TimeLowerBound {
  private final AtomicLong minBootTimeMillis = new AtomicLong();

  /** Notes that {@code confirmedMillis} had passed at {@code uptimeMillis}. */
  public void recordTime(long confirmedMillis, long uptimeMillis) {
    minBootTimeMillis.accumulateAndGet(confirmedMillis - uptimeMillis, Math::max);
  }

  /** Returns the bound at {@code uptimeMillis}, or 0 if none is known. */
  public long getTimeMillis(long uptimeMillis) {
    long bootTimeMillis = minBootTimeMillis.get();
    return bootTimeMillis == 0 ? 0 : bootTimeMillis + uptimeMillis;
  }

  /**
   * Returns the commands that apply {@code reading} to {@code state}, and raise its confirmed time
   * to this bound as far as the wall clock of {@code reading} agrees.
   */
  public List<AdvanceClock> createReadings(ClockState state, AdvanceClock reading, int format) {
    long passedMillis = Math.min(reading.wallMillis(), getTimeMillis(reading.uptimeMillis()));
    if (passedMillis <= state.advance(reading, format).confirmedMillis()) {
      return List.of(reading);
    }
    AdvanceClock confirmation =
        new AdvanceClock(passedMillis, reading.bootId(), reading.uptimeMillis(), true);
    return passedMillis == reading.wallMillis()
        ? List.of(confirmation)
        : List.of(confirmation, reading);
  }
}
