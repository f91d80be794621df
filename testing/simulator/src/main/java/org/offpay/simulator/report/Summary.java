package org.offpay.simulator.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.offpay.api.ApiJson;
import org.offpay.simulator.result.AuditCheck;
import org.offpay.simulator.result.Counter;
import org.offpay.simulator.result.RunDescription;
import org.offpay.simulator.result.SimulationResult;

/**
 * The figures and the audit of a whole run.
 *
 * @param deliveryRatio the fraction of payments that the bank decided before coverage returned
 * @param notificationRatio the fraction whose seller held the verdict before coverage returned
 * @param denyListKilobytesPerPhone the mean, sent and received
 * @param avoidedLossRatio the estimated fraction of the loss to cloned wallets that the deny list
 *     avoided
 */
public record Summary(
    boolean passed,
    RunDescription run,
    double elapsedSeconds,
    double deliveryRatio,
    double notificationRatio,
    Statistics settlementMinutes,
    Statistics notificationMinutes,
    Statistics copiesPerPayment,
    Statistics radioKilobytesPerPhone,
    double denyListKilobytesPerPhone,
    double avoidedLossRatio,
    long stormUploadCount,
    double stormUploadsPerSecond,
    Statistics stormLatencyMillis,
    Map<String, Long> counters,
    List<AuditCheck> audit) {
  /** The usual figures of a distribution. */
  public record Statistics(double mean, double p50, double p90, double p99, double max) {
    static Statistics of(double mean, DoubleUnaryOperator quantile) {
      return new Statistics(
          mean,
          quantile.applyAsDouble(0.5),
          quantile.applyAsDouble(0.9),
          quantile.applyAsDouble(0.99),
          quantile.applyAsDouble(1));
    }

    String formatText() {
      return String.format(
          Locale.ROOT,
          "mean %,.1f, p50 %,.1f, p90 %,.1f, p99 %,.1f, max %,.1f",
          mean,
          p50,
          p90,
          p99,
          max);
    }
  }

  /** Summarizes the merged result of all partitions. */
  public static Summary of(SimulationResult result) {
    Distributions distributions = Distributions.of(result);
    List<AuditCheck> audit = AuditCheck.auditRun(result);
    int durationSeconds = result.run().durationSeconds();
    Histogram latencyMicros = result.storm().decodeLatencyMicros();
    Map<String, Long> counters = new LinkedHashMap<>();
    result.counters().forEach((counter, value) -> counters.put(ApiJson.formatEnum(counter), value));
    long avoidedAmount = result.getCounter(Counter.AVOIDED_LOSS_AMOUNT);
    long phoneCount =
        Stream.of(Counter.AUDITED_PAYERS, Counter.AUDITED_STALLS, Counter.AUDITED_GATES)
            .mapToLong(result::getCounter)
            .sum();
    return new Summary(
        audit.stream().allMatch(AuditCheck::passed),
        result.run(),
        result.elapsedMillis() / 1000.0,
        distributions.computeFraction(trace -> trace.decidedSeconds() < durationSeconds),
        distributions.computeFraction(trace -> trace.knownSeconds() < durationSeconds),
        distributions.settlementMinutes().computeStatistics(),
        distributions.notificationMinutes().computeStatistics(),
        distributions.copyCounts().computeStatistics(),
        distributions.radioKilobytes().computeStatistics(),
        2 * result.getCounter(Counter.DENY_LIST_RADIO_BYTES) / 1000.0 / Math.max(1, phoneCount),
        (double) avoidedAmount
            / Math.max(1, avoidedAmount + result.getCounter(Counter.REJECTED_AMOUNT)),
        latencyMicros.getTotalCount(),
        latencyMicros.getTotalCount() * 1000.0 / Math.max(1, result.storm().durationMillis()),
        Statistics.of(
            latencyMicros.getMean() / 1000,
            fraction -> latencyMicros.getValueAtPercentile(100 * fraction) / 1000.0),
        counters,
        audit);
  }

  /** Returns the main figures as text, by label. */
  public Map<String, String> formatFigures() {
    Map<String, String> figures = new LinkedHashMap<>();
    figures.put(
        "Payments",
        formatCounters(
            "%,d accepted (%,d by transit, %,d with tickets), %,d refused offline, %,d rejected by the bank",
            Counter.ACCEPTED_SALES,
            Counter.TRANSIT_SALES,
            Counter.TICKET_SALES,
            Counter.REFUSED_SALES,
            Counter.REJECTED_PAYMENTS));
    figures.put(
        "Transit gates",
        formatCounters(
            "%,d with their own keys, %,d revoked midway",
            Counter.AUDITED_GATES, Counter.REVOKED_GATES));
    figures.put(
        "Loss to cloned wallets",
        formatCounters(
            "%,d minor units; the deny list avoided about %,d more in %,d declined sales",
            Counter.REJECTED_AMOUNT, Counter.AVOIDED_LOSS_AMOUNT, Counter.DENIED_SALES));
    figures.put(
        "Deny list",
        String.format(
            Locale.ROOT,
            "cuts that loss by about %.0f%%, for %.2f radio kB per phone",
            100 * avoidedLossRatio,
            denyListKilobytesPerPhone));
    figures.put(
        "Encounters",
        formatCounters(
            "%,d (%,d between partitions, %,d cut, %,d failed, %,d apps killed)",
            Counter.ENCOUNTERS,
            Counter.REMOTE_ENCOUNTERS,
            Counter.CUT_CONTACTS,
            Counter.FAILED_CONTACTS,
            Counter.KILLED_APPS));
    figures.put(
        "Uploads",
        formatCounters(
            "%,d (%,d invalid, %,d undecided, %,d failed requests)",
            Counter.UPLOADED_PACKETS,
            Counter.INVALID_UPLOADS,
            Counter.UNDECIDED_UPLOADS,
            Counter.FAILED_REQUESTS));
    figures.put(
        "Before coverage returned",
        String.format(
            Locale.ROOT,
            "%.1f%% decided, %.1f%% known to the seller",
            100 * deliveryRatio,
            100 * notificationRatio));
    figures.put("Time to settle, min", settlementMinutes.formatText());
    figures.put("Time until the seller knows, min", notificationMinutes.formatText());
    figures.put("Copies per payment", copiesPerPayment.formatText());
    figures.put("Radio kB per phone", radioKilobytesPerPhone.formatText());
    figures.put(
        "Reconnect storm",
        String.format(
            Locale.ROOT, "%,d uploads at %,.0f/s", stormUploadCount, stormUploadsPerSecond));
    figures.put("Upload latency, ms", stormLatencyMillis.formatText());
    figures.put("Real time", String.format(Locale.ROOT, "%,.0f s", elapsedSeconds));
    figures.put("Partitions", Integer.toString(run.partitionCount()));
    return figures;
  }

  private String formatCounters(String format, Counter... arguments) {
    return String.format(
        Locale.ROOT,
        format,
        Stream.of(arguments).map(ApiJson::formatEnum).map(counters::get).toArray());
  }
}
