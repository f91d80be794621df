package org.offpay.bench.cluster;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.offpay.admin.ServerId;
import org.offpay.bench.cluster.ServerSeries.Sample;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.report.ServerActivity;
import org.offpay.bench.report.ServerActivity.GroupFigures;
import org.offpay.bench.report.ServerActivity.ServerFigures;
import org.offpay.transport.Futures;

/** Reads every server's metrics during a run, and summarizes where their time went. Thread-safe. */
final class ServerSampler {
  private static final List<String> MODES = List.of("user", "kernel", "steal", "iowait", "idle");

  /** A gateway without this series verifies and signs every payment itself, as in 0.7.0. */
  private static final String GATEWAY_SIGNATURES = "offpay_gateway_verdicts_signed_total";

  private final ClusterMeter meter;
  private final long startMicros;
  private final Map<ServerId, ServerSeries> seriesByServer = new TreeMap<>();
  private final Map<ServerId, CompletableFuture<Void>> scrapes = new HashMap<>();

  ServerSampler(ClusterMeter meter, long startMicros) {
    this.meter = meter;
    this.startMicros = startMicros;
  }

  /**
   * Scrapes each server after its previous scrape, or if {@code skipsBusy} only if that has ended.
   */
  synchronized CompletableFuture<?> sampleServers(boolean skipsBusy) {
    for (ServerId server : meter.listServers()) {
      CompletableFuture<Void> previous =
          scrapes.getOrDefault(server, CompletableFuture.completedFuture(null));
      if (previous.isDone() || !skipsBusy) {
        scrapes.put(
            server,
            previous
                .thenCompose(unused -> meter.fetchMetrics(server))
                .thenAccept(metrics -> metrics.ifPresent(text -> addScrape(server, text)))
                .exceptionally(refusedDuringTokenRotation -> null));
      }
    }
    return Futures.collectResults(List.copyOf(scrapes.values()));
  }

  double getElapsedSeconds() {
    return HistoryClock.toSeconds(HistoryClock.getMicros() - startMicros);
  }

  /** Returns the CPU time of one kind's processes, also of those that have since been restarted. */
  synchronized double sumCpuSeconds(ServerId.Kind kind, double endSeconds) {
    return listSeries(kind).stream()
        .mapToDouble(
            series -> series.findSample(endSeconds).getIncrease(ServerSeries.CPU_NANOS) / 1e9)
        .sum();
  }

  /** Times cover the run until {@code endSeconds}, and counts all of it. */
  synchronized ServerActivity computeActivity(double endSeconds) {
    double verificationCount = 0;
    double signatureCount = 0;
    double handshakeCount = 0;
    Map<String, Integer> coreCountsByHost = new HashMap<>();
    for (ServerSeries series : seriesByServer.values()) {
      if (series.server.isNode() || series.hasSeries(GATEWAY_SIGNATURES)) {
        verificationCount += series.sumIncreases("offpay_node_signatures_total");
        signatureCount +=
            series.sumIncreases("offpay_node_verdicts_signed_total")
                + series.sumIncreases(GATEWAY_SIGNATURES);
      } else {
        verificationCount += series.sumIncreases("offpay_gateway_signatures_total");
        signatureCount += series.sumIncreases("offpay_gateway_verdicts_total");
      }
      handshakeCount +=
          series.sumIncreases(
              "offpay_gateway_handshakes_total{listener=\"public\",result=\"completed\"");
      coreCountsByHost.merge(meter.getHost(series.server), series.getCpuCount(), Math::max);
    }
    return new ServerActivity(
        seriesByServer.values().stream().map(series -> series.computeFigures(endSeconds)).toList(),
        Stream.of(ServerId.Kind.GATEWAY, ServerId.Kind.NODE)
            .flatMap(kind -> computeGroup(kind, endSeconds).stream())
            .toList(),
        coreCountsByHost.values().stream().mapToInt(Integer::intValue).sum(),
        (long) verificationCount,
        (long) signatureCount,
        (long) handshakeCount);
  }

  private synchronized void addScrape(ServerId server, String metrics) {
    seriesByServer
        .computeIfAbsent(server, ServerSeries::new)
        .addScrape(getElapsedSeconds(), metrics);
  }

  private List<ServerSeries> listSeries(ServerId.Kind kind) {
    return seriesByServer.values().stream().filter(series -> series.server.kind() == kind).toList();
  }

  private Optional<GroupFigures> computeGroup(ServerId.Kind kind, double endSeconds) {
    List<ServerSeries> members =
        listSeries(kind).stream()
            .filter(series -> series.computeFigures(endSeconds).workCount() > 0)
            .toList();
    if (members.isEmpty()) {
      return Optional.empty();
    }
    List<ServerFigures> byFinish =
        members.stream()
            .map(series -> series.computeFigures(endSeconds))
            .sorted(Comparator.comparingDouble(ServerFigures::finishedSeconds))
            .toList();
    ServerFigures last = byFinish.get(byFinish.size() - 1);
    double p90Seconds = byFinish.get((int) Math.ceil(0.9 * byFinish.size()) - 1).finishedSeconds();
    List<Sample> samples = members.stream().map(series -> series.findSample(p90Seconds)).toList();
    ToDoubleFunction<String> sumRates =
        series ->
            samples.stream()
                .mapToDouble(sample -> sample.getIncrease(series) / sample.seconds())
                .sum();
    Map<String, Double> machineShares = new LinkedHashMap<>();
    double machineRate =
        MODES.stream().map(ServerSeries::getMachineSeries).mapToDouble(sumRates).sum();
    if (machineRate > 0) {
      MODES.forEach(
          mode ->
              machineShares.put(
                  mode, sumRates.applyAsDouble(ServerSeries.getMachineSeries(mode)) / machineRate));
    }
    return Optional.of(
        new GroupFigures(
            kind.getCommandName(),
            byFinish.get((byFinish.size() - 1) / 2).finishedSeconds(),
            p90Seconds,
            last.finishedSeconds(),
            last.server(),
            sumRates.applyAsDouble(ServerSeries.USER_SECONDS),
            sumRates.applyAsDouble(ServerSeries.KERNEL_SECONDS),
            machineShares,
            sumRates.applyAsDouble(ServerSeries.SENT_BYTES) / members.size(),
            sumRates.applyAsDouble(ServerSeries.DISK_BUSY_SECONDS) / members.size(),
            ServerSeries.computeStages(members)));
  }
}
