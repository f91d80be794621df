package org.offpay.bench.report;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.report.ServerActivity.GroupFigures;
import org.offpay.bench.report.ServerActivity.ServerFigures;

/** Formats where the time of a run went: beside its limit, by kind of server, and in its tail. */
record TimeTable(Report report) {
  /** A server stands out if its work or steal is this many times the median. */
  private static final double OUTLIER_FACTOR = 1.25;

  /** A shorter tail is within the interval of the samples. */
  private static final double MIN_TAIL_SECONDS = 1.5;

  String formatTable() {
    ServerActivity activity = report.resources().activity();
    List<GroupFigures> groups = activity.serverGroups();
    StringBuilder text = new StringBuilder("WHERE THE TIME GOES\n");
    text.append(
        format(
            "  took      %.1f s for %.1f s of arrivals (set-up %.0f s, checks %.0f s)%n",
            report.traffic().windowSeconds(),
            report.workload().getDurationSeconds(),
            report.setupSeconds(),
            report.getCheckSeconds()));
    Double limitSeconds = report.computeCpuLimitSeconds();
    if (limitSeconds != null && limitSeconds > 0) {
      double cpuSeconds =
          report.resources().gatewayCpuSeconds() + report.resources().nodeCpuSeconds();
      text.append(
          format(
              "  CPU       %.1f s, %.1f times the limit of %.1f s for its cryptography",
              cpuSeconds, cpuSeconds / limitSeconds, limitSeconds));
      text.append(
          activity.coreCount() == 0
              ? ""
              : format(
                  " (%.1f s on %d cores)",
                  limitSeconds / activity.coreCount(), activity.coreCount()));
      text.append(
          format(
              "%n  crypto    %,d verifications and %,d signatures for %,d new payments%n",
              activity.verificationCount(),
              activity.signatureCount(),
              report.traffic().newPaymentCount()));
    }
    text.append("            finished at s    | cores until 90% | their machines' time, %\n");
    text.append(
        "            half   90%  last |   user  kernel  | user kernel steal iowait idle | sent MB/s disk %\n");
    groups.forEach(group -> text.append(formatRow(group)));
    groups.forEach(
        group ->
            text.append(
                format("  last      %s: %s%n", group.lastServer(), explainLastServer(group))));
    groups.forEach(
        group -> text.append(format("  %-9s p50/p99 ms: %s%n", group.kind(), formatStages(group))));
    return text.toString();
  }

  private static String formatRow(GroupFigures group) {
    String finish =
        format(
            "  %-8s%6.1f%6.1f%6.1f |",
            group.kind() + "s",
            group.halfFinishedSeconds(),
            group.p90FinishedSeconds(),
            group.lastFinishedSeconds());
    if (group.machineShares().isEmpty()) {
      return finish + " not reported\n";
    }
    Object[] percents = group.machineShares().values().stream().map(share -> 100 * share).toArray();
    return finish
        + format("%7.1f%8.1f  |", group.userCores(), group.kernelCores())
        + format("%5.0f%7.0f%6.0f%7.0f%5.0f |", percents)
        + format("%10.1f%7.0f%n", group.sentBytesPerSecond() / 1e6, 100 * group.diskBusyShare());
  }

  private static String formatStages(GroupFigures group) {
    return group.stages().entrySet().stream()
        .map(
            stage ->
                stage.getKey()
                    + " "
                    + formatBound(stage.getValue().p50Millis())
                    + "/"
                    + formatBound(stage.getValue().p99Millis()))
        .collect(Collectors.joining(", "));
  }

  private static String formatBound(@Nullable Double millis) {
    return millis == null
        ? "more"
        : BigDecimal.valueOf(millis).stripTrailingZeros().toPlainString();
  }

  private String explainLastServer(GroupFigures group) {
    if (group.lastFinishedSeconds() - group.halfFinishedSeconds() < MIN_TAIL_SECONDS) {
      return "no tail, it finished with the others";
    }
    if (report.faults().stream()
        .flatMap(fault -> fault.servers().stream())
        .anyMatch(period -> period.server().equals(group.lastServer()))) {
      return "a fault hit it";
    }
    if (isOutlier(group, server -> Objects.requireNonNullElse(server.stealSeconds(), 0.0))) {
      return "a slower machine, with more steal than the others";
    }
    return isOutlier(group, ServerFigures::workCount)
        ? "more work than the others"
        : "no fault, steal or extra work, so it waited for others";
  }

  private boolean isOutlier(GroupFigures group, ToDoubleFunction<ServerFigures> getter) {
    List<ServerFigures> peers =
        report.resources().activity().servers().stream()
            .filter(server -> server.workCount() > 0 && server.server().startsWith(group.kind()))
            .toList();
    double median = peers.stream().mapToDouble(getter).sorted().toArray()[(peers.size() - 1) / 2];
    return peers.stream()
        .anyMatch(
            server ->
                server.server().equals(group.lastServer())
                    && getter.applyAsDouble(server) > OUTLIER_FACTOR * median + 1);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String format(String format, Object... arguments) {
    return String.format(Locale.ROOT, format, arguments);
  }
}
