package org.offpay.cluster.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;

/**
 * Serves {@code /health}, {@code /ready} and Prometheus {@code /metrics} over plain HTTP, to
 * callers with a token that {@link MonitoringAccess} lists.
 */
public final class MonitoringServer implements AutoCloseable {
  /** Why a gateway that otherwise serves is not ready. tools/history-check matches this text. */
  public static final String ISOLATION_PROBLEM = "it gets no answer from any shard";

  public static final String TOPOLOGY_FORMAT_METRIC = "offpay_topology_format";

  /**
   * A request holds a thread until it is complete, or for the timeout in {@code common.options}.
   */
  private static final int MAX_THREAD_COUNT = 64;

  /** Longer than the default check interval of common load balancers. */
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(2);

  private record Response(int status, String body) {}

  /** Micrometer rotates a timer's maximum by wall time, so a step of the clock would freeze it. */
  private static final class MonotonicClock implements Clock {
    private final long startMillis = System.currentTimeMillis();
    private final long startNanos = System.nanoTime();

    @Override
    public long wallTime() {
      return startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    @Override
    public long monotonicTime() {
      return System.nanoTime();
    }
  }

  private final HttpServer server;
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          0,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("monitoring", true));
  private final TokenCheck tokenCheck;
  private final PrometheusMeterRegistry registry;
  private final Supplier<Optional<String>> readinessProblem;
  private volatile long lastPollNanos = System.nanoTime() - MAX_POLL_INTERVAL_NANOS;

  private MonitoringServer(
      HttpServer server,
      TokenCheck tokenCheck,
      PrometheusMeterRegistry registry,
      Supplier<Optional<String>> readinessProblem) {
    this.server = server;
    this.tokenCheck = tokenCheck;
    this.registry = registry;
    this.readinessProblem = readinessProblem;
    server.createContext("/", this::handleExchange);
    server.setExecutor(executor);
    server.start();
  }

  /** Returns a registry that already reports the process's memory, CPU and uptime. */
  public static PrometheusMeterRegistry createRegistry() {
    PrometheusMeterRegistry registry =
        new PrometheusMeterRegistry(
            PrometheusConfig.DEFAULT, new PrometheusRegistry(), new MonotonicClock());
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    new ResidentMemoryMetrics().bindTo(registry);
    new MachineMetrics().bindTo(registry);
    Gauge.builder(TOPOLOGY_FORMAT_METRIC, () -> Topology.FORMAT)
        .description("The latest format of the topology that this server reads")
        .register(registry);
    return registry;
  }

  /**
   * Binds {@code address} and starts to serve.
   *
   * @param directory the server's directory; a change of its tokens applies to the next request
   * @param readinessProblem says why the process is not ready, or is empty when it is
   */
  public static MonitoringServer start(
      Address address,
      Path directory,
      PrometheusMeterRegistry registry,
      Supplier<Optional<String>> readinessProblem)
      throws IOException {
    TokenCheck tokenCheck = new TokenCheck(directory);
    try {
      return new MonitoringServer(
          HttpServer.create(address.resolve(), 0), tokenCheck, registry, readinessProblem);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on monitoring address " + address + ": " + e.getMessage(), e);
    }
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  /**
   * Returns whether a caller with the probe token, such as a load balancer, polls {@code /ready}.
   */
  public boolean isPolledForReadiness() {
    return System.nanoTime() - lastPollNanos < MAX_POLL_INTERVAL_NANOS;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = createResponse(exchange);
      byte[] body = response.body().getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.status(), /* responseLength= */ -1);
      } else {
        exchange.sendResponseHeaders(response.status(), body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  private Response createResponse(HttpExchange exchange) {
    int hostCount = exchange.getRequestHeaders().getOrDefault("Host", List.of()).size();
    if (hostCount > 1 || (hostCount == 0 && !exchange.getProtocol().equals("HTTP/1.0"))) {
      return new Response(400, "expected one Host header, but got " + hostCount + "\n");
    }
    TokenCheck.Scope scope = tokenCheck.getScope(exchange);
    if (scope == TokenCheck.Scope.NONE) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      return new Response(401, "a valid monitoring token is required\n");
    }
    if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", "GET, HEAD");
      return new Response(405, "method must be GET or HEAD\n");
    }
    String path = exchange.getRequestURI().getPath();
    if (scope == TokenCheck.Scope.PROBE && path.equals("/ready")) {
      lastPollNanos = System.nanoTime();
    }
    return switch (path) {
      case "/health" -> new Response(200, "ok\n");
      case "/ready" ->
          readinessProblem
              .get()
              .map(problem -> new Response(503, problem + "\n"))
              .orElse(new Response(200, "ready\n"));
      case "/metrics" ->
          scope == TokenCheck.Scope.METRICS
              ? new Response(200, registry.scrape())
              : new Response(403, "/metrics requires the metrics token, not the probe token\n");
      default -> new Response(404, "path must be /health, /ready or /metrics\n");
    };
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }
}
