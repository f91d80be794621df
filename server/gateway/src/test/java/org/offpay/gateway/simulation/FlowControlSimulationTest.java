package org.offpay.gateway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.gateway.packets.Intake;
import org.offpay.gateway.simulation.SimulatedPhones.Payment;
import org.offpay.gateway.simulation.SimulatedPhones.Promise;
import org.offpay.ledger.api.Decision;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Undecided;

/** The contract of flow control, in virtual time. {@code -Dsimulation.seed} selects the traffic. */
class FlowControlSimulationTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final int FAST_GATEWAY_RATE = 100_000;

  @TempDir(factory = MemoryDirectoryFactory.class)
  Path directory;

  private SimulatedRegion region;
  private SimulatedShard shard;

  @BeforeEach
  void createRegion() {
    region = new SimulatedRegion(directory, 1, new Random(SEED));
    shard = region.shards.get(0);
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
  void overload_limitedByGatewayOrShard_keepsGoodputAndPromisesNothing(
      int gatewayRate, int shardRate, int factor) {
    int capacity = Math.min(gatewayRate, shardRate);
    shard.paymentsPerSecond = shardRate;
    region.addGateways(1, gatewayRate);
    region.runLoad(factor * capacity, 2);

    assertThat(region.runLoad(factor * capacity, 6)).isGreaterThan(0.9 * capacity);
    assertThat(region.phones.refusedCount).isPositive();
    assertThat(region.phones.openPromises).isEmpty();
    assertThat(region.runLoad(0, 6)).as("the rate of retries alone").isGreaterThan(0.9 * capacity);
  }

  @Test
  void oneOfManyShardsSaturated_phonesTouchMostShards_othersKeepTheirLatencyAndRate() {
    region = new SimulatedRegion(directory, 12, new Random(SEED));
    region.shards.get(0).paymentsPerSecond = 1_000;
    region.phones.disconnectFraction = 0.1;
    region.addGateways(3, FAST_GATEWAY_RATE);
    region.runLoad(24_000, 12);
    int firstId = region.phones.payments.size();
    int initialCount = region.shards.get(0).decidedAtMillisById.size();

    region.runLoad(24_000, 8);

    assertThat(region.shards.get(0).decidedAtMillisById.size() - initialCount).isGreaterThan(7_200);
    assertThat(region.gateways)
        .allMatch(gateway -> gateway.getMetric("refusals", "scope", "gateway") == 0);
    assertThat(
            region.phones.payments.subList(firstId, firstId + 150_000).stream()
                .filter(payment -> payment.shard > 0)
                .mapToLong(
                    payment ->
                        region.shards.get(payment.shard).decidedAtMillisById.get(payment.id)
                            - payment.createdMillis)
                .max()
                .orElseThrow())
        .isLessThan(200);
  }

  /** If the gateway forgets its refusals, about a quarter of the early payments still wait. */
  @ParameterizedTest
  @CsvSource({"2000,400000", "100000,2000"})
  void lastingOverload_phonesReturnToTheirGateway_oldOnesAreServedFirst(
      int gatewayRate, int shardRate) {
    shard.paymentsPerSecond = shardRate;
    region.phones.readsRefusalScope = true;
    region.addGateways(1, gatewayRate);
    region.runLoad(6_000, 10);
    List<Payment> earlyPayments = List.copyOf(region.phones.payments);

    // They need 30 s of the capacity, in at most three attempts that are 27 s apart.
    region.runLoad(6_000, 65);

    assertThat(earlyPayments.stream().filter(payment -> !region.isDecided(payment)).count())
        .isLessThan(earlyPayments.size() / 100);
  }

  @ParameterizedTest
  @CsvSource({"10000,400000,1", "100000,10000,1", "100000,2500,4"})
  void overloadEnds_everyPhoneHasHungUp_overflowLogDrainsAtCapacity(
      int gatewayRate, int shardRate, int shardCount) {
    region = new SimulatedRegion(directory, shardCount, new Random(SEED));
    region.shards.forEach(each -> each.paymentsPerSecond = shardRate);
    region.phones.disconnectFraction = 1;
    region.addGateways(1, gatewayRate);

    // 20 s of the capacity.
    region.runLoad(50_000, 4);
    region.runLoad(0, 21);

    assertThat(region.phones.refusedHangUpCount).isGreaterThan(100_000);
    assertThat(
            region.phones.payments.stream().filter(payment -> !region.isDecided(payment)).count())
        .isZero();
  }

  @Test
  void junkConnections_honestLoadAtHalfCapacity_isNeitherRefusedNorSlow() {
    region.addGateways(1, 50_000);
    for (int connection = 0; connection < 64; connection++) {
      region.phones.startJunkConnection(region.gateways.get(0), Long.MAX_VALUE);
    }

    assertThat(region.runLoad(25_000, 8)).isGreaterThan(23_000);
    assertThat(region.phones.refusedCount).isZero();
    assertThat(region.getP99Millis()).isLessThan(250);
  }

  @Test
  void slowDisk_commitsFarAboveTargetDelay_keepsGroupCommitEffective() {
    shard.commitMillis = 500;
    region.addGateways(4, FAST_GATEWAY_RATE);
    region.runLoad(3_000, 5);

    assertThat(region.runLoad(3_000, 20)).isGreaterThan(1_536);
    assertThat(region.phones.openPromises).isEmpty();
  }

  @Test
  void saturatedLink_twiceItsCapacity_keepsItBusyAndItsQueueShort() {
    shard.linkBytesPerSecond = 3_000_000;
    int capacity = shard.linkBytesPerSecond / Decision.PAYMENT_LENGTH;
    region.addGateways(4, FAST_GATEWAY_RATE);
    region.runLoad(2 * capacity, 3);

    assertThat(region.runLoad(2 * capacity, 10)).isGreaterThan(0.9 * capacity);
    // Raft's responses share the link, and an election starts after 500 ms.
    assertThat(shard.maxLinkDelayMillis).isLessThan(500);
  }

  @Test
  void outage_loadStaysAboveCapacity_decidesSpooledPacketsFirstAndReleasesExpiry() {
    shard.paymentsPerSecond = 5_000;
    region.phones.disconnectFraction = 0.05;
    region.addGateways(4, FAST_GATEWAY_RATE);
    region.runLoad(4_000, 3);
    shard.isDown = true;
    region.runLoad(4_000, 12);
    assertThat(countUndecidedSpooled()).isGreaterThan(40_000);
    List<Payment> delivered = List.copyOf(region.phones.payments);

    shard.isDown = false;
    region.runLoad(10_000, 25);

    assertThat(delivered.stream().filter(payment -> !region.isDecided(payment)).count()).isZero();
    region.runLoad(0, 70);
    assertThat(shard.decidedAtMillisById.size()).isEqualTo(region.phones.payments.size());
    assertThat(region.gateways).allMatch(gateway -> gateway.isIdle() && gateway.reachesAllShards());
  }

  @ParameterizedTest
  @CsvSource({"0,0,0", "1,150000,250000"})
  void stalledDisk_saturatedLeaderAnswersProbes_keepsHangUpsAndAdmitsFew(
      double disconnectFraction, long minKeptCount, long maxKeptCount) {
    shard.paymentsPerSecond = 5_000;
    region.addGateways(4, FAST_GATEWAY_RATE);
    region.runLoad(10_000, 5);

    shard.commitMillis = 30_000;
    region.phones.disconnectFraction = disconnectFraction;
    region.runLoad(10_000, 20);

    assertThat(countUndecidedSpooled() + region.phones.refusedHangUpCount)
        .isBetween(minKeptCount, maxKeptCount);
    assertThat(countUndecidedSpooled()).isLessThan(4L * shard.paymentsPerSecond);
  }

  @Test
  void outage_gatewayDiesAfterPending_othersSettleItsCopiesWithin30Seconds() {
    region.phones.departureFraction = 1;
    region.addGateways(2, 10_000);
    shard.isDown = true;
    region.runLoad(4_000, 20);
    region.runLoad(0, 5);
    region.gateways.get(0).isRunning = false;
    assertThat(
            region.phones.openPromises.stream().filter(promise -> promise.gatewayId() == 0).count())
        .isGreaterThan(30_000);

    shard.isDown = false;
    region.runLoad(0, 30);

    assertThat(region.phones.openPromises.size()).isZero();
  }

  @Test
  void slowShard_gatewayDiesWithAdmittedHangUps_otherSettlesThemWithin30SecondsOfOverload() {
    shard.paymentsPerSecond = 1_000;
    region.phones.disconnectFraction = 0.1;
    region.addGateways(2, FAST_GATEWAY_RATE);
    List<Long> paymentIds = hangUpAtGateway0(4);
    region.runLoad(0, 2);

    region.gateways.get(0).isRunning = false;
    assertThat(countDecided(paymentIds)).isLessThan(2_000);
    region.runLoad(10_000, 28);

    assertThat(countDecided(paymentIds)).isEqualTo(4_000);
  }

  @Test
  void overload_burstOfHangUpsIsRefused_settlesThemAtCapacityAfterTheOverload() {
    region.phones.disconnectFraction = 1;
    region.addGateways(1, 3_000);
    region.runLoad(6_000, 2);

    List<Long> paymentIds = hangUpAtGateway0(48);
    region.runLoad(6_000, 4);
    // 72,000 payments remain at most, which is 24 s of the capacity.
    region.runLoad(0, 30);

    assertThat(countDecided(paymentIds)).isEqualTo(48_000);
  }

  /** After 1 s a node has the hang-ups under a lease, and after 20 s as {@code pending} packets. */
  @ParameterizedTest
  @CsvSource({"1", "20"})
  void oneShardDown_gatewayDiesWithHangUps_otherSettlesThem(int uptimeSeconds) {
    region = new SimulatedRegion(directory, 2, new Random(SEED));
    shard = region.shards.get(0);
    region.addGateways(2, FAST_GATEWAY_RATE);
    region.runLoad(0, 1);
    region.shards.get(1).isDown = true;
    List<Long> paymentIds = hangUpAtGateway0(12);
    region.runLoad(0, uptimeSeconds);
    region.gateways.get(0).isRunning = false;

    region.runLoad(0, 25);
    assertThat(countDecided(paymentIds)).isEqualTo(6_000);
    region.runLoad(0, 10);
    shard = region.shards.get(1);
    shard.isDown = false;
    region.runLoad(0, 30);
    assertThat(countDecided(paymentIds)).isEqualTo(6_000);
  }

  @Test
  void junkHangUps_backlogIsOld_leaveHonestLoadItsHalf() {
    region.addGateways(1, 3_000);
    for (long firstId = -48_000; firstId < 0; firstId += 1_000) {
      hangUpAtGateway0(
          LongStream.range(firstId, firstId + 1_000)
              .mapToObj(id -> SimulatedCpu.createPacket(id, 0))
              .toList());
    }
    region.runLoad(1_200, 6);

    assertThat(region.runLoad(1_200, 4)).isGreaterThan(1_000);
  }

  @Test
  void addedGateways_saturatedShard_convergeToEqualShares() {
    shard.paymentsPerSecond = 10_000;
    region.addGateways(2, FAST_GATEWAY_RATE);
    region.runLoad(30_000, 5);
    region.addGateways(6, FAST_GATEWAY_RATE);
    region.runLoad(30_000, 5);

    assertThat(region.runLoad(30_000, 8)).isGreaterThan(9_000);
    assertThat(region.gateways)
        .map(gateway -> region.phones.receiptCountsByGatewayId[gateway.id])
        .allMatch(count -> count > 7_500 && count < 12_500);
  }

  @Test
  void starvedShard_overload_creditDoesNotGrowWithItsOwnQueue() {
    shard.paymentsPerSecond = 2_000;
    region.addGateways(4, FAST_GATEWAY_RATE);
    region.runLoad(4_000, 20);

    assertThat(region.runLoad(4_000, 20)).isGreaterThan(0.9 * shard.paymentsPerSecond);
  }

  @Test
  void electionOfOneSecond_belowCapacity_refusesAndSpoolsNothing() {
    region.addGateways(2, FAST_GATEWAY_RATE);
    region.runLoad(20_000, 2);
    shard.isDown = true;
    region.runLoad(20_000, 1);
    shard.isDown = false;
    region.runLoad(20_000, 3);

    assertThat(region.phones.refusedCount).isZero();
    assertThat(Collections.max(region.phones.latenciesMillis)).isBetween(1_000L, 1_250L);
  }

  @Test
  void overloadEnds_backlogOnPhones_drainsAtCapacityAndLatencyRecovers() {
    region.addGateways(2, 10_000);
    region.runLoad(40_000, 12);

    // A backlog of 12 s at capacity, of which a load of 10% leaves 90% for it.
    region.runLoad(2_000, 19);
    region.runLoad(2_000, 2);

    assertThat(region.phones.refusedCount).isZero();
    assertThat(region.getP99Millis()).isLessThan(250);
  }

  /** In parallel, because with 30 gateways each refused payment is replayed by most of them. */
  @Test
  void slowDisks_twiceCapacityAndElection_noReceiptFollowsPendingBy30Seconds() {
    Stream.of(
            new SlowDiskCase(2_000, 30, 30, 3_000),
            new SlowDiskCase(600, 4, 20, 3_000),
            new SlowDiskCase(600, 4, 30, 3_000),
            new SlowDiskCase(2_000, 30, 20, 3_000),
            new SlowDiskCase(2_000, 4, 20, 3_000),
            new SlowDiskCase(2_000, 30, 20, 400_000),
            new SlowDiskCase(600, 4, 20, 400_000),
            new SlowDiskCase(2_000, 4, 20, 400_000),
            new SlowDiskCase(2_000, 30, 10, 3_000),
            new SlowDiskCase(2_000, 4, 30, 3_000),
            new SlowDiskCase(2_000, 30, 10, 400_000))
        .parallel()
        .forEach(slowDisks -> slowDisks.simulate(directory.resolve(slowDisks.toString())));
  }

  @Test
  void twoSecondCommits_thousandUploadsASecond_eachGetsReceiptsWithin30Seconds() {
    shard.commitMillis = 2_000;
    region.addGateways(30, FAST_GATEWAY_RATE);
    region.runLoad(1_000, 60);

    assertThat(region.phones.latenciesMillis)
        .hasSizeGreaterThan(1_500)
        .allMatch(millis -> millis < 30_000);
  }

  @Test
  void twoSecondCommits_peakLoadOfOneShard_answersEachUploadAtItsFirstAttempt() {
    region.addGateways(4, FAST_GATEWAY_RATE);
    region.runLoad(4_000, 3);
    shard.commitMillis = 2_000;
    region.runLoad(4_000, 20);
    region.runLoad(4_000, 10);

    assertThat(region.phones.refusedCount).isZero();
    assertThat(Collections.max(region.phones.latenciesMillis)).isLessThan(4_500);
  }

  @ParameterizedTest
  @CsvSource({"true,5,250", "false,3000,1300"})
  void oneShardDownOrSlow_mixedUpload_getsOtherVerdictsEarly(
      boolean isDown, int commitMillis, long maxDelayMillis) {
    region = new SimulatedRegion(directory, 2, new Random(SEED));
    region.shards.get(1).isDown = isDown;
    region.shards.get(1).commitMillis = commitMillis;
    region.addGateways(1, FAST_GATEWAY_RATE);
    region.runLoad(100, 5);
    List<UploadResult> results = new ArrayList<>();
    long endMillis = region.scheduler.getNowMillis() + maxDelayMillis;

    region
        .gateways
        .get(0)
        .uploadPackets(
            List.of(SimulatedCpu.createPacket(1 << 20, 0), SimulatedCpu.createPacket(1 << 21, 1)),
            Intake.DEFAULT_TIMEOUT_MILLIS,
            answer -> {
              if (region.scheduler.getNowMillis() <= endMillis && answer.retryAfterSeconds() == 0) {
                results.addAll(answer.results());
              }
            });
    region.runLoad(0, 2);

    assertThat(results).first().isInstanceOf(UploadResult.Decided.class);
    assertThat(results).last().isEqualTo(isDown ? Undecided.PENDING : Undecided.RETRY);
  }

  @Test
  void overload_halfOfPhonesDisconnect_connectedOnesKeepTheirShare() {
    region.phones.disconnectFraction = 0.5;
    region.addGateways(1, 10_000);
    region.runLoad(40_000, 3);
    int initialCount = shard.decidedAtMillisById.size();

    assertThat(region.runLoad(40_000, 8)).isGreaterThan(0.9 * 5_000);
    assertThat(shard.decidedAtMillisById.size() - initialCount).isGreaterThan(8 * 9_000);
  }

  @Test
  void overload_disconnectedPhonesNeedLittleCapacity_connectedOnesKeepTheRest() {
    region.phones.disconnectFraction = 0.02;
    region.addGateways(1, 10_000);
    region.runLoad(40_000, 3);

    assertThat(region.runLoad(40_000, 8)).isGreaterThan(9_000);
  }

  @ParameterizedTest
  @CsvSource({"1000,400000", "100000,1000"})
  void overload_disconnectedPhonesAloneExceedCapacity_settlesAdmittedOnesAtCapacityAndKeepsTheRest(
      int gatewayRate, int shardRate) {
    shard.paymentsPerSecond = shardRate;
    region.phones.disconnectFraction = 0.7;
    region.addGateways(1, gatewayRate);

    for (int second = 0; second < 60; second++) {
      region.runLoad(4_000, 1);
      long oldestMillis = region.scheduler.getNowMillis() - 30_000;
      assertThat(region.phones.openPromises)
          .allMatch(promise -> promise.deliveredMillis() >= oldestMillis);
    }
    assertThat(shard.decidedAtMillisById).hasSizeGreaterThan(54_000);
    assertThat(region.phones.refusedHangUpCount).isGreaterThan(100_000);
  }

  private record SlowDiskCase(
      int commitMillis, int gatewayCount, int electionAtSeconds, int shardRate) {
    void simulate(Path directory) {
      SimulatedRegion region = new SimulatedRegion(directory, 1, new Random(SEED));
      SimulatedShard shard = region.shards.get(0);
      shard.paymentsPerSecond = shardRate;
      shard.commitMillis = commitMillis;
      region.addGateways(gatewayCount, FAST_GATEWAY_RATE);
      int rate = 6_000;
      region.runLoad(rate, electionAtSeconds);
      shard.isDown = true;
      region.runLoad(rate, 4);
      shard.isDown = false;
      region.runLoad(rate, 10);
      for (int second = 0; second < 300 && region.phones.activeRequestCount > 0; second++) {
        region.runLoad(0, 1);
      }

      assertThat(region.phones.activeRequestCount).as("requests of %s", this).isZero();
      assertThat(region.getMaxReceiptDelayMillis()).as("delay of %s", this).isLessThan(30_000);
    }
  }

  /** Sends uploads of 1,000 packets on connections that are already open, and returns their ids. */
  private List<Long> hangUpAtGateway0(int uploadCount) {
    List<Long> paymentIds =
        LongStream.range(0, 1_000L * uploadCount).mapToObj(index -> (1 << 24) + index).toList();
    for (int start = 0; start < paymentIds.size(); start += 1_000) {
      hangUpAtGateway0(
          paymentIds.subList(start, start + 1_000).stream()
              .map(id -> SimulatedCpu.createPacket(id, (int) (id % region.shards.size())))
              .toList());
    }
    return paymentIds;
  }

  private void hangUpAtGateway0(List<byte[]> packets) {
    region.gateways.get(0).uploadPackets(packets, Intake.DEFAULT_TIMEOUT_MILLIS, answer -> {});
  }

  private long countDecided(List<Long> paymentIds) {
    return paymentIds.stream().filter(shard.decidedAtMillisById::containsKey).count();
  }

  private long countUndecidedSpooled() {
    return region.phones.openPromises.stream().map(Promise::payment).distinct().count();
  }
}
