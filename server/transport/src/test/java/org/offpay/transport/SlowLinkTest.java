package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.transport.TestNetwork.FREE_PORT;
import static org.offpay.transport.TestNetwork.TIMEOUT_MILLIS;
import static org.offpay.transport.TestNetwork.awaitResult;
import static org.offpay.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.tls.Identity;

/** A proxy limits the requests of one node to another to 5,000 bytes a second. */
class SlowLinkTest {
  private static final int SEGMENT_BYTES = 500;
  private static final long SEGMENT_MILLIS = 100;
  private static final byte[] RESPONSE = {1};

  @TempDir Path directory;
  @RegisterExtension final TestNetwork network = new TestNetwork(() -> directory);
  private RpcServer server;
  private NodeLink link;
  private volatile boolean isLimited;

  @BeforeEach
  void connect() throws IOException {
    server = network.createTransport(Identity.ofNode(0)).listen(FREE_PORT);
    server.register(Service.RAFT, (caller, request) -> CompletableFuture.completedFuture(RESPONSE));
    ServerSocket proxy =
        network.closeAfterTest(new ServerSocket(0, 0, InetAddress.getByName(FREE_PORT.host())));
    startTask(() -> forwardConnections(proxy));
    link =
        network
            .createTransport(Identity.ofNode(1))
            .createLink(0, new Address(FREE_PORT.host(), proxy.getLocalPort()));
    waitUntil(
        () ->
            awaitResult(
                link.call(Service.RAFT, new byte[1], TIMEOUT_MILLIS)
                    .handle((response, error) -> error == null)));
    isLimited = true;
  }

  /** The first TLS record alone takes longer than a link waits for a silent node. */
  @Test
  void call_oneRecordTakesSeconds_keepsTheConnection() {
    assertThat(awaitResult(link.call(Service.RAFT, new byte[17_000], TIMEOUT_MILLIS)))
        .isEqualTo(RESPONSE);
  }

  private Void forwardConnections(ServerSocket proxy) throws IOException {
    while (true) {
      Socket client = proxy.accept();
      Socket target = new Socket(FREE_PORT.host(), server.getAddress().port());
      startTask(() -> target.getInputStream().transferTo(client.getOutputStream()));
      startTask(() -> forwardRequests(client, target));
    }
  }

  private Void forwardRequests(Socket client, Socket target)
      throws IOException, InterruptedException {
    try (client;
        target) {
      byte[] segment = new byte[SEGMENT_BYTES];
      for (int length; (length = client.getInputStream().read(segment)) > 0; ) {
        Thread.sleep(isLimited ? SEGMENT_MILLIS : 0);
        target.getOutputStream().write(segment, 0, length);
      }
    }
    return null;
  }

  /** The task ends, possibly with an exception, when its socket is closed. */
  private static void startTask(Callable<?> task) {
    new Thread(new FutureTask<>(task), "slow-link").start();
  }
}
