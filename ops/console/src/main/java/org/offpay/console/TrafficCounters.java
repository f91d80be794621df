package org.offpay.console;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.offpay.ledger.api.query.ReadPaymentCounts;

/**
 * One reading of the cluster's cumulative counters. Readings are subtracted for each gateway and
 * shard separately, from the last value that it reported, so that a failure neither loses traffic
 * nor counts it twice.
 */
final class TrafficCounters {
  private static final String UPLOADS = "offpay_gateway_uploads_total";
  private static final String VERDICTS = "offpay_gateway_verdicts_total";
  private static final String LATENCY_BUCKETS = "offpay_gateway_upload_duration_seconds_bucket";
  private static final String UNDECIDED = "offpay_gateway_upload_undecided_total";
  private static final Pattern SERIES_LINE =
      Pattern.compile(
          "(?m)^("
              + String.join("|", UPLOADS, VERDICTS, LATENCY_BUCKETS, UNDECIDED)
              + ")\\{\\w+=\"([^\"]*)\"} (\\S+)$");
  private static final double NANOS_PER_SECOND = 1e9;

  private record Series(int gatewayId, String metric, String labelValue) {}

  private final long readAtNanos;
  private final Map<Integer, ReadPaymentCounts.Result> countsByShard;
  private final Map<Series, Double> gatewayCounts = new HashMap<>();

  /** The last reported values, including those of gateways that missed this reading. */
  private final Map<Series, Double> gatewayBaselines = new HashMap<>();

  private int gatewayCount;

  /** {@code countsByShard} has the shards that answered. */
  TrafficCounters(long readAtNanos, Map<Integer, ReadPaymentCounts.Result> countsByShard) {
    this.readAtNanos = readAtNanos;
    this.countsByShard = new HashMap<>(countsByShard);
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
    return replaceFrauds(sumByLabel(gatewayCounts, VERDICTS), countsByShard.values());
  }

  /** After {@link #computeSample}, it includes the last count of each shard that did not answer. */
  long sumPayments() {
    return countsByShard.values().stream().mapToLong(ReadPaymentCounts.Result::settledCount).sum();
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
    List<ReadPaymentCounts.Result> shardIncreases = new ArrayList<>();
    previous.countsByShard.forEach(
        (shard, baseline) -> {
          ReadPaymentCounts.Result counts =
              countsByShard.merge(shard, baseline, TrafficCounters::computeMaximum);
          shardIncreases.add(
              new ReadPaymentCounts.Result(
                  counts.settledCount() - baseline.settledCount(),
                  counts.serialConflictCount() - baseline.serialConflictCount(),
                  counts.overspendCount() - baseline.overspendCount()));
        });
    return new TrafficSample(
        timeMillis,
        (readAtNanos - previous.readAtNanos) / NANOS_PER_SECOND,
        gatewayCount,
        sumByLabel(increases, UPLOADS).values().stream().reduce(0.0, Double::sum),
        shardIncreases.stream().mapToLong(ReadPaymentCounts.Result::settledCount).sum(),
        replaceFrauds(sumByLabel(increases, VERDICTS), shardIncreases),
        sumByLabel(increases, LATENCY_BUCKETS),
        sumByLabel(increases, UNDECIDED).values().stream().reduce(0.0, Double::sum));
  }

  /** A stale reading must neither subtract payments nor count them again. */
  private static ReadPaymentCounts.Result computeMaximum(
      ReadPaymentCounts.Result first, ReadPaymentCounts.Result second) {
    return new ReadPaymentCounts.Result(
        Math.max(first.settledCount(), second.settledCount()),
        Math.max(first.serialConflictCount(), second.serialConflictCount()),
        Math.max(first.overspendCount(), second.overspendCount()));
  }

  /** A gateway signs a verdict for each copy of a fraud, but a shard records it once. */
  private static Map<String, Double> replaceFrauds(
      Map<String, Double> verdictCounts, Collection<ReadPaymentCounts.Result> shards) {
    verdictCounts.put(
        "serial_conflict",
        shards.stream().mapToDouble(ReadPaymentCounts.Result::serialConflictCount).sum());
    verdictCounts.put(
        "overspend", shards.stream().mapToDouble(ReadPaymentCounts.Result::overspendCount).sum());
    return verdictCounts;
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
