package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.offpay.gateway.simulation.VirtualScheduler;

class LagDetectorTest {
  private final VirtualScheduler owner = new VirtualScheduler();
  private final VirtualScheduler peer = new VirtualScheduler();
  private final LagDetector detector = new LagDetector(owner, peer);

  @Test
  void isLagging_processIsPausedDuringAProbe_isFalse() {
    detector.startProbe(true);
    owner.runForSeconds(2);
    assertThat(detector.isLagging()).isFalse();

    finishProbes();
    assertThat(detector.isLagging()).isFalse();
  }

  @Test
  void isLagging_peerIsBlocked_holdsUntilItResumes() {
    for (int count = 0; count < 4; count++) {
      assertThat(detector.isLagging()).isFalse();
      detector.startProbe(true);
    }
    assertThat(detector.isLagging()).isTrue();

    finishProbes();
    assertThat(detector.isLagging()).isFalse();
  }

  @Test
  void isLagging_roundTripsStayLate_holdsUntilATimelyOneEvenWithoutPackets() {
    for (int count = 0; count < 2; count++) {
      detector.startProbe(true);
      owner.runForSeconds(1);
      finishProbes();
    }
    assertThat(detector.isLagging()).isTrue();

    detector.startProbe(false);
    finishProbes();
    assertThat(detector.isLagging()).isFalse();
  }

  private void finishProbes() {
    peer.runForSeconds(0);
    owner.runForSeconds(0);
  }
}
