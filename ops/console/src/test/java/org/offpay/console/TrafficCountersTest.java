package org.offpay.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.offpay.ledger.api.query.ReadPaymentCounts;

class TrafficCountersTest {
  @Test
  void computeSample_severalGateways_sumsThemButTakesFraudsFromTheShards() {
    TrafficCounters before = createCounters(1, Map.of(0, 100, 1, 50), 10);
    TrafficCounters after = createCounters(3, Map.of(0, 130, 1, 60), 17);

    assertThat(after.computeSample(before, 5))
        .isEqualTo(
            new TrafficSample(5, 2, 2, 1, 80, 7, createVerdicts(40, 7), Map.of("+Inf", 40.0), 40));
    assertThat(after.sumVerdicts()).isEqualTo(createVerdicts(190, 17));
  }

  @Test
  void computeSample_serversFailAndReturn_reportsNoBurst() {
    TrafficCounters healthy = createCounters(1, Map.of(0, 9_000, 1, 50), 500);
    TrafficCounters replaying = createCounters(2, Map.of(1, 51), 3);
    TrafficCounters returned = createCounters(3, Map.of(0, 9_000, 1, 52), 500);
    TrafficCounters restarted = createCounters(4, Map.of(0, 0, 1, 53), 500);

    assertThat(
            List.of(
                replaying.computeSample(healthy, 0),
                returned.computeSample(replaying, 0),
                restarted.computeSample(returned, 0)))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("gatewayCount")
        .containsOnly(
            new TrafficSample(0, 1, 2, 1, 2, 0, createVerdicts(1, 0), Map.of("+Inf", 1.0), 1));
  }

  @Test
  void computeSample_trafficAroundAFailover_isCountedOnce() {
    TrafficCounters healthy = createCounters(1, Map.of(0, 100), 500);
    TrafficCounters lagging = createCounters(2, Map.of(), 490);
    TrafficCounters leaderless = createCounters(3, Map.of());
    TrafficCounters elected = createCounters(4, Map.of(0, 130), 570);

    List<TrafficSample> samples =
        List.of(
            lagging.computeSample(healthy, 0),
            leaderless.computeSample(lagging, 0),
            elected.computeSample(leaderless, 0));

    assertThat(samples).extracting(TrafficSample::paymentCount).containsExactly(0L, 0L, 70L);
    assertThat(samples).extracting(TrafficSample::uploadCount).containsExactly(0.0, 0.0, 60.0);
  }

  @Test
  void computeSample_firstReportOfAGateway_countsItsTrafficOnlyIfItHasStartedSince() {
    TrafficCounters outage = createCounters(1, Map.of());
    TrafficCounters recovered = createCounters(11, Map.of());
    String metrics = "process_uptime_seconds %s\noffpay_gateway_uploads_total{handling=\"a\"} %s\n";
    recovered.addGateway(0, metrics.formatted(4, 70));
    recovered.addGateway(1, metrics.formatted(4_000, 9_000));

    assertThat(recovered.computeSample(outage, 0).uploadCount()).isEqualTo(70);
  }

  private static TrafficCounters createCounters(
      int second, Map<Integer, Integer> countsByGateway, long... shardCounts) {
    Map<Integer, ReadPaymentCounts.Result> countsByShard = new HashMap<>();
    for (long count : shardCounts) {
      countsByShard.put(countsByShard.size(), new ReadPaymentCounts.Result(count, count, 0));
    }
    TrafficCounters counters = new TrafficCounters(TimeUnit.SECONDS.toNanos(second), countsByShard);
    String metrics =
        """
    # TYPE offpay_gateway_uploads_total counter
    offpay_gateway_uploads_total{handling="processed"} COUNT
    offpay_gateway_uploads_total{handling="local_cache"} COUNT
    offpay_gateway_verdicts_total{outcome="forged"} COUNT
    offpay_gateway_upload_duration_seconds_bucket{le="+Inf"} COUNT
    offpay_gateway_verdicts_total{outcome="serial_conflict"} COUNT
    offpay_gateway_upload_undecided_total{result="undecided"} COUNT
    offpay_gateway_upload_errors_total{code="overloaded"} COUNT
    """;
    countsByGateway.forEach(
        (gatewayId, count) ->
            counters.addGateway(gatewayId, metrics.replace("COUNT", count + ".0")));
    return counters;
  }

  private static Map<String, Double> createVerdicts(double forgedCount, double conflictCount) {
    return Map.of("forged", forgedCount, "serial_conflict", conflictCount, "overspend", 0.0);
  }
}
