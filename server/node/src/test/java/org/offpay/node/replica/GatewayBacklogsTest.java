package org.offpay.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.api.ReportBacklog;

/** The confirmed time equals the uptime. */
class GatewayBacklogsTest {
  private static final List<Integer> GATEWAY_IDS = List.of(0, 1);
  private static final long GATEWAY_SET_HASH = ReportBacklog.hashGatewayIds(GATEWAY_IDS, 3);
  private static final long START_MILLIS = 1_000_000;
  private static final long NEXT_DAY_MILLIS = START_MILLIS + 86_400_000;

  private final GatewayBacklogs backlogs = new GatewayBacklogs();

  @ParameterizedTest
  @ValueSource(longs = {0, 3_000})
  void computeLimitMillis_gatewayStops_holdsAtItsReportAndNamesIt(long backlogMillis) {
    backlogs.recordReport(
        new ReportBacklog(1, START_MILLIS - backlogMillis, GATEWAY_SET_HASH),
        START_MILLIS,
        START_MILLIS);

    assertThat(runForADay()).isEqualTo(START_MILLIS - backlogMillis);
    assertThat(backlogs.listSilentIds(GATEWAY_IDS, NEXT_DAY_MILLIS)).containsExactly(1);
  }

  @Test
  void computeLimitMillis_gatewayNeverReportsToNewLeader_holdsEntirelyUntilItDoes() {
    assertThat(runForADay()).isZero();
    assertThat(backlogs.listSilentIds(GATEWAY_IDS, NEXT_DAY_MILLIS)).containsExactly(1);

    backlogs.recordReport(
        new ReportBacklog(1, NEXT_DAY_MILLIS, GATEWAY_SET_HASH), NEXT_DAY_MILLIS, NEXT_DAY_MILLIS);

    assertThat(backlogs.computeLimitMillis(GATEWAY_IDS, 3, NEXT_DAY_MILLIS))
        .isEqualTo(NEXT_DAY_MILLIS);
    assertThat(backlogs.listSilentIds(GATEWAY_IDS, NEXT_DAY_MILLIS)).isEmpty();
  }

  @Test
  void computeLimitMillis_silentGatewayIsRemoved_holdsOnlyUntilTheNextReport() {
    List<Integer> remainingIds = List.of(0);
    runForADay();
    assertThat(backlogs.computeLimitMillis(remainingIds, 3, NEXT_DAY_MILLIS)).isZero();

    long nowMillis = NEXT_DAY_MILLIS + 1_000;
    backlogs.recordReport(
        new ReportBacklog(0, nowMillis, ReportBacklog.hashGatewayIds(remainingIds, 3)),
        nowMillis,
        nowMillis);

    assertThat(backlogs.computeLimitMillis(remainingIds, 3, nowMillis)).isEqualTo(nowMillis);
  }

  @Test
  void recordReport_aheadOfTheConfirmedTime_releasesNothing() {
    backlogs.recordReport(
        new ReportBacklog(1, START_MILLIS + 3_600_000, GATEWAY_SET_HASH),
        START_MILLIS,
        START_MILLIS);

    assertThat(runForADay()).isZero();
  }

  @Test
  void computeLimitMillis_silentGatewayReturnsWithOlderBacklog_holdsAtThatReport() {
    backlogs.recordReport(
        new ReportBacklog(1, START_MILLIS, GATEWAY_SET_HASH), START_MILLIS, START_MILLIS);
    runForADay();

    backlogs.recordReport(
        new ReportBacklog(1, START_MILLIS - 30_000, GATEWAY_SET_HASH),
        NEXT_DAY_MILLIS,
        NEXT_DAY_MILLIS);

    assertThat(backlogs.computeLimitMillis(GATEWAY_IDS, 3, NEXT_DAY_MILLIS))
        .isEqualTo(START_MILLIS - 30_000);
  }

  @Test
  void listSilentIds_leadsAgain_waitsTheWholeSilenceAnew() {
    runForADay();
    backlogs.resetSilence();
    backlogs.computeLimitMillis(GATEWAY_IDS, 3, NEXT_DAY_MILLIS);

    assertThat(backlogs.listSilentIds(GATEWAY_IDS, NEXT_DAY_MILLIS + 29_999)).isEmpty();
    assertThat(backlogs.listSilentIds(GATEWAY_IDS, NEXT_DAY_MILLIS + 30_000))
        .isEqualTo(GATEWAY_IDS);
  }

  @Test
  void computeLimitMillis_reportNamesOtherGateways_releasesNothing() {
    long otherHash = ReportBacklog.hashGatewayIds(List.of(0, 1, 2), 3);
    backlogs.recordReport(
        new ReportBacklog(1, START_MILLIS, otherHash), START_MILLIS, START_MILLIS);

    assertThat(runForADay()).isZero();
  }

  @Test
  void computeLimitMillis_reportPrecedesAdditionAndRemovalOfGateway_releasesNothing() {
    long earlierHash = ReportBacklog.hashGatewayIds(GATEWAY_IDS, 2);
    backlogs.recordReport(
        new ReportBacklog(1, START_MILLIS, earlierHash), START_MILLIS, START_MILLIS);

    assertThat(runForADay()).isZero();
  }

  @Test
  void computeLimitMillis_reportOfEarlierRelease_counts() {
    backlogs.recordReport(new ReportBacklog(1, START_MILLIS, 0), START_MILLIS, START_MILLIS);

    assertThat(runForADay()).isEqualTo(START_MILLIS);
  }

  /** Gateway 0 reports every second. Returns the last limit. */
  private long runForADay() {
    long limitMillis = 0;
    for (long nowMillis = START_MILLIS; nowMillis <= NEXT_DAY_MILLIS; nowMillis += 1_000) {
      backlogs.recordReport(
          new ReportBacklog(0, nowMillis, GATEWAY_SET_HASH), nowMillis, nowMillis);
      limitMillis = backlogs.computeLimitMillis(GATEWAY_IDS, 3, nowMillis);
    }
    return limitMillis;
  }
}
