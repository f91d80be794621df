package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.ledger.TestShard.START_MILLIS;
import static org.offpay.ledger.api.command.ControlExpiry.Action.ADVANCE;
import static org.offpay.ledger.api.command.ControlExpiry.Action.RESUME;
import static org.offpay.ledger.api.command.ControlExpiry.Action.STOP;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.AdvanceExpiry;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.ControlExpiry;
import org.offpay.ledger.api.command.SetExpiryMargin;

class ExpiryTest {
  private static final long MARGIN_MILLIS = 100_000;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final TestShard shard = new TestShard(0, 1);

  @Test
  void expiryTime_defaultPolicy_followsOneDayBehind() {
    applyEntry(0);

    runSeconds(10);

    assertThat(getExpiryMillis()).isEqualTo(shard.timeMillis - DAY_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1_000})
  void expiryTime_afterOutage_keepsTheMarginAndGainsTenPercent(int intervalMillis) {
    startWithMargin();
    shard.timeMillis += DAY_MILLIS;

    for (int elapsedMillis = 0; elapsedMillis < 7_000; elapsedMillis += intervalMillis) {
      shard.timeMillis += intervalMillis;
      applyEntry(intervalMillis);
      if (elapsedMillis == 3 * intervalMillis) {
        shard.restart();
      }
    }

    assertThat(getExpiryMillis()).isEqualTo(START_MILLIS - MARGIN_MILLIS + 7_700);
    assertThat(shard.ledger.getExpiryState().lagMillis()).isEqualTo(DAY_MILLIS - 700);
  }

  @Test
  void expiryTime_lagOfTenSeconds_closesWithoutOperator() {
    startWithMargin();
    shard.timeMillis += 10_000;

    runSeconds(150);

    assertThat(getExpiryMillis()).isEqualTo(shard.timeMillis - MARGIN_MILLIS);
  }

  @Test
  void expiryTime_leaderWasPaused_countsTwoSeconds() {
    startWithMargin();
    shard.timeMillis += DAY_MILLIS;

    applyEntry(DAY_MILLIS);

    assertThat(getExpiryMillis()).isEqualTo(START_MILLIS - MARGIN_MILLIS + 2_200);
  }

  @Test
  void expiryTime_clocksAreAYearAhead_reachesTrueTimeAfterTenMargins() {
    startWithMargin();
    shard.timeMillis += 365 * DAY_MILLIS;

    runSeconds(1_000);

    assertThat(getExpiryMillis()).isEqualTo(START_MILLIS + 10 * MARGIN_MILLIS);
  }

  @Test
  void controlExpiry_stopResumeAndAdvance_moveNothingUntilResumed() {
    startWithMargin();
    applyEntry(0, new ControlExpiry(STOP));
    shard.restart();

    runSeconds(500);
    applyEntry(0, new ControlExpiry(ADVANCE), new SetExpiryMargin(2, MARGIN_MILLIS / 2));
    assertThat(getExpiryMillis()).isEqualTo(START_MILLIS - MARGIN_MILLIS);

    applyEntry(0, new SetExpiryMargin(3, MARGIN_MILLIS), new ControlExpiry(RESUME));
    runSeconds(10);
    assertThat(getExpiryMillis()).isEqualTo(START_MILLIS - MARGIN_MILLIS + 11_000);

    applyEntry(0, new ControlExpiry(ADVANCE));
    assertThat(getExpiryMillis()).isEqualTo(shard.timeMillis - MARGIN_MILLIS);
  }

  @Test
  void controlExpiry_advanceWithUnconfirmedClocks_staysBehindTheConfirmedTime() {
    applyEntry(0, new AdvanceClock(START_MILLIS, 1, 0, false));

    applyEntry(
        0,
        new AdvanceClock(START_MILLIS + 9 * DAY_MILLIS, 2, 0, false),
        new ControlExpiry(ADVANCE));

    assertThat(getExpiryMillis()).isEqualTo(START_MILLIS - DAY_MILLIS);
  }

  @Test
  void setMargin_raisedThenOutdatedVersion_standsStillForTheDifference() {
    startWithMargin();
    applyEntry(0, new SetExpiryMargin(2, 2 * MARGIN_MILLIS));

    applyEntry(0, new SetExpiryMargin(1, 1_000));
    runSeconds(100);
    assertThat(getExpiryMillis()).isEqualTo(START_MILLIS - MARGIN_MILLIS);

    runSeconds(1);
    assertThat(getExpiryMillis()).isEqualTo(shard.timeMillis - 2 * MARGIN_MILLIS);
  }

  @Test
  void expiryTime_upgradeWhileHeldAndOutage_waitsAWholeMarginAtTheHeldTime() {
    for (int count = 0; count < 2; count++) {
      AdvanceExpiry hold = new AdvanceExpiry(START_MILLIS, Long.MAX_VALUE);
      shard.ledger.apply(
          TestPayment.startEntry(EntryFormat.V5, shard.timeMillis, true, List.of(hold))
              .finishEntry());
      shard.timeMillis += DAY_MILLIS;
    }

    startWithMargin();
    runSeconds(90);
    assertThat(getExpiryMillis()).isEqualTo(START_MILLIS);

    runSeconds(10);
    assertThat(getExpiryMillis()).isEqualTo(START_MILLIS + 10_000);
  }

  @Test
  void expiryTime_gracePeriodOfRestore_standsStillAndThenContinues() {
    startWithMargin();
    new RestoredLedger(shard.ledger)
        .setRestorePoint(1, RestorePoint.create(START_MILLIS, Duration.ofSeconds(200)));
    shard.restart();

    runSeconds(199);
    applyEntry(0, new ControlExpiry(ADVANCE));
    assertThat(getExpiryMillis()).isEqualTo(START_MILLIS - MARGIN_MILLIS);
    assertThat(shard.ledger.getExpiryState().graceEndMillis()).isEqualTo(START_MILLIS + 200_000);

    runSeconds(1);
    assertThat(getExpiryMillis()).isEqualTo(START_MILLIS - MARGIN_MILLIS + 1_100);
  }

  private void startWithMargin() {
    applyEntry(0, new SetExpiryMargin(1, MARGIN_MILLIS));
  }

  private void runSeconds(int count) {
    for (int second = 0; second < count; second++) {
      shard.timeMillis += 1_000;
      applyEntry(1_000);
    }
  }

  private void applyEntry(long leaderElapsedMillis, Command<?>... commands) {
    shard.ledger.apply(
        TestPayment.startEntry(EntryFormat.V6, shard.timeMillis, true, List.of(commands))
            .setLeaderElapsed(leaderElapsedMillis)
            .finishEntry());
  }

  private long getExpiryMillis() {
    return shard.ledger.getState().expiryTimeMillis();
  }
}
