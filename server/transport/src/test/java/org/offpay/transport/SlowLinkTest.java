package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.transport.TestNetwork.FREE_PORT;
import static org.offpay.transport.TestNetwork.TIMEOUT_MILLIS;
import static org.offpay.transport.TestNetwork.awaitResult;
import static org.offpay.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.tls.Identity;

/** A proxy limits the requests of one node to another to 5,000 bytes a second. */
class SlowLinkTest {
  private static final byte[] RESPONSE = {1};

  @TempDir Path directory;
  @RegisterExtension final TestNetwork network = new TestNetwork(() -> directory);
  private RpcServer server;
  private NodeLink link;

  @BeforeEach
  void connect() throws IOException {
    server = network.createTransport(Identity.ofNode(0)).listen(FREE_PORT);
    server.register(Service.RAFT, (caller, request) -> CompletableFuture.completedFuture(RESPONSE));
    SlowProxy proxy = network.closeAfterTest(new SlowProxy(server.getAddress()));
    link = network.createTransport(Identity.ofNode(1)).createLink(0, proxy.getAddress());
    waitUntil(
        () ->
            awaitResult(
                link.call(Service.RAFT, new byte[1], TIMEOUT_MILLIS)
                    .handle((response, error) -> error == null)));
    proxy.limitRequests();
  }

  /** The first TLS record alone takes longer than a link waits for a silent node. */
  @Test
  void call_oneRecordTakesSeconds_keepsTheConnection() {
    assertThat(awaitResult(link.call(Service.RAFT, new byte[17_000], TIMEOUT_MILLIS)))
        .isEqualTo(RESPONSE);
  }
}
