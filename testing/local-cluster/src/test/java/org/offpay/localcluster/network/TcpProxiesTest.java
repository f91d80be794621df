package org.offpay.localcluster.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.offpay.admin.ServerId;

class TcpProxiesTest {
  private static final ServerId CLIENT = ServerId.ofGateway(0);
  private static final ServerId SERVER = ServerId.ofNode(0);
  private static final int BLOCKED_READ_TIMEOUT_MILLIS = 300;
  private static final int TIMEOUT_MILLIS = 30_000;

  private final TcpProxies proxies = new TcpProxies();
  private Socket client;
  private Socket server;

  @BeforeEach
  void connectThroughProxy() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (PortAllocator ports = new PortAllocator();
        ServerSocket listener = new ServerSocket(0, 1, loopback)) {
      int proxyPort = ports.allocatePorts(1).port();
      proxies.addProxy(CLIENT, SERVER, proxyPort, listener.getLocalPort());
      client = new Socket(loopback, proxyPort);
      server = listener.accept();
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    client.close();
    server.close();
    proxies.close();
  }

  @Test
  void blockTraffic_oneDirection_delaysOnlyThatDirectionUntilHealed() throws IOException {
    NetworkPartition partition = proxies.blockTraffic(new DirectedLink(CLIENT, SERVER)::equals);
    client.getOutputStream().write(1);
    server.getOutputStream().write(2);

    assertThat(readByte(client, TIMEOUT_MILLIS)).isEqualTo(2);
    assertReadTimesOut(server);
    partition.heal();
    assertThat(readByte(server, TIMEOUT_MILLIS)).isEqualTo(1);
  }

  @Test
  void blockTraffic_overlappingPartitions_hideTheEndOfStreamUntilBothHeal() throws IOException {
    NetworkPartition first = proxies.blockTraffic(traffic -> traffic.sender().equals(CLIENT));
    NetworkPartition second = proxies.blockTraffic(traffic -> traffic.receiver().equals(SERVER));
    client.close();

    first.heal();
    assertReadTimesOut(server);
    second.heal();
    assertThat(readByte(server, TIMEOUT_MILLIS)).isEqualTo(-1);
  }

  @Test
  void delayTraffic_healedWhileBytesAreDelayed_keepsTheDelayAndTheOrder() throws IOException {
    Duration delay = Duration.ofSeconds(1);
    NetworkPartition fault = proxies.delayTraffic(new DirectedLink(CLIENT, SERVER)::equals, delay);
    long startNanos = System.nanoTime();
    client.getOutputStream().write(1);
    assertThat(readByte(server, TIMEOUT_MILLIS)).isEqualTo(1);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(delay);

    client.getOutputStream().write(2);
    server.getOutputStream().write(9);
    assertThat(readByte(client, TIMEOUT_MILLIS)).isEqualTo(9);
    fault.heal();
    client.getOutputStream().write(3);
    assertThat(server.getInputStream().readNBytes(2)).containsExactly(2, 3);
  }

  private static void assertReadTimesOut(Socket socket) {
    assertThatThrownBy(() -> readByte(socket, BLOCKED_READ_TIMEOUT_MILLIS))
        .isInstanceOf(SocketTimeoutException.class);
  }

  private static int readByte(Socket socket, int timeoutMillis) throws IOException {
    socket.setSoTimeout(timeoutMillis);
    return socket.getInputStream().read();
  }
}
