package org.offpay.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.ClockState;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.command.AdvanceClock;

/** Three {@link NodeClock}s and their shard's {@link ClockState}, in virtual time. */
class ClockSimulationTest {
  private static final int NODE_COUNT = 3;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  @TempDir Path directory;
  private final long[] offsetsMillis = new long[NODE_COUNT];
  private final long[] bootTimesMillis = new long[NODE_COUNT];
  private final NodeClock[] clocks = new NodeClock[NODE_COUNT];
  private long trueMillis = 1_800_000_000_000L;
  private ClockState state = new ClockState(0, 0, 0, 0);
  private int leaderIndex;

  @BeforeEach
  void startCluster() {
    rebootMachines(0);
    runSeconds(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void time_randomStepsRestartsAndElections_staysNearTrueTime(long seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 100; round++) {
      int subset = 1 + random.nextInt((1 << NODE_COUNT) - 1);
      boolean isShared = random.nextBoolean();
      long sharedOffsetMillis = drawOffsetMillis(random);
      for (int index = 0; index < NODE_COUNT; index++) {
        if ((subset >> index & 1) == 1) {
          offsetsMillis[index] = isShared ? sharedOffsetMillis : drawOffsetMillis(random);
        }
      }
      for (int second = random.nextInt(1, 20); second > 0; second--) {
        if (random.nextInt(4) == 0) {
          startProcess(random.nextInt(NODE_COUNT));
        }
        leaderIndex = second == 5 ? random.nextInt(NODE_COUNT) : leaderIndex;
        runSeconds(1);
        assertThat(state.timeMillis()).isCloseTo(trueMillis, within(3_000L));
      }
      Arrays.fill(offsetsMillis, 0);
      runSeconds(60);
      assertTimesAreTrue();
    }
  }

  @Test
  void time_allClocksAheadForADay_gainsNothing() {
    Arrays.fill(offsetsMillis, 15 * DAY_MILLIS);
    runSeconds(86_400);

    assertTimesAreTrue();
  }

  @Test
  void time_smallLastingStep_movesTheShardTimeGraduallyAndTheConfirmedTimeByDriftOnly() {
    Arrays.fill(offsetsMillis, 5_000);

    runSeconds(20);
    assertThat(state.timeMillis() - trueMillis).isBetween(900L, 1_000L);
    runSeconds(100);
    assertThat(state.timeMillis() - trueMillis).isEqualTo(5_000);
    assertThat(state.confirmedMillis() - trueMillis).isEqualTo(12);
  }

  @Test
  void advance_format4_slewsAsInRelease060() {
    ClockState start = new ClockState(trueMillis, trueMillis, 1, 0);
    AdvanceClock reading = new AdvanceClock(trueMillis + 60_000, 1, 1_000, false);

    assertThat(start.advance(reading, EntryFormat.V4).confirmedMillis())
        .isEqualTo(trueMillis + 1_050);
  }

  @Test
  void time_processesRestartAfterAnOutageWithAnotherLeader_isConfirmedAtOnce() {
    trueMillis += 60_000;
    IntStream.range(0, NODE_COUNT).forEach(this::startProcess);
    leaderIndex = 1;

    runSeconds(1);

    assertTimesAreTrue();
  }

  @Test
  void time_longOutage_isCurrentButUnconfirmedUntilOperatorConfirms() {
    long outageStartMillis = trueMillis;
    rebootMachines(3 * DAY_MILLIS);

    runSeconds(100);
    assertThat(state.timeMillis()).isEqualTo(trueMillis);
    assertThat(state.confirmedMillis()).isLessThanOrEqualTo(outageStartMillis + 100_000);
    state = state.advance(createReading(trueMillis, true), EntryFormat.V5);
    recordAppliedTime();
    runSeconds(1);
    assertTimesAreTrue();
  }

  @Test
  void time_allClocksSteppedAndConfirmed_followsThem() {
    Arrays.fill(offsetsMillis, DAY_MILLIS);
    runSeconds(5);

    state = state.advance(createReading(trueMillis + DAY_MILLIS, true), EntryFormat.V5);
    recordAppliedTime();
    runSeconds(30);

    assertThat(state.confirmedMillis()).isEqualTo(trueMillis + DAY_MILLIS);
    assertThat(clocks).allMatch(clock -> clock.millis() == trueMillis + DAY_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, -15})
  void time_machinesBootWithWrongClocksThatReturn_recoversWithoutOperator(int offsetDays) {

    Arrays.fill(offsetsMillis, offsetDays * DAY_MILLIS);
    rebootMachines(5_000);
    runSeconds(30);
    assertThat(state.confirmedMillis()).isBetween(trueMillis - 10_000, trueMillis);

    Arrays.fill(offsetsMillis, 0);
    runSeconds(200);
    assertThat(state.timeMillis()).isEqualTo(trueMillis);

    Arrays.fill(offsetsMillis, DAY_MILLIS);
    runSeconds(10);
    assertThat(state.timeMillis()).isEqualTo(trueMillis);
    assertThat(state.confirmedMillis()).isBetween(trueMillis - 10_000, trueMillis);
  }

  /** No monotonic clock measures the outage, or the second before the first entry after it. */
  @Test
  void confirmedTime_allMachinesReboot_cannotTellTheOutageFromClocksAhead() {
    long outageStartMillis = trueMillis;
    rebootMachines(5_000);
    runSeconds(1);
    assertThat(state.confirmedMillis()).isEqualTo(outageStartMillis);

    runSeconds(200);
    assertThat(state.timeMillis()).isEqualTo(trueMillis);
    assertThat(trueMillis - state.confirmedMillis()).isEqualTo(6_000 - 20);
    runSeconds(60_000);
    assertTimesAreTrue();
  }

  @Test
  void confirmedTime_leadersShareBootIdButNotUptime_gainsLittle() {
    AdvanceClock reading = createReading(trueMillis, false);

    ClockState next =
        state.advance(
            new AdvanceClock(
                trueMillis, reading.bootId(), reading.uptimeMillis() + DAY_MILLIS, false),
            EntryFormat.V5);

    assertThat(next.confirmedMillis()).isCloseTo(trueMillis, within(2_000L));
  }

  @ParameterizedTest
  @CsvSource({"1800,1900", "boot_id,boot_"})
  void nodeClock_damagedFileAndSteppedClock_takesTheTimeFromItsShards(
      String original, String damaged) throws IOException {
    Path file = directory.resolve("clock-0");
    Files.writeString(file, Files.readString(file).replace(original, damaged));
    offsetsMillis[0] = DAY_MILLIS;

    startProcess(0);

    assertThat(clocks[0].millis()).isZero();
    clocks[0].updateCap(state.timeMillis());
    assertThat(clocks[0].millis()).isEqualTo(trueMillis);
  }

  @Test
  void nodeClock_fileOfRelease060_keepsItsCap() throws IOException {
    Files.writeString(
        directory.resolve("clock-0"),
        "{\"format_version\": 1, \"boot_id\": %1$d, \"boot_time_millis\": %1$d}"
            .formatted(bootTimesMillis[0]));
    offsetsMillis[0] = DAY_MILLIS;

    startProcess(0);

    assertThat(clocks[0].millis()).isEqualTo(trueMillis);
  }

  @Test
  void nodeClock_fileDamagedWhileRunning_keepsCapAcrossRestart() throws IOException {
    Files.writeString(directory.resolve("clock-0"), "damaged");
    runSeconds(1);
    offsetsMillis[0] = DAY_MILLIS;

    startProcess(0);

    assertThat(clocks[0].millis()).isEqualTo(trueMillis);
  }

  private static long drawOffsetMillis(Random random) {
    return (random.nextBoolean() ? 1 : -1) * (1L << random.nextInt(14, 35));
  }

  private void assertTimesAreTrue() {
    assertThat(state.timeMillis()).isEqualTo(trueMillis);
    assertThat(state.confirmedMillis()).isEqualTo(trueMillis);
  }

  private void rebootMachines(long outageMillis) {
    trueMillis += outageMillis;
    for (int index = 0; index < NODE_COUNT; index++) {
      bootTimesMillis[index] = trueMillis - 1_000L * index;
      startProcess(index);
    }
  }

  /** A machine's boot time serves as its boot id. */
  private void startProcess(int index) {
    clocks[index] =
        new NodeClock(
            directory.resolve("clock-" + index),
            () -> Instant.ofEpochMilli(trueMillis + offsetsMillis[index]),
            bootTimesMillis[index],
            () -> trueMillis - bootTimesMillis[index]);
  }

  private void runSeconds(int count) {
    for (int second = 0; second < count; second++) {
      trueMillis += 1_000;
      Arrays.stream(clocks).forEach(clock -> clock.updateCap(state.timeMillis()));
      long majorityMillis =
          Arrays.stream(clocks).mapToLong(NodeClock::millis).sorted().toArray()[1];

      ClockState next = state;
      for (AdvanceClock reading :
          clocks[leaderIndex]
              .getLowerBound()
              .createReadings(state, createReading(majorityMillis, false), EntryFormat.V5)) {
        next = next.advance(reading, EntryFormat.V5);
      }
      assertThat(next.confirmedMillis()).isBetween(state.confirmedMillis(), next.timeMillis());
      state = next;
      recordAppliedTime();
    }
  }

  private void recordAppliedTime() {
    for (int index = 0; index < NODE_COUNT; index++) {
      clocks[index]
          .getLowerBound()
          .recordTime(state.confirmedMillis(), trueMillis - bootTimesMillis[index]);
    }
  }

  private AdvanceClock createReading(long wallMillis, boolean isConfirmed) {
    long bootTimeMillis = bootTimesMillis[leaderIndex];
    return new AdvanceClock(wallMillis, bootTimeMillis, trueMillis - bootTimeMillis, isConfirmed);
  }
}
