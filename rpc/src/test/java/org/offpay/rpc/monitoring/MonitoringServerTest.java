package org.offpay.rpc.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.offpay.rpc.TestNetwork;

class MonitoringServerTest {
  private final HttpClient client = HttpClient.newHttpClient();

  @Test
  void get_eachPath_reflectsProcessState() throws Exception {
    PrometheusMeterRegistry registry = MonitoringServer.createRegistry();
    registry.counter("offpay.uploads").increment(3);
    AtomicReference<Optional<String>> problem = new AtomicReference<>(Optional.of("warming up"));
    try (MonitoringServer server =
        MonitoringServer.start(TestNetwork.FREE_PORT, registry, problem::get)) {
      assertThat(fetchPath(server, "/health")).isEqualTo("200 ok\n");
      assertThat(fetchPath(server, "/ready")).isEqualTo("503 warming up\n");
      problem.set(Optional.empty());
      assertThat(fetchPath(server, "/ready")).isEqualTo("200 ready\n");
      assertThat(fetchPath(server, "/metrics"))
          .contains(
              "offpay_uploads_total 3",
              "process_resident_memory_peak_bytes",
              "process_cpu_time_ns_total");
      assertThat(fetchPath(server, "/other")).startsWith("404");
    }
  }

  private String fetchPath(MonitoringServer server, String path) throws Exception {
    HttpResponse<String> response =
        client.send(
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + path))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }
}
