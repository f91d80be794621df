package org.offpay.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.Outcome;

/** Set {@code -Dsimulation.seeds} and {@code -Dsimulation.firstSeed} for a long or a single run. */
class LedgerSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
  private static final long SEED_COUNT = Long.getLong("simulation.seeds", 200);

  @Test
  void run_seededFaults_agreesWithTheReferenceModel() {
    Set<Outcome> outcomes = ConcurrentHashMap.newKeySet();
    LongAdder transferCount = new LongAdder();
    LongAdder chargebackCount = new LongAdder();
    LongAdder readCount = new LongAdder();
    LongAdder snapshotCount = new LongAdder();

    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              LedgerSimulation simulation = new LedgerSimulation(seed, false);
              try {
                simulation.run();
              } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError(
                    "seed " + seed + " failed: " + failure.getMessage(), failure);
              }
              outcomes.addAll(simulation.cluster.seenOutcomes);
              simulation
                  .cluster
                  .model
                  .listTransfers()
                  .forEach(
                      transfer ->
                          (transfer.sale() == null ? transferCount : chargebackCount).increment());
              readCount.add(simulation.readers.checkedReadCount);
              snapshotCount.add(simulation.readers.checkedSnapshotCount);
            });

    System.out.printf(
        "%d seeds: %s balance reads and %s snapshots checked%n",
        SEED_COUNT, readCount, snapshotCount);
    // A simulation that stopped reaching these cases would pass without checking them.
    if (SEED_COUNT >= 100) {
      assertThat(outcomes).hasSize(Outcome.values().length - 1).doesNotContain(Outcome.TAMPERED);
      assertThat(readCount.sum()).isGreaterThan(10 * SEED_COUNT);
      assertThat(snapshotCount.sum()).isGreaterThan(SEED_COUNT);
      assertThat(transferCount.sum()).isGreaterThan(SEED_COUNT);
      assertThat(chargebackCount.sum()).isGreaterThan(SEED_COUNT);
    }
  }

  @Test
  void run_seededFaultsWithControls_appliesOnlyWhatTheyAllow() {
    Set<String> cases = ConcurrentHashMap.newKeySet();
    LongStream.range(FIRST_SEED, FIRST_SEED + (SEED_COUNT + 3) / 4)
        .parallel()
        .forEach(
            seed -> {
              LedgerSimulation simulation = new LedgerSimulation(seed, true);
              assertThatCode(simulation::run).as("seed %d", seed).doesNotThrowAnyException();
              cases.addAll(requireNonNull(simulation.controls).seenCases);
            });
    if (SEED_COUNT >= 100) {
      assertThat(cases)
          .containsExactlyInAnyOrder("approved", "rejected", "limited load", "closed", "erased");
    }
  }
}
