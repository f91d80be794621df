package org.offpay.admin;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import org.offpay.admin.provision.MonitoringTokens;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.FileNames;

/** Reads the servers' monitoring ports with the current token of a cluster directory. */
public final class MonitoringClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_SPOOL_AGE_SECONDS = 30;
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final MonitoringTokens tokens;

  public MonitoringClient(ClusterDirectory directory) {
    tokens = new MonitoringTokens(directory);
  }

  /** Returns why the server is not ready, or nothing if it is. The future never fails. */
  public CompletableFuture<Optional<String>> findReadinessProblem(Address monitoringAddress) {
    URI uri = URI.create("http://" + monitoringAddress + "/ready");
    return sendRequest(uri)
        .thenApply(this::findProblem)
        .exceptionally(error -> Optional.of("no response from " + uri));
  }

  /** Returns why a ready gateway cannot settle payments, if it cannot. The future never fails. */
  CompletableFuture<Optional<String>> findSettlementProblem(Address monitoringAddress) {
    return fetchMetrics(monitoringAddress)
        .thenApply(metrics -> describeSettlementProblem(metrics.orElseThrow()))
        .exceptionally(error -> Optional.of("no metrics from " + monitoringAddress));
  }

  private static Optional<String> describeSettlementProblem(String metrics) {
    double shardCount = sumSeries(metrics, "offpay_gateway_unreachable_shards");
    if (shardCount > 0) {
      return Optional.of("it gets no answer from %.0f of the shards".formatted(shardCount));
    }

    double ageSeconds = readSeries(metrics, "offpay_gateway_spool_age_seconds").max().orElse(0);
    return ageSeconds > MAX_SPOOL_AGE_SECONDS
        ? Optional.of("a spooled packet is undecided after %.0f s".formatted(ageSeconds))
        : Optional.empty();
  }

  /**
   * Returns the Prometheus text, or nothing if the server does not answer. Fails if the server
   * refuses the request, so that a running server is not mistaken for one that is down.
   */
  public CompletableFuture<Optional<String>> fetchMetrics(Address monitoringAddress) {
    return sendRequest(URI.create("http://" + monitoringAddress + "/metrics"))
        .handle((response, serverDown) -> Optional.ofNullable(response).map(this::requireBody));
  }

  /** Returns the sum of the series {@code name}, or nothing if the server does not answer. */
  public Optional<Double> readMetric(Address monitoringAddress, String name) {
    return fetchMetrics(monitoringAddress).join().map(metrics -> sumSeries(metrics, name));
  }

  /** Sums the series {@code name} over all its labels. A missing series counts as 0. */
  public static double sumSeries(String metrics, String name) {
    return readSeries(metrics, name).sum();
  }

  private static DoubleStream readSeries(String metrics, String name) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
  }

  private CompletableFuture<HttpResponse<String>> sendRequest(URI uri) {
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    tokens
        .findMetricsToken()
        .ifPresent(token -> request.header("Authorization", "Bearer " + token));
    CompletableFuture<HttpResponse<String>> exchange =
        HTTP.sendAsync(request.build(), BodyHandlers.ofString());
    // HttpRequest.timeout would end with the headers. Only a cancellation closes the connection.
    return exchange
        .copy()
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((response, error) -> exchange.cancel(true));
  }

  private String requireBody(HttpResponse<String> response) {
    Optional<String> problem = findProblem(response);
    if (problem.isPresent()) {
      throw new IllegalStateException(response.uri() + ": " + problem.get());
    }
    return response.body();
  }

  private Optional<String> findProblem(HttpResponse<String> response) {
    return switch (response.statusCode()) {
      case 200 -> Optional.empty();
      case 401 -> Optional.of(describeRefusal(response.request()));
      default -> Optional.of(response.body().strip());
    };
  }

  private String describeRefusal(HttpRequest request) {
    return request.headers().firstValue("Authorization").isPresent()
        ? "the server refuses the metrics token in %s: that token or the server's %s is outdated"
            .formatted(tokens.getDirectory(), FileNames.MONITORING_ACCESS)
        : "%s has no metrics token: copy it from another operator, or create the first with 'offpay monitoring rotate-tokens'"
            .formatted(tokens.getDirectory());
  }
}
