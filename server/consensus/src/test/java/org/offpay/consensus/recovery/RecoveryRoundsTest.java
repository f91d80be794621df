package org.offpay.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.consensus.Membership;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.recovery.RecoveryRounds.Confirm;
import org.offpay.consensus.recovery.RecoveryRounds.Finish;
import org.offpay.consensus.recovery.RecoveryRounds.Step;
import org.offpay.consensus.recovery.RecoveryRounds.Wait;
import org.offpay.ledgerclient.admin.RecoveryConsent;

class RecoveryRoundsTest {
  private static final Membership DESIRED = new Membership(List.of(1, 2, 3));
  private static final Members MEMBERS = Members.of(DESIRED.nodeIds());
  private static final MemberReport EMPTY = createReport(0, 0, Members.NONE);
  private static final MemberReport HOLDER = createReport(2, 50, MEMBERS);

  private final RecoveryRounds rounds = new RecoveryRounds(1);

  @Test
  void evaluateRound_entryArrivesAfterTheFirstRound_floorCoversItByTermThenIndex() {
    assertThat(evaluateRound(Map.of(2, HOLDER, 3, HOLDER))).isInstanceOf(Confirm.class);

    Step step = evaluateRound(Map.of(2, HOLDER, 3, createReport(3, 40, MEMBERS)));

    assertThat(step).isEqualTo(new Finish(3, new EntryId(3, 40), MEMBERS));
  }

  @Test
  void evaluateRound_memberMissesTheSecondRound_startsAgain() {
    evaluateRound(Map.of(2, HOLDER, 3, HOLDER));

    assertThat(((Wait) evaluateRound(Map.of(2, HOLDER))).awaitedNodeIds()).containsExactly(3);
    assertThat(evaluateRound(Map.of(2, HOLDER, 3, HOLDER))).isInstanceOf(Confirm.class);
  }

  @Test
  void evaluateRound_newerConfiguration_repeatsAgainstItsMembers() {
    MemberReport joint = createReport(2, 51, new Members(List.of(1, 2, 4), List.of(1, 2, 3)));

    Step step = evaluateRound(Map.of(2, joint, 3, HOLDER));

    assertThat(((Wait) step).awaitedNodeIds()).containsExactly(4);
    assertThat(rounds.selectNodesToAsk(DESIRED)).contains(4);
  }

  @Test
  void evaluateRound_noLogAnywhere_foundsTheGroupOnlyWithEveryMemberAndConsent() {
    assertThat(evaluateRound(Map.of(2, EMPTY), RecoveryConsent.FOUND)).isInstanceOf(Wait.class);
    assertThat(evaluateRound(Map.of(2, EMPTY, 3, EMPTY))).isInstanceOf(Wait.class);
    evaluateRound(Map.of(2, EMPTY, 3, EMPTY), RecoveryConsent.FOUND);

    assertThat(evaluateRound(Map.of(2, EMPTY, 3, EMPTY), RecoveryConsent.FOUND))
        .isEqualTo(new Finish(0, EntryId.NONE, MEMBERS));
  }

  @Test
  void evaluateRound_majorityOfEmptyDisks_waits() {
    assertThat(evaluateRound(Map.of(2, EMPTY, 3, HOLDER))).isInstanceOf(Wait.class);
    MemberReport onlyVoteFile =
        new MemberReport(2, EntryId.NONE, EntryId.NONE, Members.NONE, false);
    assertThat(evaluateRound(Map.of(2, onlyVoteFile, 3, HOLDER))).isInstanceOf(Wait.class);
  }

  @Test
  void evaluateRound_foundingInterruptedAfterTheFirstElection_continues() {
    MemberReport voter = new MemberReport(1, EntryId.NONE, EntryId.NONE, Members.NONE, false);

    assertThat(evaluateRound(Map.of(2, voter, 3, createReport(1, 1, MEMBERS))))
        .isInstanceOf(Confirm.class);
  }

  @Test
  void evaluateRound_logNamesNoOtherMember_waits() {
    MemberReport oldCopy = createReport(1, 50, Members.of(List.of(1)));

    assertThat(rounds.evaluateRound(Map.of(1, oldCopy), new Membership(List.of(1)), null))
        .isInstanceOf(Wait.class);
  }

  @Test
  void evaluateRound_overrideWithoutIntactMajority_finishesOnlyAsExportOnly() {
    assertThat(evaluateRound(Map.of(2, HOLDER), RecoveryConsent.RESUME)).isInstanceOf(Wait.class);
    evaluateRound(Map.of(2, HOLDER), RecoveryConsent.EXPORT_ONLY);

    assertThat(evaluateRound(Map.of(2, HOLDER), RecoveryConsent.EXPORT_ONLY))
        .isEqualTo(new Finish(RecoveryRounds.EXPORT_ONLY_TERM, HOLDER.logTail(), MEMBERS));
  }

  @ParameterizedTest
  @CsvSource({
    "5, 2, 10, false",
    "6, -1, 10, false",
    "5, 2, 11, false",
    "4, 2, 10, true",
    "5, -1, 10, true",
    "5, 3, 10, true",
    "6, 2, 9, true"
  })
  void isBehind_diskComparedWithRecord_detectsEveryForgottenPromise(
      long term, int votedNodeId, long lastIndex, boolean expected) {
    VoterState recorded = new VoterState(5, 2, new EntryId(4, 10));

    assertThat(new VoterState(term, votedNodeId, new EntryId(4, lastIndex)).isBehind(recorded))
        .isEqualTo(expected);
  }

  private Step evaluateRound(Map<Integer, MemberReport> peerReports) {
    return evaluateRound(peerReports, null);
  }

  private Step evaluateRound(
      Map<Integer, MemberReport> peerReports, @Nullable RecoveryConsent consent) {
    Map<Integer, MemberReport> reports = new HashMap<>(peerReports);
    reports.put(1, EMPTY);
    return rounds.evaluateRound(reports, DESIRED, consent);
  }

  private static MemberReport createReport(long term, long lastIndex, Members members) {
    EntryId tail = new EntryId(term, lastIndex);
    return new MemberReport(term, tail, tail, members, false);
  }
}
