package org.offpay.consensus.recovery;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.Membership;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.Members;

/**
 * Decides from successive rounds of {@link MemberReport}s when a replica may take part in Raft, and
 * under which floor. It does no I/O and is confined to one thread.
 *
 * <p>One round is not enough: a member that has answered may afterwards receive an entry or a vote
 * that this replica supported before it lost its disk, from a member that has not answered yet.
 */
public final class RecoveryRounds {
  /** The outcome of a round. */
  public sealed interface Step {}

  /** The round was complete, and the next one must confirm it. */
  public record Confirm() implements Step {}

  /** The rounds start again. {@code problem} is for operators. */
  public record Wait(List<Integer> awaitedNodeIds, String problem) implements Step {}

  /** The replica may start once it has persisted {@code term} and {@code floor}. */
  public record Finish(long term, EntryId floor, Members members) implements Step {}

  private final int localNodeId;
  private final Set<Integer> discoveredIds = new TreeSet<>();
  private @Nullable Finish previousRound;

  public RecoveryRounds(int localNodeId) {
    this.localNodeId = localNodeId;
  }

  /** Returns the desired members and every member of a configuration seen so far. */
  public Set<Integer> selectNodesToAsk(Membership desired) {
    discoveredIds.addAll(desired.nodeIds());
    return Set.copyOf(discoveredIds);
  }

  /**
   * Evaluates one round.
   *
   * @param reports by node id, including this replica's own
   * @param isOverridden whether the operator accepts the loss of what absent members hold
   */
  public Step evaluateRound(
      Map<Integer, MemberReport> reports, Membership desired, boolean isOverridden) {
    Finish round = summarizeRound(reports.values(), desired);
    discoveredIds.addAll(round.members().getAllIds());
    Finish previous = previousRound;
    Wait wait = isOverridden ? null : findWaitReason(reports, round);
    previousRound = wait == null ? round : null;
    if (wait != null) {
      return wait;
    }
    if (previous == null || !previous.members().equals(round.members())) {
      return new Confirm();
    }
    return new Finish(
        Math.max(previous.term(), round.term()),
        EntryId.max(previous.floor(), round.floor()),
        round.members());
  }

  /** The longest log has the newest configuration. If there is no log, the group is founded. */
  private static Finish summarizeRound(Collection<MemberReport> reports, Membership desired) {
    MemberReport longest = Collections.max(reports, Comparator.comparing(MemberReport::logTail));
    Members members =
        longest.logTail().equals(EntryId.NONE) ? Members.of(desired.nodeIds()) : longest.members();
    long term = reports.stream().mapToLong(MemberReport::term).max().orElseThrow();
    return new Finish(term, longest.logTail(), members);
  }

  private @Nullable Wait findWaitReason(Map<Integer, MemberReport> reports, Finish round) {
    List<Integer> memberIds = round.members().getAllIds();
    List<Integer> missingIds = memberIds.stream().filter(id -> !reports.containsKey(id)).toList();
    // A quorum shows that no commit or election has depended on a replica outside the group,
    // so the replacement of a dead member does not wait for that member.
    if (!round.members().contains(localNodeId) && round.members().isQuorum(reports.keySet())) {
      return null;
    }
    if (!missingIds.isEmpty()) {
      return new Wait(missingIds, "it waits for an answer from nodes " + missingIds);
    }
    List<Integer> lossIds =
        memberIds.stream()
            .filter(id -> round.floor().isBehind(requireNonNull(reports.get(id)).promisedTail()))
            .toList();
    if (round.members().isQuorum(lossIds)) {
      return new Wait(
          List.of(),
          "nodes %s, a majority, have lost entries after %s, which no member holds; it waits for a restored disk or an operator override"
              .formatted(lossIds, round.floor()));
    }
    return null;
  }
}
