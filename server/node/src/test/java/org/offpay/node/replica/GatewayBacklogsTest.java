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
  private static final long START_MILLIS = 1_000_000;
  private static final long NEXT_DAY_MILLIS = START_MILLIS + 86_400_000;

  private final GatewayBacklogs backlogs = new GatewayBacklogs();

  @ParameterizedTest
  @ValueSource(longs = {0, 3_000})
  void computeLimitMillis_gatewayStops_holdsAtItsReportAndNamesIt(long backlogMillis) {
    backlogs.recordReport(
        new ReportBacklog(1, START_MILLIS - backlogMillis), START_MILLIS, START_MILLIS);

    assertThat(runForADay()).isEqualTo(START_MILLIS - backlogMillis);
    assertThat(backlogs.listSilentIds(GATEWAY_IDS, NEXT_DAY_MILLIS)).containsExactly(1);
  }

  @Test
  void computeLimitMillis_gatewayNeverReportsToNewLeader_holdsEntirelyUntilItDoes() {
    assertThat(runForADay()).isZero();
    assertThat(backlogs.listSilentIds(GATEWAY_IDS, NEXT_DAY_MILLIS)).containsExactly(1);

    backlogs.recordReport(new ReportBacklog(1, NEXT_DAY_MILLIS), NEXT_DAY_MILLIS, NEXT_DAY_MILLIS);

    assertThat(backlogs.computeLimitMillis(GATEWAY_IDS, NEXT_DAY_MILLIS))
        .isEqualTo(NEXT_DAY_MILLIS);
    assertThat(backlogs.listSilentIds(GATEWAY_IDS, NEXT_DAY_MILLIS)).isEmpty();
  }

  @Test
  void recordReport_aheadOfTheConfirmedTime_releasesNothing() {
    backlogs.recordReport(
        new ReportBacklog(1, START_MILLIS + 3_600_000), START_MILLIS, START_MILLIS);

    assertThat(runForADay()).isZero();
  }

  /** Gateway 0 reports every second. Returns the last limit. */
  private long runForADay() {
    long limitMillis = 0;
    for (long nowMillis = START_MILLIS; nowMillis <= NEXT_DAY_MILLIS; nowMillis += 1_000) {
      backlogs.recordReport(new ReportBacklog(0, nowMillis), nowMillis, nowMillis);
      limitMillis = backlogs.computeLimitMillis(GATEWAY_IDS, nowMillis);
    }
    return limitMillis;
  }
}
