package org.offpay.consensus.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.offpay.consensus.LeaderLoad;

/** Three nodes whose groups each need one unit of capacity, and whose reports are one tick old. */
class LeaderAllocatorTest {
  private static final int NODE_COUNT = 3;
  private static final int TICK_MILLIS = 100;

  private final double[] capacities = {4, 4, 4};
  private final long[] saturatedMillis = new long[NODE_COUNT];
  private final Set<Integer> upIds = new HashSet<>(Set.of(0, 1, 2));
  private final List<LeaderAllocator> allocators = new ArrayList<>();
  private final Map<Integer, LoadReport> reports = new HashMap<>();
  private int[] leaderIds = {};
  private double nominalCapacity = 4;
  private long nowMillis;
  private int moveCount;
  private int saturatedTickCount;

  @Test
  void selectMove_lostNodeLeavesFourAndTwo_evensThemOutWithOneMove() {
    startGroups(1, 1, 2, 1, 1, 2);
    upIds.remove(0);

    runFor(60_000);

    assertThat(countLeaders()).containsExactly(0, 3, 3);
    assertThat(moveCount).isEqualTo(1);
  }

  @Test
  void selectMove_nodeSlowsToATenth_shedsAllAtOnceAndRetriesEverLessOften() {
    startGroups(0, 1, 2, 0, 1, 2);
    capacities[0] = 0.4;

    runFor(2 * TICK_MILLIS);
    assertThat(countLeaders()).containsExactly(0, 3, 3);

    runFor(300_000);
    assertThat(saturatedTickCount).isBetween(2, 12);

    capacities[0] = 4;
    runFor(170_000);
    assertThat(leaderIds).containsExactly(0, 1, 2, 0, 1, 2);
  }

  @Test
  void selectMove_allNodesSaturated_movesNothing() {
    Arrays.fill(capacities, 1);
    capacities[1] = 1.9;
    startGroups(0, 1, 2, 0, 1, 2);

    runFor(60_000);

    assertThat(moveCount).isZero();
  }

  @Test
  void selectMove_nodeSomewhatSlower_shedsOnlyIfItsSaturationLasts() {
    capacities[0] = 1.9;
    startGroups(0, 1, 2, 0, 1, 2);

    runFor(900);
    assertThat(moveCount).isZero();

    runFor(60_000);
    assertThat(countLeaders()[0]).isEqualTo(1);
    assertThat(moveCount).isEqualTo(1);
  }

  @Test
  void selectMove_returningNode_takesLeadersGradually() {
    Arrays.fill(capacities, 60);
    nominalCapacity = 60;
    startGroups(IntStream.range(0, 96).map(id -> id % 3 == 0 ? 1 + id % 2 : id % 3).toArray());

    runFor(TICK_MILLIS);
    assertThat(countLeaders()[0]).isEqualTo(2);

    runFor(6_000);
    assertThat(countLeaders()).containsExactly(32, 32, 32);
    assertThat(moveCount).isEqualTo(32);
  }

  @Test
  void selectMove_returningNodeWithLittleCapacity_getsOnlyWhatItCanServe() {
    Arrays.fill(capacities, 12);
    capacities[0] = 3;
    nominalCapacity = 3;
    startGroups(IntStream.range(0, 18).map(id -> id % 3 == 0 ? 1 + id % 2 : id % 3).toArray());

    runFor(60_000);

    assertThat(countLeaders()).containsExactly(2, 8, 8);
    assertThat(saturatedTickCount).isZero();
  }

  @Test
  void selectMove_preferredLeaderBacksOff_returnsOnlyForALargeGain() {
    LeaderAllocator allocator = new LeaderAllocator(1, () -> LeaderLoad.IDLE);
    allocator.recordRole(7, true);
    LeaderAllocator.Group group = new LeaderAllocator.Group(7, 0, Set.of(0), Set.of(0));

    assertThat(
            allocator.selectMove(group, Map.of(0, new LoadReport(1.5, false, true, Set.of())), 0))
        .isEmpty();
    assertThat(allocator.selectMove(group, Map.of(0, new LoadReport(2, false, true, Set.of())), 0))
        .isPresent();
  }

  @Test
  void selectMove_preferredLeaderWithoutAReport_getsItsLeaderBack() {
    LeaderAllocator allocator = new LeaderAllocator(1, () -> LeaderLoad.IDLE);
    allocator.recordRole(7, true);

    assertThat(
            allocator.selectMove(
                new LeaderAllocator.Group(7, 0, Set.of(0), Set.of(0)), Map.of(), 0))
        .map(LeaderAllocator.Move::successorId)
        .contains(0);
  }

  @Test
  void selectMove_randomCapacitiesWithHeadroom_endsSaturationAndStopsMoving() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      int groupCount = 12 + 3 * random.nextInt(8);
      double[] weights = random.doubles(NODE_COUNT, 0.2, 1).toArray();
      double scale = 1.6 * groupCount / Arrays.stream(weights).sum();
      Arrays.setAll(capacities, nodeId -> weights[nodeId] * scale);
      nominalCapacity = scale;
      startGroups(random.ints(groupCount, 0, NODE_COUNT).toArray());

      runFor(30_000);
      moveCount = 0;
      saturatedTickCount = 0;
      runFor(30_000);

      assertThat(saturatedTickCount).as("saturated ticks with seed %d", seed).isZero();
      assertThat(moveCount).as("moves with seed %d", seed).isZero();
    }
  }

  /** Group {@code i} prefers node {@code i % 3}. */
  private void startGroups(int... initialLeaderIds) {
    leaderIds = initialLeaderIds;
    allocators.clear();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      int id = nodeId;
      allocators.add(new LeaderAllocator(id, () -> measureLoad(id)));
    }
  }

  private LeaderLoad measureLoad(int nodeId) {
    int leaderCount = countLeaders()[nodeId];
    double utilization = leaderCount / capacities[nodeId];
    return new LeaderLoad(
        leaderCount == 0 ? nominalCapacity : capacities[nodeId],
        Math.min(1, utilization),
        saturatedMillis[nodeId]);
  }

  private void runFor(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis;
        nowMillis < endMillis;
        nowMillis += TICK_MILLIS) {
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        for (int groupId = 0; groupId < leaderIds.length; groupId++) {
          allocators.get(nodeId).recordRole(groupId, leaderIds[groupId] == nodeId);
        }
        saturatedMillis[nodeId] =
            countLeaders()[nodeId] > capacities[nodeId] ? saturatedMillis[nodeId] + TICK_MILLIS : 0;
        reports.put(nodeId, allocators.get(nodeId).createReport(nowMillis));
        saturatedTickCount += measureLoad(nodeId).isSaturated() ? 1 : 0;
      }
      // The transfers of a tick take effect together.
      leaderIds = IntStream.range(0, leaderIds.length).map(this::selectLeader).toArray();
    }
  }

  private int selectLeader(int groupId) {
    int leaderId = leaderIds[groupId];
    Set<Integer> followerIds = new HashSet<>(upIds);
    followerIds.remove(leaderId);
    int successorId =
        allocators
            .get(leaderId)
            .selectMove(
                new LeaderAllocator.Group(groupId, groupId % NODE_COUNT, followerIds, followerIds),
                reports,
                nowMillis)
            .map(LeaderAllocator.Move::successorId)
            .orElse(leaderId);
    moveCount += successorId == leaderId ? 0 : 1;
    return successorId;
  }

  private int[] countLeaders() {
    int[] counts = new int[NODE_COUNT];
    Arrays.stream(leaderIds).forEach(leaderId -> counts[leaderId]++);
    return counts;
  }
}
