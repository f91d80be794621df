package org.offpay.node.healing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.ledgerclient.placement.HealingReport.State;
import org.offpay.ledgerclient.placement.HealingReport.Task;

class HealingPlannerTest {
  private static final Duration BELOW_DELAY = Duration.ofSeconds(290);
  private static final Duration JUST_OVER_DELAY = Duration.ofSeconds(306);
  private static final Duration HEALING_TIME = Duration.ofMinutes(15);

  /** Nodes 3 and 4 are spares. */
  private final SimulatedGroups cluster = new SimulatedGroups("abcac", 3, 6, 3);

  @Test
  void createPlan_repeatedShortOutages_movesNothing() {
    for (int round = 0; round < 5; round++) {
      cluster.downIds.add(2);
      cluster.runFor(BELOW_DELAY);
      assertThat(cluster.report.countShards(State.WAITING)).isEqualTo(6);
      cluster.downIds.clear();
      cluster.runFor(Duration.ofSeconds(2));
    }
    cluster.runFor(HEALING_TIME);

    assertThat(cluster.publicationCount).isZero();
    assertThat(cluster.report.tasks()).isEmpty();
  }

  @Test
  void createPlan_nodeStartsLastAfterLongBlackout_movesNothing() {
    cluster.downIds.addAll(List.of(1, 2));
    cluster.runFor(Duration.ofHours(1));
    cluster.downIds.remove(1);
    cluster.runFor(BELOW_DELAY);

    assertThat(cluster.publicationCount).isZero();
  }

  @Test
  void createPlan_deadNode_isReplacedInItsZone() {
    cluster.downIds.add(2);
    cluster.runFor(HEALING_TIME);

    assertThat(cluster.topology.shards())
        .extracting(Shard::replicas)
        .containsOnly(List.of(0, 1, 4));
    assertThat(cluster.countReplicas(4)).isEqualTo(6);
    assertThat(cluster.report.tasks()).isEmpty();
  }

  @Test
  void createPlan_nodeAnswersWithFailedReplicas_isReplaced() {
    cluster.failedIds.add(2);
    cluster.runFor(Duration.ofMinutes(8));

    assertThat(cluster.countReplicas(4)).isEqualTo(6);
  }

  @Test
  void createPlan_siteReturns_restoresReplicasAndLeadersAfterTheDelay() {
    SimulatedGroups sites = new SimulatedGroups("abcabc", 6, 12, 3);
    sites.downIds.addAll(List.of(2, 5));
    sites.runFor(HEALING_TIME);
    assertThat(List.of(0, 1, 3, 4)).map(sites::countReplicas).containsOnly(9L);

    int publicationCount = sites.publicationCount;
    sites.downIds.clear();
    sites.runFor(BELOW_DELAY);
    assertThat(sites.publicationCount).isEqualTo(publicationCount);
    sites.runFor(HEALING_TIME);

    assertThat(IntStream.range(0, 12).mapToObj(sites::countZones)).containsOnly(3L);
    assertThat(IntStream.range(0, 6).mapToObj(sites::countReplicas)).containsOnly(6L);
    assertThat(IntStream.range(0, 6).mapToObj(sites::countLeaders)).containsOnly(2L);
    assertThat(sites.settings.vacatedNodeIds()).isEmpty();
  }

  @Test
  void createPlan_nodeReturnsToItsZone_relievesItsSubstitute() {
    SimulatedGroups sites = new SimulatedGroups("abcabc", 6, 12, 3);
    sites.downIds.add(2);
    sites.runFor(HEALING_TIME);
    assertThat(sites.countReplicas(5)).isEqualTo(12);

    sites.downIds.clear();
    sites.runFor(HEALING_TIME);

    assertThat(IntStream.range(0, 6).mapToObj(sites::countReplicas)).containsOnly(6L);
  }

