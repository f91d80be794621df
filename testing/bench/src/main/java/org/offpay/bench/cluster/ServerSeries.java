package org.offpay.bench.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ServerId;
import org.offpay.bench.report.ServerActivity.ServerFigures;
import org.offpay.bench.report.ServerActivity.StageLatency;

/** One server's counters during a run, as their increases since its start and across restarts. */
final class ServerSeries {
  static final String USER_SECONDS = "offpay_process_cpu_seconds_total{mode=\"user\"}";
  static final String KERNEL_SECONDS = "offpay_process_cpu_seconds_total{mode=\"kernel\"}";
  static final String SENT_BYTES = "offpay_machine_sent_bytes_total";
  static final String DISK_BUSY_SECONDS = "offpay_machine_disk_busy_seconds_total";
  static final String CPU_NANOS = "process_cpu_time_ns_total";

  private static final String UPTIME = "process_uptime_seconds";
  private static final String PAYMENTS = "offpay_shard_payments_total";
  private static final String ANSWERS = "offpay_gateway_upload_duration_seconds_count";
  private static final String WORK = "work";
  private static final double FINISHED_SHARE = 0.999;
  private static final Pattern COUNTER =
      Pattern.compile(
          "offpay_(process_|machine_|stage_duration_seconds_bucket|(gateway|node)_(signatures|verdicts|handshakes))|"
              + String.join("|", CPU_NANOS, UPTIME, PAYMENTS, ANSWERS));
  private static final Pattern STAGE_BUCKET = Pattern.compile("stage=\"(\\w+)\".*le=\"(.+)\"");

  /**
   * The increases of the process's and the machine's counters, and of the work, until one instant.
   */
  record Sample(double seconds, Map<String, Double> increases) {
    double getIncrease(String series) {
      return increases.getOrDefault(series, 0.0);
    }
  }

  final ServerId server;
  final Map<String, Double> increases = new HashMap<>();

  private final Map<String, Double> lastValues = new HashMap<>();
  private final List<Sample> samples = new ArrayList<>();

  ServerSeries(ServerId server) {
    this.server = server;
  }

  static String getMachineSeries(String mode) {
    return "offpay_machine_cpu_seconds_total{mode=\"" + mode + "\"}";
  }

  /** Adds the Prometheus text of {@code seconds} into the run. */
  void addScrape(double seconds, String metrics) {
    Map<String, Double> values = new HashMap<>();
    metrics
        .lines()
        .filter(line -> COUNTER.matcher(line).lookingAt())
        .forEach(
            line -> {
              int separator = line.lastIndexOf(' ');
              values.put(
                  line.substring(0, separator), Double.parseDouble(line.substring(separator + 1)));
            });
    values.values().removeIf(value -> value.isNaN());
    if (hasRestarted(seconds, values)) {
      // A machine's counters and a replica's state outlast the process.
      lastValues
          .keySet()
          .removeIf(
              series -> !series.startsWith("offpay_machine_") && !series.startsWith(PAYMENTS));
    }
    values.forEach(
        (series, value) -> {
          boolean startsAtZero = !samples.isEmpty() && !series.startsWith(PAYMENTS);
          double lastValue = lastValues.getOrDefault(series, startsAtZero ? 0 : value);
          increases.merge(series, Math.max(0, value - lastValue), Double::sum);
          // A restarted replica counts its payments again while it replays its log.
          lastValues.put(series, series.startsWith(PAYMENTS) ? Math.max(lastValue, value) : value);
        });
    Map<String, Double> kept = new HashMap<>(increases);
    kept.keySet()
        .removeIf(
            series ->
                !series.startsWith("offpay_process_")
                    && !series.startsWith("offpay_machine_")
                    && !series.equals(CPU_NANOS));
    kept.put(WORK, sumIncreases(server.isNode() ? PAYMENTS : ANSWERS));
    samples.add(new Sample(seconds, kept));
  }

  /** Returns 0 if the server does not report it. */
  int getCpuCount() {
    return lastValues.getOrDefault("offpay_machine_cpus", 0.0).intValue();
  }

  boolean hasSeries(String name) {
    return increases.keySet().stream().anyMatch(series -> series.startsWith(name));
  }

  /** Sums over all labels. */
  double sumIncreases(String name) {
    return increases.entrySet().stream()
        .filter(series -> series.getKey().startsWith(name))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  /** Returns the first sample at or after {@code seconds}, or else the last. */
  Sample findSample(double seconds) {
    return samples.stream()
        .filter(sample -> sample.seconds >= seconds)
        .findFirst()
        .orElse(samples.get(samples.size() - 1));
  }

  /** Returns the figures until the end of the measured window. */
  ServerFigures computeFigures(double endSeconds) {
    Map<String, Double> totals = findSample(endSeconds).increases;
    double workCount = findSample(endSeconds).getIncrease(WORK);
    double finishedSeconds =
        samples.stream()
            .filter(sample -> sample.getIncrease(WORK) >= FINISHED_SHARE * workCount)
            .findFirst()
            .orElseThrow()
            .seconds;
    return new ServerFigures(
        server.toString(),
        totals.get(USER_SECONDS),
        totals.get(KERNEL_SECONDS),
        totals.get(getMachineSeries("steal")),
        totals.get(getMachineSeries("iowait")),
        totals.get(getMachineSeries("idle")),
        totals.get(SENT_BYTES),
        totals.get(DISK_BUSY_SECONDS),
        computeStages(List.of(this)),
        (long) workCount,
        finishedSeconds);
  }

  /** Returns the percentiles of the stages that {@code servers} have used, over all of them. */
  static Map<String, StageLatency> computeStages(List<ServerSeries> servers) {
    Map<String, NavigableMap<Double, Double>> countsByStage = new TreeMap<>();
    for (ServerSeries series : servers) {
      series.increases.forEach(
          (name, count) -> {
            Matcher bucket = STAGE_BUCKET.matcher(name);
            if (count > 0 && bucket.find()) {
              double boundMillis =
                  bucket.group(2).equals("+Inf")
                      ? Double.POSITIVE_INFINITY
                      : Math.round(Double.parseDouble(bucket.group(2)) * 1e6) / 1e3;
              countsByStage
                  .computeIfAbsent(bucket.group(1), stage -> new TreeMap<>())
                  .merge(boundMillis, count, Double::sum);
            }
          });
    }
    Map<String, StageLatency> stages = new TreeMap<>();
    countsByStage.forEach(
        (stage, counts) ->
            stages.put(stage, new StageLatency(findBound(counts, 0.5), findBound(counts, 0.99))));
    return stages;
  }

  private static @Nullable Double findBound(
      NavigableMap<Double, Double> cumulativeCounts, double fraction) {
    double requiredCount = fraction * cumulativeCounts.lastEntry().getValue();
    return cumulativeCounts.entrySet().stream()
        .filter(bucket -> bucket.getValue() >= requiredCount)
        .map(Map.Entry::getKey)
        .filter(Double::isFinite)
        .findFirst()
        .orElse(null);
  }

  /**
   * A process that answered the last scrape is older than the time since, and older than it was
   * then.
   */
  private boolean hasRestarted(double seconds, Map<String, Double> values) {
    if (samples.isEmpty()) {
      return false;
    }
    double elapsedSeconds = seconds - samples.get(samples.size() - 1).seconds;
    double uptimeSeconds = values.getOrDefault(UPTIME, 0.0);
    return uptimeSeconds < lastValues.getOrDefault(UPTIME, 0.0) || uptimeSeconds < elapsedSeconds;
  }
}
