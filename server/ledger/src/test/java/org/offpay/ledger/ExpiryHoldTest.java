package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.ledger.TestShard.START_MILLIS;

import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.AdvanceClock;
import org.offpay.ledger.api.command.AdvanceExpiry;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.SetSilentGateways;

class ExpiryHoldTest {
  private static final long MAX_HOLD_MILLIS = 60_000;
  private static final long OUTAGE_MILLIS = 86_400_000;

  private final TestShard shard = new TestShard(0, 1);

  @BeforeEach
  void startShard() {
    advanceExpiry(0);
  }

  @Test
  void advanceExpiry_anyLimit_neverDecreasesOrPassesLimitOrTime() {
    assertThat(runTicks(10, START_MILLIS + 4_000)).isEqualTo(START_MILLIS + 4_000);
    assertThat(runTicks(1, 0)).isEqualTo(START_MILLIS + 4_000);
    assertThat(runTicks(1, Long.MAX_VALUE)).isEqualTo(shard.timeMillis);
  }

  @Test
  void advanceExpiry_limitStuckAcrossRestarts_lagsByCapOnly() {
    for (int restart = 0; restart < 6; restart++) {
      assertThat(runTicks(10, 0)).isEqualTo(START_MILLIS);
      shard.restart();
    }

    assertThat(runTicks(100, 0)).isEqualTo(shard.timeMillis - MAX_HOLD_MILLIS);
  }

  @Test
  void advanceExpiry_outagesLongerThanCap_doNotCount() {
    for (int outage = 0; outage < 3; outage++) {
      shard.timeMillis += OUTAGE_MILLIS;
      assertThat(runTicks(10, 0)).isEqualTo(START_MILLIS);
    }
  }

  @Test
  void advanceExpiry_outageAfterCapIsUsedUp_staysBeforeOutage() {
    runTicks(100, 0);
    long outageStartMillis = shard.timeMillis;
    shard.timeMillis += OUTAGE_MILLIS;

    assertThat(runTicks(50, 0)).isLessThan(outageStartMillis);
  }

  @Test
  void advanceExpiry_packetOfLongOutageAfterCapWasUsedUp_getsWholeCap() {
    runTicks(100, 0);
    long receivedAtMillis = shard.timeMillis + OUTAGE_MILLIS / 2;
    shard.timeMillis += OUTAGE_MILLIS;

    assertThat(runTicks(50, receivedAtMillis)).isEqualTo(receivedAtMillis);
    assertThat(runTicks(20, receivedAtMillis)).isGreaterThan(receivedAtMillis);
  }

  @Test
  void advanceExpiry_randomOutagesAndReports_passesLimitOnlyAfterCap() {
    Random random = new Random(1);
    NavigableSet<Long> tickTimesMillis = new TreeSet<>();
    long limitMillis = START_MILLIS;
    int cappedTickCount = 0;
    for (int tick = 0; tick < 5_000; tick++) {
      shard.timeMillis += random.nextInt(100) == 0 ? random.nextLong(OUTAGE_MILLIS) : 0;
      if (random.nextInt(80) == 0) {
        limitMillis = random.nextLong(limitMillis, shard.timeMillis + 1);
      }
      long expiryMillis = runTicks(1, limitMillis);
      tickTimesMillis.add(shard.timeMillis);
      if (expiryMillis > limitMillis) {
        cappedTickCount++;
        // Each outage counts as one more second.
        assertThat(tickTimesMillis.tailSet(expiryMillis)).hasSizeGreaterThanOrEqualTo(55);
      }
    }
    assertThat(cappedTickCount).isPositive();
  }

  @Test
  void advanceExpiry_wallClockStepsForward_followsUptimeAcrossRestart() {
    applyCommands(new AdvanceClock(START_MILLIS, 1, 0, false), new SetSilentGateways(List.of(7)));
    shard.restart();

    applyCommands(
        new AdvanceClock(START_MILLIS + OUTAGE_MILLIS, 1, 1_000, false),
        new AdvanceExpiry(Long.MAX_VALUE, MAX_HOLD_MILLIS));

    assertThat(shard.ledger.getState().timeMillis()).isEqualTo(START_MILLIS + OUTAGE_MILLIS);
    assertThat(shard.ledger.getState().expiryTimeMillis()).isEqualTo(START_MILLIS + 1_000);
  }

  private void applyCommands(Command<?>... commands) {
    List<byte[]> encoded = Stream.of(commands).map(ShardCodec::encodeRequest).toList();
    shard.ledger.apply(
        new LogEntryEncoder(EntryFormat.V4, shard.timeMillis, true, encoded, 0).finishEntry());
  }

  private long runTicks(int count, long limitMillis) {
    for (int tick = 0; tick < count; tick++) {
      shard.timeMillis += 1_000;
      advanceExpiry(limitMillis);
    }
    return shard.ledger.getState().expiryTimeMillis();
  }

  private void advanceExpiry(long limitMillis) {
    byte[] command = ShardCodec.encodeRequest(new AdvanceExpiry(limitMillis, MAX_HOLD_MILLIS));
    shard.ledger.apply(
        new LogEntryEncoder(EntryFormat.V3, shard.timeMillis, true, List.of(command), 0)
            .finishEntry());
  }
}
