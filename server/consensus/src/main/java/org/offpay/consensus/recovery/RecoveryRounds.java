package org.offpay.consensus.recovery;

import java.util.ArrayList;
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
import org.offpay.ledgerclient.admin.RecoveryConsent;

/**
 * Decides from successive rounds of {@link MemberReport}s when a replica may take part in Raft, and
 * under which floor. It does no I/O and is confined to one thread.
 *
 * <p>One round is not enough: a member that has answered may afterwards receive an entry or a vote
 * that this replica supported before it lost its disk, from a member that has not answered yet.
 */
public final class RecoveryRounds {
  /**
   * A group in this term or a later one may have lost commits, and serves only backups. As a term,
   * the mark is durable before any election, and reaches every member that joins or returns.
   */
  public static final long EXPORT_ONLY_TERM = 1_000_000_000_000L;

  /** The outcome of a round. */
  public sealed interface Step {}

  /** The round was complete, and the next one must confirm it. */
  public record Confirm() implements Step {}

  /**
   * The rounds start again.
   *
   * @param problem for operators
   * @param consent ends the wait; null if none can
   */
  public record Wait(
      List<Integer> awaitedNodeIds, String problem, @Nullable RecoveryConsent consent)
      implements Step {}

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
   * @param consent what the operator has stated, if anything
   */
  public Step evaluateRound(
      Map<Integer, MemberReport> reports, Membership desired, @Nullable RecoveryConsent consent) {
    Finish round = summarizeRound(reports.values(), desired);
    discoveredIds.addAll(round.members().getAllIds());
    Finish previous = previousRound;
    Wait wait = findWaitReason(reports, round);
    if (wait != null) {
      if (!isWaitEnded(wait, round, consent)) {
        previousRound = null;
        return wait;
      }
      if (wait.consent() == RecoveryConsent.EXPORT_ONLY) {
        round =
            new Finish(Math.max(round.term(), EXPORT_ONLY_TERM), round.floor(), round.members());
      }
    }
    previousRound = round;
    if (previous == null || !previous.members().equals(round.members())) {
      return new Confirm();
    }
    return new Finish(
        Math.max(previous.term(), round.term()),
        EntryId.max(previous.floor(), round.floor()),
        round.members());
  }

  private static boolean isWaitEnded(Wait wait, Finish round, @Nullable RecoveryConsent consent) {
    boolean isExportOnly = round.term() >= EXPORT_ONLY_TERM && !round.floor().equals(EntryId.NONE);
    return wait.consent() != null && (wait.consent() == consent || isExportOnly);
  }

  /** The longest log has the newest configuration. */
  private static Finish summarizeRound(Collection<MemberReport> reports, Membership desired) {
    MemberReport longest = Collections.max(reports, Comparator.comparing(MemberReport::logTail));
    Members members =
        longest.logTail().equals(EntryId.NONE) ? Members.of(desired.nodeIds()) : longest.members();
    long term = reports.stream().mapToLong(MemberReport::term).max().orElseThrow();
    return new Finish(term, longest.logTail(), members);
  }

  private @Nullable Wait findWaitReason(Map<Integer, MemberReport> reports, Finish round) {
    Members members = round.members();
    List<Integer> missingIds = new ArrayList<>();
    List<Integer> lossIds = new ArrayList<>();
    List<Integer> intactIds = new ArrayList<>();
    for (int nodeId : members.getAllIds()) {
      MemberReport report = reports.get(nodeId);
      if (report == null) {
        missingIds.add(nodeId);
      } else {
        (report.mayHaveLostEntriesAfter(round.floor()) ? lossIds : intactIds).add(nodeId);
      }
    }
    boolean hasLog = !round.floor().equals(EntryId.NONE);
    boolean canElect = hasLog && members.isQuorum(reports.keySet());
    // A quorum shows that no commit or election has depended on a replica outside the group,
    // so the replacement of a dead member does not wait for that member.
    if (canElect && !members.contains(localNodeId)) {
      return null;
    }
    if (!missingIds.isEmpty()) {
      RecoveryConsent consent =
          members.isQuorum(intactIds) ? RecoveryConsent.RESUME : RecoveryConsent.EXPORT_ONLY;
      return new Wait(
          missingIds, "it waits for an answer from nodes " + missingIds, canElect ? consent : null);
    }
    if (!hasLog) {
      return lossIds.isEmpty()
          ? new Wait(
              List.of(),
              "none of nodes %s has a log; it waits for a member with one, or for the operator command that founds a new shard"
                  .formatted(intactIds),
              RecoveryConsent.FOUND)
          : new Wait(
              List.of(),
              "nodes %s have lost entries, and no member has a log; it waits for a restored disk"
                  .formatted(lossIds),
              null);
    }
    // After a joint configuration, a majority of its new members commits alone.
    if (Members.of(members.currentIds()).isQuorum(lossIds)) {
      return new Wait(
          List.of(),
          "nodes %s, a majority, may have lost entries after %s, which no member holds; it waits for a restored disk or an operator override"
              .formatted(lossIds, round.floor()),
          RecoveryConsent.EXPORT_ONLY);
    }
    if (members.getAllIds().equals(List.of(localNodeId))) {
      return new Wait(
          List.of(),
          "its log names no other member, like a copy from before the shard grew; it waits for another member, or for 'offpay override-recovery node-%d' if its disk is current"
              .formatted(localNodeId),
          RecoveryConsent.SOLE_MEMBER);
    }
    return null;
  }
}
