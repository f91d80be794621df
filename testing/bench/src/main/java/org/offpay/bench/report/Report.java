package org.offpay.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.BenchmarkJson;
import org.offpay.bench.report.TrafficFigures.Percentiles;
import org.offpay.bench.workload.Fault;
import org.offpay.bench.workload.Workload;

/**
 * The result of a benchmark. The figures of a run with violations serve only for diagnosis.
 *
 * @param details further top-level fields that depend on the mode of the benchmark
 */
public record Report(
    Workload workload,
    List<String> violations,
    @JsonProperty("setup_s") double setupSeconds,
    @JsonProperty("crypto_roofline_us") double cryptoRooflineMicros,
    List<FaultFigures> faults,
    ResourceFigures resources,
    TrafficFigures traffic,
    Map<String, Object> details) {
  /** The detail that counts, by exemption, the payments that passed only because of it. */
  public static final String EXEMPTED_COUNTS = "exempted_counts";

  /** The detail with the gateways' count of discarded packets, if check 7 needed it. */
  public static final String DISCARDED_PACKETS = "discarded_packets";

  /** The detail with the time from the end of the load to the end of the checks. */
  public static final String CHECK_SECONDS = "check_s";

  /** The detail with the upload deadline of each expiring allowance. */
  public static final String UPLOAD_DEADLINES = "upload_deadlines_us";

  private static final int FORMAT_VERSION = 1;

  /** The payments that a shard settled and the credit rows that it applied in the timed run. */
  public record ShardFigures(int shard, long paymentCount, long creditCount) {}

  /** A fault, the servers that it hit, and how long the last of them took to catch up. */
  public record FaultFigures(
      @JsonProperty("at_s") double atSeconds,
      Fault.Action action,
      Fault.Target target,
      List<FaultPeriod> servers,
      @JsonProperty("recovered_after_s") double recoveredAfterSeconds) {}

  /** When a fault was applied to a server and when it was undone, on the history file's clock. */
  public record FaultPeriod(String server, long startUs, long endUs) {}

  public boolean hasPassed() {
    return violations.isEmpty();
  }

  public Report withWorkload(Workload newWorkload) {
    return new Report(
        newWorkload,
        violations,
        setupSeconds,
        cryptoRooflineMicros,
        faults,
        resources,
        traffic,
        details);
  }

  public Report withDetail(String field, Object value) {
    Map<String, Object> extended = new LinkedHashMap<>(details);
    extended.put(field, value);
    return new Report(
        workload,
        violations,
        setupSeconds,
        cryptoRooflineMicros,
        faults,
        resources,
        traffic,
        extended);
  }

  /** Writes one JSON object, with the nested groups of figures as top-level fields. */
  public void writeFile(Path file) throws IOException {
    ObjectNode json = BenchmarkJson.MAPPER.createObjectNode();
    json.put("format_version", FORMAT_VERSION).put("name", workload.name());
    json.put("passed", hasPassed()).setAll(BenchmarkJson.MAPPER.<ObjectNode>valueToTree(this));
    for (String group : List.of("details", "resources", "activity", "traffic")) {
      json.setAll((ObjectNode) json.remove(group));
    }
    json.put("cpu_limit_s", computeCpuLimitSeconds());
    json.set("workload", json.remove("workload"));
    Files.writeString(file, json.toPrettyString() + "\n");
  }

  public double getCheckSeconds() {
    return ((Number) details.getOrDefault(CHECK_SECONDS, 0)).doubleValue();
  }

  /** Returns the least CPU time that the run's work needs, or null if it did no cryptography. */
  @Nullable Double computeCpuLimitSeconds() {
    WorkCosts costs = resources.costs();
    return costs == null
        ? null
        : costs.computeLimitSeconds(traffic, resources.activity().handshakeCount());
  }

  /** Returns the figures, where the time went, and the violations, for the terminal. */
  public String formatSummary() {
    String failure =
        hasPassed()
            ? ""
            : "\nFAILED " + workload.name() + "\n  " + String.join("\n  ", violations) + "\n";
    return formatTraffic()
        + "\n"
        + new TimeTable(this).formatTable()
        + "\n"
        + new TimelinePlot(this).formatPlot()
        + failure;
  }

  private String formatTraffic() {
    double microsPerCpuSecond =
        traffic.newPaymentCount() == 0 ? Double.NaN : 1e6 / traffic.newPaymentCount();
    return String.format(
        Locale.ROOT,
        """
        %s %s
          phones        %,d (%,.0f/s), %s
          uploads       %,d (%,.0f/s), %s
          new payments  %,d (%,.0f/s)
          sealed with   tickets %.1f%%, HPKE %.1f%%
          sent in       datagrams %.1f%%, HTTPS %.1f%% (%,d datagrams repeated, %,d fallbacks)
          reads         %,d, %s
          allowances    %,d, %s
          CPU per new payment: gateways %.1f us, nodes %.1f us (crypto roofline %.1f us)
          exempted      %s
        """,
        hasPassed() ? "PASSED" : "FAILED",
        workload.name(),
        traffic.phoneLatencyMs().count(),
        traffic.phonesPerSecond(),
        formatLatency(traffic.phoneLatencyMs()),
        traffic.uploadCount(),
        traffic.uploadsPerSecond(),
        formatLatency(traffic.uploadLatencyMs()),
        traffic.newPaymentCount(),
        traffic.newPaymentsPerSecond(),
        100 * traffic.ticketShare(),
        100 * traffic.hpkeShare(),
        100 * traffic.datagramShare(),
        100 * traffic.httpsShare(),
        traffic.datagrams().repeatedCount(),
        traffic.datagrams().fallbackCount(),
        traffic.readLatencyMs().count(),
        formatLatency(traffic.readLatencyMs()),
        traffic.allowanceLatencyMs().count(),
        formatLatency(traffic.allowanceLatencyMs()),
        resources.gatewayCpuSeconds() * microsPerCpuSecond,
        resources.nodeCpuSeconds() * microsPerCpuSecond,
        cryptoRooflineMicros,
        formatExemptions());
  }

  public long getDiscardedCount() {
    return ((Number) details.getOrDefault(DISCARDED_PACKETS, 0)).longValue();
  }

  /** Returns the entries of {@link #EXEMPTED_COUNTS}. */
  public Map<String, Long> listExemptedCounts() {
    return BenchmarkJson.MAPPER.convertValue(
        details.getOrDefault(EXEMPTED_COUNTS, Map.of()), new TypeReference<Map<String, Long>>() {});
  }

  private String formatExemptions() {
    List<String> counts =
        listExemptedCounts().entrySet().stream()
            .filter(entry -> entry.getValue() > 0)
            .map(entry -> entry.getKey() + " " + entry.getValue())
            .toList();
    return counts.isEmpty() ? "no payment" : String.join(", ", counts);
  }

  private static String formatLatency(Percentiles millis) {
    return String.format(
        Locale.ROOT,
        "p50 %.1f ms, p99 %.1f ms, max %.1f ms",
        millis.p50(),
        millis.p99(),
        millis.max());
  }
}
