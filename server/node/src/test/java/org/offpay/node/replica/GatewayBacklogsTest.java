package org.offpay.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.node.replica.GatewayBacklogs.SILENT_HOLD_MILLIS;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.ReportBacklog;

/** Gateway 0 reports every second. The shard's time equals the uptime. */
class GatewayBacklogsTest {
  private GatewayBacklogs backlogs = new GatewayBacklogs();
  private List<Integer> silentIds = List.of();
  private long nowMillis = 1_000_000;
  private long appliedMillis;

  @BeforeEach
  void startLeader() {
    runSeconds(1);
  }

  @Test
  void computeHold_idleGatewayStops_holdsBriefly() {
    reportBacklog(nowMillis);

    assertThat(runSeconds(600)).isEqualTo(nowMillis - SILENT_HOLD_MILLIS);
  }

  @Test
  void computeHold_gatewayWithBacklogStops_holdsAtItsReport() {
    long oldestMillis = nowMillis - 3_000;
    reportBacklog(oldestMillis);

    assertThat(runSeconds(600)).isEqualTo(oldestMillis);
  }

  @Test
  void computeHold_idleGatewayStopsDuringOutage_holdsAtItsReport() {
    long reportMillis = nowMillis;
    reportBacklog(reportMillis);
    nowMillis += 2_000;

    assertThat(runSeconds(600)).isEqualTo(reportMillis);
  }

  @Test
  void computeHold_gatewayNeverReportsToNewLeader_holdsEntirely() {
    assertThat(runSeconds(600)).isZero();
  }

  @Test
  void computeHold_newLeaderAfterOutage_waitsForSilentGatewayOnlyBriefly() {
    reportBacklog(nowMillis);
    runSeconds(10);
    nowMillis += 3_600_000;
    backlogs = new GatewayBacklogs();

    assertThat(runSeconds(40)).isZero();
    assertThat(runSeconds(10)).isEqualTo(nowMillis - SILENT_HOLD_MILLIS);
  }

  @Test
  void computeHold_silentGatewayReturnsWithBacklog_holdsAtItsReportUnderLaterLeadersToo() {
    reportBacklog(nowMillis);
    runSeconds(100);
    long oldestMillis = nowMillis - 30_000;

    reportBacklog(oldestMillis);

    assertThat(runSeconds(600)).isEqualTo(oldestMillis);
    backlogs = new GatewayBacklogs();
    assertThat(runSeconds(600)).isZero();
  }

  @Test
  void computeHold_leadsAgainAfterAnotherLeaderRecordedSilence_ignoresItsOldReport() {
    reportBacklog(0);
    runSeconds(1);
    nowMillis += 60_000;
    silentIds = List.of(1);

    assertThat(runSeconds(60)).isEqualTo(nowMillis - SILENT_HOLD_MILLIS);
  }

  private void reportBacklog(long oldestMillis) {
    backlogs.recordReport(new ReportBacklog(1, oldestMillis), nowMillis, nowMillis);
  }

  /** Returns the last limit. */
  private long runSeconds(int count) {
    long limitMillis = 0;
    for (int second = 0; second < count; second++) {
      nowMillis += 1_000;
      backlogs.recordReport(new ReportBacklog(0, nowMillis), nowMillis, nowMillis);
      GatewayBacklogs.Hold hold =
          backlogs.computeHold(List.of(0, 1), silentIds, appliedMillis, nowMillis, nowMillis);
      appliedMillis = nowMillis;
      silentIds = hold.silentGatewayIds();
      limitMillis = hold.limitMillis();
    }
    return limitMillis;
  }
}
