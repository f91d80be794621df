package org.offpay.gateway.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.gateway.peers.Condition.BUSY;
import static org.offpay.gateway.peers.Condition.ISOLATED;
import static org.offpay.gateway.peers.Condition.SERVING;
import static org.offpay.gateway.peers.Condition.STOPPING;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The table is that of gateway 0, whose peers are 1 and 2. */
class PeerTableTest {
  private final PeerTable table = new PeerTable(0);

  @Test
  void finishRound_peerFallsSilent_isAvoidedAfterFourRoundsUntilItAnswers() {
    runRound(SERVING, 100, createStatus(1, SERVING, 100), createStatus(2, SERVING, 100));

    for (long expectedMask : new long[] {0, 0, 0, 0b100, 0b100}) {
      assertThat(runRound(SERVING, 100, createStatus(1, SERVING, 100)).avoidedMask())
          .isEqualTo(expectedMask);
    }
    assertThat(runRound(SERVING, 100, createStatus(2, SERVING, 100)).avoidedMask()).isZero();
  }

  @Test
  void finishRound_firewallDropsAllProbes_avoidsNone() {
    for (int round = 0; round < 10; round++) {
      assertThat(runRound(SERVING, 100).avoidedMask()).isZero();
    }
  }

  @Test
  void finishRound_oneSlowPeer_isAvoided() {
    assertThat(
            runRound(SERVING, 150, createStatus(1, SERVING, 600), createStatus(2, SERVING, 200))
                .avoidedMask())
        .isEqualTo(0b010);
  }

  @Test
  void finishRound_peerAnswersLate_isAvoidedButNotForItsDistance() {
    long mask = 0;
    for (double roundTripMillis : new double[] {300, 300, 300, 700, 700, 700}) {
      table.startRound(List.of(1, 2));
      table.recordAnswer(createStatus(1, SERVING, 100), roundTripMillis);
      table.recordAnswer(createStatus(2, SERVING, 100), 1);
      mask = table.finishRound(SERVING, 100).avoidedMask();
      assertThat(mask == 0 || roundTripMillis > 300).isTrue();
    }
    assertThat(mask).isEqualTo(0b010);
  }

  @Test
  void finishRound_generalOverload_avoidsNone() {
    assertThat(
            runRound(SERVING, 700, createStatus(1, SERVING, 650), createStatus(2, SERVING, 700))
                .avoidedMask())
        .isZero();
    assertThat(
            runRound(SERVING, 700, createStatus(1, BUSY, 1), createStatus(2, BUSY, 1))
                .avoidedMask())
        .isZero();
  }

  @Test
  void finishRound_peersFindThisGatewayBusy_avoidsItselfWithoutRepeatingTheAccusation() {
    PeerTable.Assessment result =
        runRound(
            SERVING,
            100,
            new PeerStatus(1, SERVING, 100, 0b001),
            new PeerStatus(2, SERVING, 100, 0b001));

    assertThat(result.avoidedMask()).isEqualTo(0b001);
    assertThat(result.ownStatus().avoidedMask()).isZero();
  }

  @Test
  void finishRound_stoppingAndIsolatedGateways_areAvoided() {
    PeerTable.Assessment result =
        runRound(ISOLATED, 100, createStatus(1, STOPPING, 100), createStatus(2, SERVING, 100));

    assertThat(result.avoidedMask()).isEqualTo(0b011);
    assertThat(result.isOutageGeneral()).isFalse();
  }

  @Test
  void finishRound_allAreIsolated_isAGeneralOutageAndAvoidsNone() {
    PeerTable.Assessment result =
        runRound(ISOLATED, 100, createStatus(1, ISOLATED, 100), createStatus(2, ISOLATED, 100));

    assertThat(result.avoidedMask()).isZero();
    assertThat(result.isOutageGeneral()).isTrue();
  }

  @Test
  void finishRound_isolatedAndNoPeerHasEverAnswered_isAGeneralOutage() {
    assertThat(runRound(ISOLATED, 100).isOutageGeneral()).isTrue();
  }

  @Test
  void finishRound_isolatedAndThePeersFallSilent_isNoGeneralOutage() {
    runRound(SERVING, 100, createStatus(1, SERVING, 100), createStatus(2, SERVING, 100));

    for (int round = 0; round < 10; round++) {
      assertThat(runRound(ISOLATED, 100).isOutageGeneral()).isFalse();
    }
  }

  private PeerTable.Assessment runRound(Condition own, int serviceMillis, PeerStatus... answers) {
    table.startRound(List.of(1, 2));
    Arrays.stream(answers)
        .forEach(answer -> table.recordAnswer(PeerStatus.decode(answer.encode()), 1));
    return table.finishRound(own, serviceMillis);
  }

  private static PeerStatus createStatus(int id, Condition condition, int serviceMillis) {
    return new PeerStatus(id, condition, serviceMillis, 0);
  }
}
