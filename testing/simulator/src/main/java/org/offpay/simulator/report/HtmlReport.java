package org.offpay.simulator.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.apache.commons.io.IOUtils;
import org.offpay.simulator.result.AuditCheck;
import org.offpay.simulator.result.SimulationResult;

/** Renders a run as one HTML page with no scripts and no external resources. */
public final class HtmlReport {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{\\{(\\w+)}}");

  private HtmlReport() {}

  public static String renderPage(SimulationResult result, Summary summary) throws IOException {
    Map<String, String> sections =
        Map.of(
            "run", escapeText(summary.run().runId()),
            "status", renderStatus(summary.passed()),
            "parameters", renderRows(summary.run().parameters()),
            "figures", renderRows(summary.formatFigures()),
            "sample",
                result.samplingInterval() == 1
                    ? "every payment"
                    : "one in " + result.samplingInterval() + " payments",
            "plots", createPlots(result).map(Plot::renderHtml).collect(joining()),
            "audit", summary.audit().stream().map(HtmlReport::renderCheck).collect(joining()));
    String template = IOUtils.resourceToString("/org/offpay/simulator/report/report.html", UTF_8);
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match -> Matcher.quoteReplacement(requireNonNull(sections.get(match.group(1)))));
  }

  private static Stream<Plot> createPlots(SimulationResult result) {
    Distributions distributions = Distributions.of(result);
    Histogram latencyMicros = result.storm().decodeLatencyMicros();
    return Stream.of(
        Plot.ofQuantiles(
            "Time to settle",
            "simulated minutes after the sale",
            "payments",
            distributions.settlementMinutes()::getQuantile),
        Plot.ofQuantiles(
            "Time until the seller knows",
            "simulated minutes after the sale",
            "payments",
            distributions.notificationMinutes()::getQuantile),
        Plot.ofQuantiles(
            "Copies per payment",
            "copies that reached the bank",
            "payments",
            distributions.copyCounts()::getQuantile),
        Plot.ofQuantiles(
            "Radio bytes per phone",
            "kB sent and received",
            "phones",
            distributions.radioKilobytes()::getQuantile),
        Plot.ofSteps(
            "Reconnect storm",
            "real seconds after coverage returned",
            "uploads per second",
            result.storm().uploadsBySecond()),
        Plot.ofQuantiles(
            "Upload latency in the storm",
            "milliseconds",
            "uploads",
            fraction -> latencyMicros.getValueAtPercentile(100 * fraction) / 1000.0));
  }

  private static String renderRows(Map<String, String> valuesByLabel) {
    return valuesByLabel.entrySet().stream()
        .map(
            row ->
                "<tr><th>%s</th><td>%s</td></tr>\n"
                    .formatted(escapeText(row.getKey()), escapeText(row.getValue())))
        .collect(joining());
  }

  private static String renderCheck(AuditCheck check) {
    return "<tr><th>%s</th><td>%s</td><td>%s</td></tr>\n"
        .formatted(
            escapeText(check.name()), escapeText(check.detail()), renderStatus(check.passed()));
  }

  private static String renderStatus(boolean passed) {
    return "<span class='%1$s'>%1$s</span>".formatted(passed ? "passed" : "failed");
  }

  private static String escapeText(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }
}