  @Test
  void createPlan_paused_movesOnlyOnceResumed() {
    cluster.settings = cluster.settings.withPaused(true);
    cluster.downIds.add(2);
    cluster.runFor(HEALING_TIME);
    assertThat(cluster.publicationCount).isZero();
    assertThat(cluster.report.countShards(State.WAITING)).isEqualTo(6);

    cluster.settings = cluster.settings.withPaused(false);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.publicationCount).isPositive();
  }

  @Test
  void createPlan_operatorCommand_isAwaitedUntilItsHeartbeatStops() {
    cluster.downIds.add(2);
    cluster.runFor(
        HEALING_TIME, settings -> settings.withCommandHeartbeat(settings.commandHeartbeat() + 1));
    cluster.runFor(Duration.ofSeconds(28));
    assertThat(cluster.publicationCount).isZero();

    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.publicationCount).isPositive();
  }

  @Test
  void createPlan_operatorChangesAZone_waitsForTheDelay() {
    cluster.runFor(HEALING_TIME);
    cluster.topology =
        cluster.topology.withNodes(
            cluster.topology.nodes().stream()
                .map(node -> node.id() == 2 ? new Node(2, node.address(), "a", 2) : node)
                .toList());
    cluster.runFor(BELOW_DELAY);
    assertThat(cluster.publicationCount).isZero();

    cluster.runFor(HEALING_TIME);

    assertThat(IntStream.range(0, 6).mapToObj(cluster::countZones)).containsOnly(3L);
  }

  @Test
  void createPlan_duringAnUpgrade_onlyReplacesAndOnlyOntoUpgradedNodes() {
    cluster.oldReleaseIds.add(4);
    cluster.downIds.add(2);
    cluster.runFor(HEALING_TIME);
    cluster.downIds.clear();
    cluster.runFor(HEALING_TIME);

    assertThat(cluster.countReplicas(3)).isEqualTo(6);
  }

  @Test
  void createPlan_secondNodeDiesWhileANewMemberLags_replacesItToo() {
    SimulatedGroups oneShard = new SimulatedGroups("abccb", 3, 1, 3);
    oneShard.laggingIds.add(3);
    oneShard.downIds.add(2);
    oneShard.runFor(Duration.ofMinutes(6));
    assertThat(oneShard.getMembers(0)).containsExactly(0, 1, 3);

    oneShard.downIds.add(1);
    oneShard.runFor(Duration.ofMinutes(6));

    assertThat(oneShard.getMembers(0)).containsExactly(0, 3, 4);
  }

  @Test
  void createPlan_sparesAreSmall_leavesRoomOnThemAndReportsTheRest() {
    cluster.volumeBytesByNodeId.put(3, 2 * SimulatedGroups.SHARD_BYTES);
    cluster.volumeBytesByNodeId.put(4, 5 * SimulatedGroups.SHARD_BYTES);
    cluster.downIds.add(2);
    cluster.runFor(HEALING_TIME);

    assertThat(List.of(2, 3, 4)).map(cluster::countReplicas).containsExactly(3L, 0L, 3L);
    assertThat(cluster.report.countShards(State.BLOCKED)).isEqualTo(3);
    assertThat(cluster.report.tasks())
        .extracting(Task::description)
        .containsExactly(
            "cannot replace node-2: node-3 has too little disk space, node-4 has too little disk space");
  }

  @Test
  void createPlan_otherNodesAreBusy_waitsUntilTheyAreNot() {
    SimulatedGroups sites = new SimulatedGroups("abcabc", 6, 6, 3);
    IntStream.range(0, 6).forEach(nodeId -> sites.busyCoresByNodeId.put(nodeId, 2.5));
    sites.downIds.add(2);
    sites.runFor(HEALING_TIME);
    assertThat(sites.publicationCount).isZero();
    assertThat(sites.report.countShards(State.BLOCKED)).isEqualTo(3);

    sites.busyCoresByNodeId.replaceAll((nodeId, cores) -> 2.0);
    sites.runFor(HEALING_TIME);

    assertThat(sites.countReplicas(2)).isZero();
  }

  @Test
  void createPlan_destinationDiesAndHealerRestarts_usesAnotherSpare() {
    cluster.downIds.add(2);
    cluster.runFor(JUST_OVER_DELAY);
    assertThat(cluster.topology.getShardsOn(4)).hasSize(1);

    cluster.downIds.add(4);
    cluster.restartHealer(/* losesTimers= */ true);
    cluster.runFor(HEALING_TIME);

    assertThat(cluster.topology.shards())
        .extracting(Shard::replicas)
        .containsOnly(List.of(0, 1, 3));
    assertThat(cluster.countReplicas(3)).isEqualTo(6);
  }

  @Test
  void createPlan_downloadKeepsRestarting_usesAnotherSpare() {
    cluster.restartingIds.add(4);
    cluster.downIds.add(2);
    cluster.runFor(Duration.ofMinutes(45));

    assertThat(cluster.countReplicas(3)).isEqualTo(6);
  }

  @Property(seed = "1", tries = 40)
  void createPlan_randomOutagesAndRestarts_endsSpreadAndThenMovesNothing(
      @ForAll long seed, @ForAll boolean hasFiveReplicas) {
    Random random = new Random(seed);
    int shardCount = 1 + random.nextInt(12);
    SimulatedGroups sites =
        new SimulatedGroups(
            "abcabcabc", 6 + random.nextInt(4), shardCount, hasFiveReplicas ? 5 : 3);
    sites.settings = sites.settings.withDelay(Duration.ofSeconds(30));
    for (int step = 0; step < 40; step++) {
      int nodeId = random.nextInt(9);
      if (!sites.downIds.remove(nodeId) && sites.downIds.size() < 3) {
        sites.downIds.add(nodeId);
      }
      if (random.nextInt(3) == 0) {
        sites.restartHealer(random.nextBoolean());
      }
      sites.runFor(Duration.ofSeconds(random.nextInt(60)));
    }
    sites.downIds.clear();
    sites.runFor(HEALING_TIME);
    Topology healed = sites.topology;
    int publicationCount = sites.publicationCount;
    sites.runFor(Duration.ofMinutes(2));

    assertThat(sites.publicationCount).isEqualTo(publicationCount);
    assertThat(sites.settings.vacatedNodeIds()).isEmpty();
    for (Shard shard : healed.shards()) {
      assertThat(sites.getMembers(shard.id())).isEqualTo(shard.replicas());
      assertThat(sites.countZones(shard.id())).isEqualTo(3);
    }
  }
}
