package org.offpay.console;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.ReplicaStatus;

/**
 * One reading of the cluster's cumulative counters. Readings are subtracted for each gateway and
 * shard separately, from the last value that it reported, so that a failure neither loses traffic
 * nor counts it twice.
 */
final class TrafficCounters {
  private static final String UPLOADS = "offpay_gateway_uploads_total";
  private static final String VERDICTS = "offpay_gateway_verdicts_total";
  private static final String LATENCY_BUCKETS = "offpay_gateway_upload_duration_seconds_bucket";
  private static final Pattern SERIES_LINE =
      Pattern.compile(
          "(?m)^("
              + String.join("|", UPLOADS, VERDICTS, LATENCY_BUCKETS)
              + ")\\{\\w+=\"([^\"]*)\"} (\\S+)$");
  private static final double NANOS_PER_SECOND = 1e9;

  private record Series(int gatewayId, String metric, String labelValue) {}

  private final long readAtNanos;
  private final Map<Integer, Long> paymentCountsByShard = new HashMap<>();
  private final Map<Series, Double> gatewayCounts = new HashMap<>();

  /** The last reported values, including those of gateways that missed this reading. */
  private final Map<Series, Double> gatewayBaselines = new HashMap<>();

  private int gatewayCount;

  TrafficCounters(long readAtNanos, List<NodeStatus> nodes) {
    this.readAtNanos = readAtNanos;
    nodes.stream()
        .flatMap(node -> node.replicas().stream())
        .filter(ReplicaStatus::caughtUp)
        .forEach(
            replica ->
                paymentCountsByShard.merge(replica.shard(), replica.paymentCount(), Math::max));
  }

  /** Adds the counters in a gateway's Prometheus text. */
  void addGateway(int gatewayId, String metrics) {
    gatewayCount++;
    SERIES_LINE
        .matcher(metrics)
        .results()
        .forEach(
            line ->
                gatewayCounts.put(
                    new Series(gatewayId, line.group(1), line.group(2)),
                    Double.valueOf(line.group(3))));
  }

  Map<String, Double> sumVerdicts() {
    return sumByLabel(gatewayCounts, VERDICTS);
  }

  /** Also takes over the baselines of {@code previous}, so call it for each reading in order. */
  TrafficSample computeSample(TrafficCounters previous, long timeMillis) {
    gatewayBaselines.putAll(previous.gatewayBaselines);
    gatewayBaselines.putAll(previous.gatewayCounts);
    Map<Series, Double> increases = new HashMap<>();
    gatewayCounts.forEach(
        (series, count) -> {
          double baseline = gatewayBaselines.getOrDefault(series, count);
          // A gateway's counters restart at 0 with its process.
          increases.put(series, count < baseline ? count : count - baseline);
        });
    long paymentCount = 0;
    for (Map.Entry<Integer, Long> baseline : previous.paymentCountsByShard.entrySet()) {
      paymentCount +=
          paymentCountsByShard.merge(baseline.getKey(), baseline.getValue(), Math::max)
              - baseline.getValue();
    }
    return new TrafficSample(
        timeMillis,
        (readAtNanos - previous.readAtNanos) / NANOS_PER_SECOND,
        gatewayCount,
        sumByLabel(increases, UPLOADS).values().stream().reduce(0.0, Double::sum),
        paymentCount,
        sumByLabel(increases, VERDICTS),
        sumByLabel(increases, LATENCY_BUCKETS));
  }

  private static Map<String, Double> sumByLabel(Map<Series, Double> counts, String metric) {
    Map<String, Double> sums = new TreeMap<>();
    counts.forEach(
        (series, count) -> {
          if (series.metric().equals(metric)) {
            sums.merge(series.labelValue(), count, Double::sum);
          }
        });
    return sums;
  }
}
