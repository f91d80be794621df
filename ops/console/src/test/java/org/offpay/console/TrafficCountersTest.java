package org.offpay.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;

class TrafficCountersTest {
  @Test
  void computeSample_severalGatewaysAndReplicas_sumsGatewaysAndCountsEachPaymentOnce() {
    TrafficCounters before =
        createCounters(1, Map.of(0, 100, 1, 50), createNode(10, true), createNode(9, true));
    TrafficCounters after =
        createCounters(3, Map.of(0, 130, 1, 60), createNode(15, true), createNode(17, true));

    assertThat(after.computeSample(before, 5))
        .isEqualTo(new TrafficSample(5, 2, 2, 80, 7, Map.of("forged", 40.0), Map.of("+Inf", 40.0)));
    assertThat(after.sumVerdicts()).isEqualTo(Map.of("forged", 190.0));
  }

  @Test
  void computeSample_serversFailAndReturn_reportsNoBurst() {
    TrafficCounters healthy = createCounters(1, Map.of(0, 9_000, 1, 50), createNode(500, true));
    TrafficCounters replaying = createCounters(2, Map.of(1, 51), createNode(3, false));
    TrafficCounters returned = createCounters(3, Map.of(0, 9_000, 1, 52), createNode(500, true));
    TrafficCounters restarted = createCounters(4, Map.of(0, 0, 1, 53), createNode(500, true));

    assertThat(
            List.of(
                replaying.computeSample(healthy, 0),
                returned.computeSample(replaying, 0),
                restarted.computeSample(returned, 0)))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("gatewayCount")
        .containsOnly(new TrafficSample(0, 1, 2, 2, 0, Map.of("forged", 1.0), Map.of("+Inf", 1.0)));
  }

  @Test
  void computeSample_trafficAroundAFailover_isCountedOnce() {
    TrafficCounters healthy = createCounters(1, Map.of(0, 100), createNode(500, true));
    TrafficCounters lagging = createCounters(2, Map.of(), createNode(490, true));
    TrafficCounters leaderless = createCounters(3, Map.of(), createNode(520, false));
    TrafficCounters elected = createCounters(4, Map.of(0, 130), createNode(570, true));

    List<TrafficSample> samples =
        List.of(
            lagging.computeSample(healthy, 0),
            leaderless.computeSample(lagging, 0),
            elected.computeSample(leaderless, 0));

    assertThat(samples).extracting(TrafficSample::paymentCount).containsExactly(0L, 0L, 70L);
    assertThat(samples).extracting(TrafficSample::uploadCount).containsExactly(0.0, 0.0, 60.0);
  }

  private static TrafficCounters createCounters(
      int second, Map<Integer, Integer> countsByGateway, NodeStatus... nodes) {
    TrafficCounters counters =
        new TrafficCounters(TimeUnit.SECONDS.toNanos(second), List.of(nodes));
    String metrics =
        """
    # TYPE offpay_gateway_uploads_total counter
    offpay_gateway_uploads_total{handling="processed"} COUNT
    offpay_gateway_uploads_total{handling="local_cache"} COUNT
    offpay_gateway_verdicts_total{outcome="forged"} COUNT
    offpay_gateway_upload_duration_seconds_bucket{le="+Inf"} COUNT
    offpay_gateway_upload_errors_total{code="overloaded"} COUNT
    """;
    countsByGateway.forEach(
        (gatewayId, count) ->
            counters.addGateway(gatewayId, metrics.replace("COUNT", count + ".0")));
    return counters;
  }

  private static NodeStatus createNode(long paymentCount, boolean caughtUp) {
    return new NodeStatus(
        0,
        0,
        List.of(
            new ReplicaStatus(
                0,
                ReplicaRole.FOLLOWER,
                1,
                null,
                List.of(),
                0,
                0,
                caughtUp,
                List.of(),
                "",
                paymentCount,
                0,
                0,
                0)),
        0);
  }
}
