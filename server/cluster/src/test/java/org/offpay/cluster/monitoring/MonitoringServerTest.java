package org.offpay.cluster.monitoring;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.FileNames;

class MonitoringServerTest {
  private static final MonitoringAccess ACCESS = MonitoringAccess.of("metrics-1", "probe-1");

  private final HttpClient client = HttpClient.newHttpClient();
  private final PrometheusMeterRegistry registry = MonitoringServer.createRegistry();
  private final AtomicReference<Optional<String>> problem = new AtomicReference<>(Optional.empty());
  @TempDir private Path directory;
  private MonitoringServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = MonitoringServer.start(new Address("127.0.0.1", 0), directory, registry, problem::get);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void get_eachPath_reflectsProcessState() throws Exception {
    ACCESS.write(directory);
    registry.counter("offpay.uploads").increment(3);

    assertThat(fetchPath("/health", "Bearer metrics-1")).isEqualTo("200 ok\n");
    assertThat(fetchPath("/ready", "Bearer metrics-1")).isEqualTo("200 ready\n");
    problem.set(Optional.of("warming up"));
    assertThat(fetchPath("/ready", "Bearer metrics-1")).isEqualTo("503 warming up\n");
    assertThat(fetchPath("/metrics", "Bearer metrics-1"))
        .contains(
            "offpay_uploads_total 3",
            "process_resident_memory_peak_bytes",
            "process_cpu_time_ns_total");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void createRegistry_linux_countsCpuTimeAsTheJvmDoes() {
    double jvmSeconds =
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;

    assertThat(sumCounters("offpay.process.cpu.seconds")).isBetween(jvmSeconds, jvmSeconds + 10);
    assertThat(sumCounters("offpay.machine.cpu.seconds")).isGreaterThan(jvmSeconds);
    assertThat(registry.find("offpay.machine.sent.bytes").functionCounter()).isNotNull();
  }

  private double sumCounters(String name) {
    return registry.get(name).functionCounters().stream().mapToDouble(FunctionCounter::count).sum();
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          /health,                         '',               401
          /ready,                          '',               401
          /metrics,                        '',               401
          /other,                          '',               401
          /metrics,                        Bearer,           401
          /metrics,                        Bearer metrics-2, 401
          /metrics,                        Basic metrics-1,  401
          /metrics,                        bearer metrics-1, 200
          /other,                          Bearer metrics-1, 404
          /health,                         Bearer probe-1,   200
          /ready,                          Bearer probe-1,   200
          /metrics,                        Bearer probe-1,   403
          /ready?access_token=probe-1,     '',               200
          /ready?a=b&access_token=probe-1, '',               200
          /ready?access_token=probe-2,     '',               401
          /metrics?access_token=probe-1,   '',               403
          /metrics?access_token=metrics-1, '',               401
          """)
  void get_eachCredential_readsOnlyItsScope(
      String path, String authorization, String expectedStatus) throws Exception {
    ACCESS.write(directory);

    assertThat(fetchPath(path, authorization)).startsWith(expectedStatus);
  }

  @Test
  void get_noAccessFile_isRefused() throws Exception {
    assertThat(fetchPath("/health", "")).startsWith("401");
    assertThat(fetchPath("/health", "Bearer metrics-1")).startsWith("401");
  }

  @Test
  void get_storedDigestAsToken_isRefused() throws Exception {
    ACCESS.write(directory);

    assertThat(fetchPath("/metrics", "Bearer " + ACCESS.metricsTokenDigests().get(0)))
        .startsWith("401");
  }

  @Test
  void get_incompleteAccessFile_keepsThePreviousTokens() throws Exception {
    ACCESS.write(directory);
    assertThat(fetchPath("/health", "Bearer probe-1")).startsWith("200");

    Files.writeString(directory.resolve(FileNames.MONITORING_ACCESS), "{");

    assertThat(fetchPath("/health", "Bearer probe-1")).startsWith("200");
    assertThat(fetchPath("/health", "")).startsWith("401");
    assertThatThrownBy(this::startServer).hasMessageContaining(FileNames.MONITORING_ACCESS);
  }

  @Test
  @Timeout(60)
  void get_otherRequestsIncomplete_isAnswered() throws Exception {
    ACCESS.write(directory);
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 16; index++) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
        sockets.get(index).getOutputStream().write('G');
      }

      assertThat(fetchPath("/health", "Bearer probe-1")).startsWith("200");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          HEAD /ready HTTP/1.1~Host: a         | (?s)HTTP/1.1 200 .*\\r\\n\\r\\n
          GET /ready HTTP/1.0                  | (?s)HTTP/1.1 200 .*ready\\n
          POST /ready HTTP/1.1~Host: a         | (?s)HTTP/1.1 405 .*Allow: GET, HEAD.*
          GET /ready HTTP/1.1                  | (?s)HTTP/1.1 400 .*
          GET /ready HTTP/1.1~Host: a~Host: b  | (?s)HTTP/1.1 400 .*
          """)
  void request_methodAndHost_followRfc9110(String lines, String expectedPattern) throws Exception {
    ACCESS.write(directory);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      String request = lines + "~Authorization: Bearer probe-1~Connection: close~~";
      socket.getOutputStream().write(request.replace("~", "\r\n").getBytes(US_ASCII));

      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
          .matches(expectedPattern);
    }
  }

  private String fetchPath(String path, String authorization) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + path));
    if (!authorization.isEmpty()) {
      request.header("Authorization", authorization);
    }
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }
}
