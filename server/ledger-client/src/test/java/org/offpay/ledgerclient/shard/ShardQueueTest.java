package org.offpay.ledgerclient.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.ledgerclient.ScriptedCluster.createPayments;
import static org.offpay.transport.TestNetwork.TIMEOUT_MILLIS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.tls.Identity;
import org.offpay.ledgerclient.ScriptedCluster;
import org.offpay.transport.NodeLinks;
import org.offpay.transport.TestNetwork;
import org.offpay.transport.Transport;

class ShardQueueTest {
  @TempDir Path directory;
  @RegisterExtension final TestNetwork network = new TestNetwork(() -> directory);

  @ParameterizedTest
  @CsvSource({
    "100,1,0,false",
    "150,1,0,true",
    "350,1,0,true",
    "450,1,0,false",
    "150,1000,0,false",
    "150,1,2,false"
  })
  void shouldDeferWrites_unansweredCall_defersSmallWritesToLateLeader(
      int ageMillis, int queuedPaymentCount, int leaderId, boolean expected) throws IOException {
    Topology topology = new ScriptedCluster(network).createTopology(1);
    Transport transport = network.createTransport(Identity.ofGateway(0));
    // The call stays unanswered, and this thread takes the role of the event loop.
    network.pauseTransport(transport);
    LeaderTracker leader = new LeaderTracker(topology.getShard(0));
    NodeLinks links = new NodeLinks(transport, topology, Map.of());
    ShardQueue queue = new ShardQueue(0, TrafficClass.PAYMENTS, 1, leader, links, () -> {});
    long startNanos = System.nanoTime();
    queue.offer(createOperation(1));
    queue.dispatch(startNanos);

    queue.offer(createOperation(queuedPaymentCount));
    leader.setTarget(leaderId);

    assertThat(queue.shouldDeferWrites(startNanos + MILLISECONDS.toNanos(ageMillis)))
        .isEqualTo(expected);
  }

  private static Operation<?> createOperation(int paymentCount) {
    return new Operation<>(
        createPayments(0, new long[paymentCount]), TIMEOUT_MILLIS, answer -> answer);
  }
}
