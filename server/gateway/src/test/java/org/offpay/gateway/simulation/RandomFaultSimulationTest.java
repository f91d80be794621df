package org.offpay.gateway.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.gateway.simulation.SimulatedPhones.Promise;

/**
 * The promises of several gateways and shards under random faults. {@link SimulatedPhones} checks
 * each answer. Set {@code -Dsimulation.seeds} and {@code -Dsimulation.firstSeed} for a long or a
 * single run.
 */
class RandomFaultSimulationTest {
  private static final long SEED_COUNT = Long.getLong("simulation.seeds", 200);
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
  private static final int LOAD_SECONDS = 20;
  private static final int MAX_DRAIN_SECONDS = 120;
  private static final long SETTLEMENT_MILLIS = 30_000;

  @TempDir(factory = MemoryDirectoryFactory.class)
  Path directory;

  @Test
  void randomFaults_keepPromises() {
    assertThat(
            LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .mapToObj(this::findFailure)
                .flatMap(Optional::stream))
        .isEmpty();
  }

  private Optional<String> findFailure(long seed) {
    try {
      new Run(directory.resolve("seed-" + seed), seed).simulate();
      return Optional.empty();
    } catch (AssertionError | RuntimeException e) {
      return Optional.of("seed " + seed + ": " + e);
    }
  }

  @Test
  void sameSeed_givesSameReceiptTimes() {
    List<Long> receiptTimes = new Run(directory.resolve("first"), 7).simulate();

    assertThat(receiptTimes)
        .isNotEmpty()
        .isEqualTo(new Run(directory.resolve("second"), 7).simulate());
  }

  private static final class Run {
    /** Time that does not count toward P2 for a shard, a gateway or a pair; -1 is any. */
    private record Outage(int shard, int gatewayId, long startMillis, long endMillis) {}

    private final Random random;
    private final SimulatedRegion region;
    private final List<Outage> outages = new ArrayList<>();
    private final int baseRate;
    private int burstRate;

    Run(Path directory, long seed) {
      random = new Random(new Random(seed).nextLong());
      region = new SimulatedRegion(directory, 2 + random.nextInt(3), random);
      region.addGateways(2 + random.nextInt(3), 2_000 << random.nextInt(4));
      region.shards.forEach(shard -> shard.paymentsPerSecond = 1_000 << random.nextInt(4));
      region.phones.disconnectFraction = drawFraction();
      region.phones.datagramFraction = drawFraction();
      region.phones.copyFraction = drawFraction();
      region.phones.departureFraction = drawFraction();
      baseRate = 20 + random.nextInt(300);
    }

    /** Returns when each payment got its first receipt. */
    List<Long> simulate() {
      for (int count = 1 + random.nextInt(5); count > 0; count--) {
        region.scheduler.scheduleAfterMillis(
            random.nextInt(LOAD_SECONDS * 1_000), this::startFault);
      }
      for (int second = 0; second < LOAD_SECONDS; second++) {
        runSecond(baseRate + burstRate);
      }
      for (int second = 0; !isDrained(); second++) {
        assertThat(second).as("seconds to drain").isLessThan(MAX_DRAIN_SECONDS);
        runSecond(0);
      }
      assertThat(region.phones.payments.stream().filter(payment -> !region.isDecided(payment)))
          .as("lost payments")
          .isEmpty();
      return region.phones.payments.stream().map(payment -> payment.firstReceiptMillis).toList();
    }

    /** No phone waits, no gateway holds anything, and each reaches all shards again. */
    private boolean isDrained() {

      return region.phones.activeRequestCount == 0
          && region.shards.stream().allMatch(shard -> shard.copies.isEmpty())
          && region.gateways.stream()
              .allMatch(
                  gateway -> gateway.isRunning && gateway.isIdle() && gateway.reachesAllShards());
    }

    private void runSecond(int uploadsPerSecond) {
      region.runLoad(uploadsPerSecond, 1);
      for (Promise promise : region.phones.listPromises()) {
        if (computeDeadlineMillis(promise) < region.scheduler.getNowMillis()) {
          fail("P2: %s is undecided at %d ms", promise, region.scheduler.getNowMillis());
        }
      }
    }

    /** An outage stops the clock of {@code promise}, and does not restart it. */
    private long computeDeadlineMillis(Promise promise) {
      long deadlineMillis = promise.deliveredMillis() + SETTLEMENT_MILLIS;
      long countedUntilMillis = promise.deliveredMillis();
      for (Outage outage : outages) {
        if ((outage.shard() < 0 || outage.shard() == promise.payment().shard)
            && (outage.gatewayId() < 0 || outage.gatewayId() == promise.gatewayId())
            && outage.startMillis() < deadlineMillis
            && outage.endMillis() > countedUntilMillis) {
          deadlineMillis += outage.endMillis() - Math.max(outage.startMillis(), countedUntilMillis);
          countedUntilMillis = outage.endMillis();
        }
      }
      return deadlineMillis;
    }

    private void startFault() {
      int shardId = random.nextInt(region.shards.size());
      SimulatedShard shard = region.shards.get(shardId);
      SimulatedGateway gateway = region.gateways.get(random.nextInt(region.gateways.size()));
      long durationMillis = 100L + random.nextInt(random.nextBoolean() ? 2_000 : 20_000);
      long startMillis = region.scheduler.getNowMillis();
      long endMillis = startMillis + durationMillis;
      Runnable recovery = () -> {};
      int faultKind = random.nextInt(8);
      switch (faultKind) {
        case 0, 1 -> {
          shard.isDown = true;
          shard.copies.isDown |= faultKind == 1;
          outages.add(new Outage(shardId, -1, startMillis, endMillis));
          recovery =
              () -> {
                shard.isDown = false;
                shard.copies.isDown = false;
              };
        }
        case 2 -> {
          gateway.silentShards.add(shardId);
          outages.add(new Outage(shardId, gateway.id, startMillis, endMillis));
          recovery = () -> gateway.silentShards.remove(shardId);
        }
        case 3 -> {
          gateway.isRunning = false;
          outages.add(new Outage(-1, gateway.id, startMillis, endMillis));
          recovery = () -> region.restartGateway(gateway.id);
        }
        case 4 -> {
          // Slow disks are no outage, so they may outlast P2's limit.
          shard.commitMillis = random.nextBoolean() ? 600 : 2_000;
          durationMillis *= 3;
          recovery = () -> shard.commitMillis = 5;
        }
        case 5 -> {
          shard.commitMillis = 3_000 + random.nextInt(7_000);
          durationMillis = 500;
          recovery = () -> shard.commitMillis = 5;
        }
        case 6 -> {
          burstRate = 2_000 + random.nextInt(8_000);
          durationMillis = 1_000L + random.nextInt(3_000);
          recovery = () -> burstRate = 0;
        }
        default -> {
          for (int count = 0; count < 4; count++) {
            region.phones.startJunkConnection(
                gateway, region.scheduler.getNowMillis() + Math.min(durationMillis, 3_000));
          }
        }
      }
      region.scheduler.scheduleAfterMillis(durationMillis, recovery);
    }

    private double drawFraction() {
      return random.nextBoolean() ? 0 : random.nextDouble();
    }
  }
}
