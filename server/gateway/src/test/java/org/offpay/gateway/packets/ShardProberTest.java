package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.gateway.simulation.VirtualScheduler;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.NodeCaller;
import org.offpay.transport.RpcException;
import org.offpay.transport.Service;

class ShardProberTest {
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private int probeCount;
  private boolean isNodeDown;

  private final class CountingNode implements NodeCaller {
    @Override
    public CompletableFuture<byte[]> call(
        int nodeId, Service service, ByteBuf request, long timeoutMillis) {
      request.release();
      probeCount++;
      if (isNodeDown) {
        return CompletableFuture.failedFuture(
            new RpcException(RpcException.Reason.UNREACHABLE, "the node is down"));
      }
      return CompletableFuture.completedFuture(ShardFrames.encodeProbeResult());
    }

    @Override
    public void updateTopology(Topology topology) {}

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @CsvSource({"12, 60", "30, 20", "120, 6", "500, 6"})
  void sendProbes_oneMinute_areRarerInALargeCluster(int gatewayCount, int expectedCount) {
    startProber(gatewayCount);
    scheduler.runForSeconds(5);
    probeCount = 0;

    scheduler.runForSeconds(60);

    assertThat(probeCount).isEqualTo(expectedCount);
  }

  @Test
  void countUnreachableShards_nodeFailsAndReturns_followsIt() {
    ShardProber prober = startProber(1);
    assertThat(prober.countUnreachableShards()).isEqualTo(1);
    for (boolean isDown : List.of(false, true, false)) {
      isNodeDown = isDown;
      scheduler.runForSeconds(5);

      assertThat(prober.countUnreachableShards()).isEqualTo(isDown ? 1 : 0);
    }
  }

  private ShardProber startProber(int gatewayCount) {
    Address address = new Address("host", 1);
    Topology topology =
        new Topology(
            1,
            List.of(new Topology.Node(0, address, "zone", 2)),
            IntStream.range(0, gatewayCount)
                .mapToObj(id -> new Topology.Gateway(id, address, address, 2))
                .toList(),
            List.of(new Topology.Shard(0, List.of(0), 0, Topology.ShardState.ACTIVE)),
            List.of());
    return new ShardProber(new ShardClient(new CountingNode(), scheduler, topology));
  }
}
