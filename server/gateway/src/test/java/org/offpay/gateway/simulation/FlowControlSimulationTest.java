package org.offpay.gateway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.ledger.api.Decision;

/** The contract of flow control, in virtual time. {@code -Dsimulation.seed} selects the traffic. */
class FlowControlSimulationTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final int FAST_GATEWAY_RATE = 100_000;

  @TempDir Path directory;
  private SimulatedRegion region;

  @BeforeEach
  void createRegion() {
    region = new SimulatedRegion(directory, SEED);
  }

  @ParameterizedTest
  @CsvSource({
    "10000,400000,2",
    "10000,400000,5",
    "10000,400000,10",
    "100000,5000,2",
    "100000,5000,5",
    "100000,5000,10"
  })
  void overload_limitedByGatewayOrShard_keepsGoodputAndSpoolsNothing(
      int gatewayRate, int shardRate, int factor) throws IOException {
    int capacity = Math.min(gatewayRate, shardRate);
    region.shard.paymentsPerSecond = shardRate;
    region.addGateways(1, gatewayRate);
    region.runLoad(factor * capacity, 2);

    assertThat(region.runLoad(factor * capacity, 6)).isGreaterThan(0.9 * capacity);
    assertThat(region.refusedCount).isPositive();
    assertThat(region.countUndecidedSpooled()).isZero();
    assertThat(region.runLoad(0, 6)).as("the rate of retries alone").isGreaterThan(0.9 * capacity);
  }

  @Test
  void junkConnections_honestLoadAtHalfCapacity_isNeitherRefusedNorSlow() throws IOException {
    region.addGateways(1, 50_000);
    for (int connection = 0; connection < 64; connection++) {
      region.startJunkConnection(region.gateways.get(0));
    }

    assertThat(region.runLoad(25_000, 8)).isGreaterThan(23_000);
    assertThat(region.refusedCount).isZero();
    assertThat(region.getP99Millis()).isLessThan(250);
  }

  @Test
  void slowDisk_commitsFarAboveTargetDelay_keepsGroupCommitEffective() throws IOException {
    region.shard.commitMillis = 500;
    region.addGateways(4, FAST_GATEWAY_RATE);
    region.runLoad(3_000, 5);

    assertThat(region.runLoad(3_000, 20)).isGreaterThan(1_536);
    assertThat(region.countUndecidedSpooled()).isZero();
  }

  @Test
  void saturatedLink_twiceItsCapacity_keepsItBusyAndItsQueueShort() throws IOException {
    region.shard.linkBytesPerSecond = 3_000_000;
    int capacity = region.shard.linkBytesPerSecond / Decision.PAYMENT_LENGTH;
    region.addGateways(4, FAST_GATEWAY_RATE);
    region.runLoad(2 * capacity, 3);

    assertThat(region.runLoad(2 * capacity, 10)).isGreaterThan(0.9 * capacity);
    // Raft's responses share the link, and an election starts after 500 ms.
    assertThat(region.shard.maxLinkDelayMillis).isLessThan(500);
  }

  @Test
  void outage_loadStaysAboveCapacity_decidesSpooledPacketsFirstAndReleasesExpiry()
      throws IOException {
    region.shard.paymentsPerSecond = 5_000;
    region.disconnectFraction = 0.05;
    region.addGateways(4, FAST_GATEWAY_RATE);
    region.runLoad(4_000, 3);
    region.shard.isDown = true;
    region.runLoad(4_000, 12);
    assertThat(region.countUndecidedSpooled()).isGreaterThan(40_000);
    int deliveredCount = region.createdCount;

    region.shard.isDown = false;
    region.runLoad(10_000, 25);

    assertThat(region.shard.decidedIds.nextClearBit(0)).isGreaterThanOrEqualTo(deliveredCount);
    region.runLoad(0, 70);
    assertThat(region.shard.decidedIds.cardinality()).isEqualTo(region.createdCount);
    assertThat(region.gateways)
        .allMatch(
            gateway -> gateway.getExpiryLimitMillis() > region.scheduler.getNowMillis() - 1_500);
  }

  @ParameterizedTest
  @CsvSource({"0,0,0", "1,150000,250000"})
  void stalledDisk_saturatedLeaderAnswersReports_spoolsBacklogOnlyOfDisconnectedPhones(
      double disconnectFraction, long minSpooledCount, long maxSpooledCount) throws IOException {
    region.shard.paymentsPerSecond = 5_000;
    region.addGateways(4, FAST_GATEWAY_RATE);
    region.runLoad(10_000, 5);
    region.shard.commitMillis = 30_000;
    region.disconnectFraction = disconnectFraction;
    region.runLoad(10_000, 20);

    assertThat(region.countUndecidedSpooled()).isBetween(minSpooledCount, maxSpooledCount);
  }

  @Test
  void addedGateways_saturatedShard_convergeToEqualShares() throws IOException {
    region.shard.paymentsPerSecond = 10_000;
    region.addGateways(2, FAST_GATEWAY_RATE);
    region.runLoad(30_000, 5);
    region.addGateways(6, FAST_GATEWAY_RATE);
    region.runLoad(30_000, 5);

    assertThat(region.runLoad(30_000, 8)).isGreaterThan(9_000);
    assertThat(region.gateways)
        .map(gateway -> gateway.receiptCount)
        .allMatch(count -> count > 7_500 && count < 12_500);
  }

  @Test
  void electionOfOneSecond_belowCapacity_refusesAndSpoolsNothing() throws IOException {
    region.addGateways(2, FAST_GATEWAY_RATE);
    region.runLoad(20_000, 2);
    region.shard.isDown = true;
    region.runLoad(20_000, 1);
    region.shard.isDown = false;
    region.runLoad(20_000, 3);

    assertThat(region.refusedCount).isZero();
    assertThat(Collections.max(region.latenciesMillis)).isBetween(1_000L, 1_250L);
  }

  @Test
  void sameSeed_givesSameLatencies() throws IOException {
    SimulatedRegion other = new SimulatedRegion(directory, SEED);
    for (SimulatedRegion each : List.of(region, other)) {
      each.addGateways(3, 5_000);
      each.runLoad(20_000, 3);
    }

    assertThat(region.latenciesMillis).isNotEmpty().isEqualTo(other.latenciesMillis);
  }
}
