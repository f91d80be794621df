package org.offpay.consensus.leader;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.offpay.consensus.LeaderLoad;

/**
 * Decides for all groups of one node which leaders move, and where to. Thread-safe.
 *
 * <p>A node's <em>pressure</em> is the number of its leaders divided by its measured capacity. The
 * first rule that applies moves a leader:
 *
 * <ol>
 *   <li>This node is saturated, and a member would have clearly less pressure even with that
 *       leader.
 *   <li>The preferred leader can serve it.
 *   <li>This node is not the preferred leader, and a member with at least two leaders fewer can
 *       serve it.
 * </ol>
 *
 * <p>A member can serve a leader unless it is saturated, or would then be both well utilized and
 * under more pressure than this node is now. No rule undoes the first while capacities are
 * constant. But a node without leaders measures nothing, so one that has shed a leader keeps the
 * capacity that it had then for a backoff period, in which only its pressure counts. A member's
 * leaders at most double in a second, so a wrong estimate overloads it with little.
 */
final class LeaderAllocator {
  static final long MIN_BACKOFF_MILLIS = 10_000;
  private static final long MAX_BACKOFF_MILLIS = 160_000;

  /** A transfer is in its successor's report, and in its measurements, after this long. */
  static final long SETTLING_MILLIS = 1_000;

  /** Exceeds the noise of a measured capacity. */
  private static final double MIN_SHEDDING_GAIN = 1.15;

  /** A shorter saturation may be a burst, or a moment's contention. */
  private static final long LASTING_SATURATION_MILLIS = 1_000;

  private static final double MIN_DOUBTFUL_SHEDDING_GAIN = 2;

  /** Below this, a member has room for a leader even if another has more. */
  private static final double LOW_UTILIZATION = 0.4;

  /** A decision to transfer. {@code cause} is for the log. */
  record Move(int successorId, String cause) {}

  /**
   * One group that this node leads.
   *
   * @param currentIds the followers that accept leadership and keep up now
   * @param stableIds those that have done so for a while
   */
  record Group(int id, int preferredLeaderId, Set<Integer> currentIds, Set<Integer> stableIds) {}

  private record Transfer(int successorId, long startMillis) {}

  /** A member, with the transfers that its report may not show yet. */
  private record Candidate(int nodeId, LoadReport report, int leaderCount, int settlingCount) {
    double getPressureWithOneMore() {
      return (leaderCount + 1) / report.capacity();
    }

    boolean isWithinSlowStart() {
      return settlingCount < Math.max(1, leaderCount - settlingCount);
    }
  }

  private final int nodeId;
  private final Supplier<LeaderLoad> loadSource;
  private final Set<Integer> ledGroupIds = new HashSet<>();
  private final Map<Integer, Transfer> transfersByGroupId = new HashMap<>();
  private long backoffMillis;
  private long backoffEndMillis = Long.MIN_VALUE;
  private double saturatedCapacity;

  LeaderAllocator(int nodeId, Supplier<LeaderLoad> loadSource) {
    this.nodeId = nodeId;
    this.loadSource = loadSource;
  }

  synchronized void recordRole(int groupId, boolean isLeader) {
    if (isLeader) {
      ledGroupIds.add(groupId);
    } else {
      ledGroupIds.remove(groupId);
    }
  }

  synchronized LoadReport createReport(long nowMillis) {
    LeaderLoad load = loadSource.get();
    boolean isBackingOff = nowMillis < backoffEndMillis;
    return new LoadReport(
        isBackingOff ? Math.min(load.capacity(), saturatedCapacity) : load.capacity(),
        load.isSaturated(),
        isBackingOff,
        Set.copyOf(ledGroupIds));
  }

  /**
   * Returns the transfer that the caller must start, if any, and counts it as done.
   *
   * @param reports by node id; a member of release 0.7.0 has none
   */
  synchronized Optional<Move> selectMove(
      Group group, Map<Integer, LoadReport> reports, long nowMillis) {
    LeaderLoad load = loadSource.get();
    if (!load.isSaturated() && group.preferredLeaderId() == nodeId) {
      return Optional.empty();
    }
    transfersByGroupId.values().removeIf(old -> nowMillis - old.startMillis() >= SETTLING_MILLIS);
    Optional<Move> move =
        selectShedding(group, reports, load, nowMillis)
            .or(() -> selectReturn(group, reports, load))
            .or(() -> selectSpreading(group, reports, load));
    if (move.isPresent()) {
      ledGroupIds.remove(group.id());
      transfersByGroupId.put(group.id(), new Transfer(move.get().successorId(), nowMillis));
    }
    return move;
  }

