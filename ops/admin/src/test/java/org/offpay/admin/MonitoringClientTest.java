package org.offpay.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.config.Address;

class MonitoringClientTest {
  @Test
  void fetchMetrics_bodyStalls_returnsNothingAndClosesTheConnection(@TempDir Path directory)
      throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      listener.setSoTimeout(30_000);
      CompletableFuture<Optional<String>> metrics =
          new MonitoringClient(ClusterDirectory.of(directory))
              .fetchMetrics(new Address("127.0.0.1", listener.getLocalPort()));
      try (Socket connection = listener.accept()) {
        connection.setSoTimeout(30_000);
        assertThat(connection.getInputStream().read()).isEqualTo('G');
        connection
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n#".getBytes(US_ASCII));

        assertThat(metrics).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(Optional.empty());
        assertThat(connection.getInputStream().readAllBytes()).asString(US_ASCII).endsWith("\r\n");
      }
    }
  }
}
