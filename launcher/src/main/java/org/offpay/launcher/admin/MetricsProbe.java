package org.offpay.launcher.admin;

import java.net.URI;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.offpay.rpc.config.Address;

/** Reads a server's {@code /metrics} endpoint. */
public final class MetricsProbe {
  private MetricsProbe() {}

  /** Returns the sum of the series {@code name}, or nothing if the server does not answer. */
  public static Optional<Double> readMetric(Address monitoringAddress, String name) {
    return fetchMetrics(monitoringAddress).join().map(metrics -> sumSeries(metrics, name));
  }

  /** Returns the Prometheus text, or nothing if the server does not answer. Never fails. */
  public static CompletableFuture<Optional<String>> fetchMetrics(Address monitoringAddress) {
    return ReadinessProbe.sendRequest(URI.create("http://" + monitoringAddress + "/metrics"))
        .thenApply(response -> Optional.of(response.body()))
        .exceptionally(serverDown -> Optional.empty());
  }

  /** Sums the series {@code name} over all its labels. A missing series counts as 0. */
  public static double sumSeries(String metrics, String name) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