  private Optional<Move> selectShedding(
      Group group, Map<Integer, LoadReport> reports, LeaderLoad load, long nowMillis) {
    if (!load.isSaturated()) {
      return Optional.empty();
    }

    Optional<Candidate> successor =
        group.currentIds().stream()
            .flatMap(memberId -> findCandidate(memberId, reports).stream())
            .filter(Candidate::isWithinSlowStart)
            .filter(
                member ->
                    member.getPressureWithOneMore() * getMinGain(load, member) < getPressure(load))
            .min(Comparator.comparingDouble(Candidate::getPressureWithOneMore));
    successor.ifPresent(unused -> startBackoff(load, nowMillis));
    return successor.map(
        member ->
            new Move(
                member.nodeId(),
                "this node is saturated with %d leaders and capacity %.2f, against %d and %.2f"
                    .formatted(
                        ledGroupIds.size(),
                        load.capacity(),
                        member.leaderCount(),
                        member.report().capacity())));
  }

  /** A transfer costs time, which two saturated nodes regain only if they differ greatly. */
  private static double getMinGain(LeaderLoad load, Candidate member) {
    return load.saturatedMillis() < LASTING_SATURATION_MILLIS
            || member.report().isSaturated()
            || member.report().isBackingOff()
        ? MIN_DOUBTFUL_SHEDDING_GAIN
        : MIN_SHEDDING_GAIN;
  }

  private Optional<Move> selectReturn(
      Group group, Map<Integer, LoadReport> reports, LeaderLoad load) {
    int preferredId = group.preferredLeaderId();
    return group.stableIds().contains(preferredId)
            && findCandidate(preferredId, reports)
                .map(member -> canServe(member, load))
                .orElse(true)
        ? Optional.of(new Move(preferredId, "it is the preferred leader"))
        : Optional.empty();
  }

  private Optional<Move> selectSpreading(
      Group group, Map<Integer, LoadReport> reports, LeaderLoad load) {
    if (group.preferredLeaderId() == nodeId) {
      return Optional.empty();
    }
    return group.stableIds().stream()
        .flatMap(memberId -> findCandidate(memberId, reports).stream())
        .filter(member -> member.leaderCount() + 2 <= ledGroupIds.size() && canServe(member, load))
        .min(Comparator.comparingInt(Candidate::leaderCount))
        .map(
            member ->
                new Move(
                    member.nodeId(),
                    "it has %d leaders, and this node %d"
                        .formatted(member.leaderCount(), ledGroupIds.size())));
  }

  private boolean canServe(Candidate member, LeaderLoad load) {
    double pressureRatio = member.getPressureWithOneMore() / getPressure(load);
    double maxPressureRatio = member.report().isBackingOff() ? 1 / MIN_DOUBTFUL_SHEDDING_GAIN : 1;
    boolean hasRoom =
        !member.report().isBackingOff() && load.utilization() * pressureRatio < LOW_UTILIZATION;
    return !member.report().isSaturated()
        && member.isWithinSlowStart()
        && (pressureRatio <= maxPressureRatio || hasRoom);
  }

  private double getPressure(LeaderLoad load) {
    return ledGroupIds.size() / load.capacity();
  }

  private Optional<Candidate> findCandidate(int memberId, Map<Integer, LoadReport> reports) {
    LoadReport report = reports.get(memberId);
    if (report == null) {
      return Optional.empty();
    }
    int leaderCount = report.ledGroupIds().size();
    int settlingCount = 0;
    for (Map.Entry<Integer, Transfer> transfer : transfersByGroupId.entrySet()) {
      if (transfer.getValue().successorId() == memberId) {
        settlingCount++;
        leaderCount += report.ledGroupIds().contains(transfer.getKey()) ? 0 : 1;
      }
    }
    return Optional.of(new Candidate(memberId, report, leaderCount, settlingCount));
  }

  /** The period doubles if the node is saturated again soon after the previous one. */
  private void startBackoff(LeaderLoad load, long nowMillis) {
    if (nowMillis >= backoffEndMillis) {
      boolean isRepeated = nowMillis - 3 * MIN_BACKOFF_MILLIS < backoffEndMillis;
      backoffMillis =
          isRepeated ? Math.min(MAX_BACKOFF_MILLIS, 2 * backoffMillis) : MIN_BACKOFF_MILLIS;
    }
    backoffEndMillis = nowMillis + backoffMillis;
    saturatedCapacity = load.capacity();
  }
}
