package org.offpay.console;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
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
  private static final Pattern UPTIME_LINE = Pattern.compile("(?m)^process_uptime_seconds (\\S+)$");
  private static final double NANOS_PER_SECOND = 1e9;

  private record Series(int gatewayId, String metric, String labelValue) {}

  private final long readAtNanos;
  private final Map<Integer, ReadPaymentCounts.Result> countsByShard;
  private final Map<Series, Double> gatewayCounts = new HashMap<>();

  /** The last reported values, including those of gateways that missed this reading. */
  private final Map<Series, Double> gatewayBaselines = new HashMap<>();

  /** The gateways in this reading, with their uptimes. */
  private final Map<Integer, Double> uptimeSecondsByGateway = new HashMap<>();

  /** The gateways that have reported in this reading or an earlier one. */
  private final Set<Integer> knownGatewayIds = new HashSet<>();

  private long firstReadAtNanos;

  /** {@code countsByShard} has the shards that answered. */
  TrafficCounters(long readAtNanos, Map<Integer, ReadPaymentCounts.Result> countsByShard) {
    this.readAtNanos = readAtNanos;
    firstReadAtNanos = readAtNanos;
    this.countsByShard = new HashMap<>(countsByShard);
  }

  /** Adds the counters in a gateway's Prometheus text. */
  void addGateway(int gatewayId, String metrics) {
    knownGatewayIds.add(gatewayId);
    Matcher uptime = UPTIME_LINE.matcher(metrics);
    uptimeSecondsByGateway.put(
        gatewayId, uptime.find() ? Double.parseDouble(uptime.group(1)) : Double.POSITIVE_INFINITY);
    SERIES_LINE
        .matcher(metrics)
        .results()
        .forEach(
            line ->
                gatewayCounts.put(
                    new Series(gatewayId, line.group(1), line.group(2)),
                    Double.valueOf(line.group(3))));
  }

  boolean hasShard(int shard) {
    return countsByShard.containsKey(shard);
  }

  /** Adds what a shard that did not answer had counted at the time of this reading. */
  void addShard(int shard, ReadPaymentCounts.Result counts) {
    countsByShard.put(shard, counts);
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
    firstReadAtNanos = previous.firstReadAtNanos;
    knownGatewayIds.addAll(previous.knownGatewayIds);
    gatewayBaselines.putAll(previous.gatewayBaselines);
    gatewayBaselines.putAll(previous.gatewayCounts);
    Map<Series, Double> increases = new HashMap<>();
    gatewayCounts.forEach(
        (series, count) -> {
          boolean hasStartedAtZero =
              previous.knownGatewayIds.contains(series.gatewayId())
                  || requireNonNull(uptimeSecondsByGateway.get(series.gatewayId()))
                      < (readAtNanos - firstReadAtNanos) / NANOS_PER_SECOND;
          double baseline = gatewayBaselines.getOrDefault(series, hasStartedAtZero ? 0 : count);
          // A gateway's counters restart at 0 with its process.
          increases.put(series, count < baseline ? count : count - baseline);
        });
    int shardCount = (int) countsByShard.keySet().stream().filter(previous::hasShard).count();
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
        uptimeSecondsByGateway.size(),
        shardCount,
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
