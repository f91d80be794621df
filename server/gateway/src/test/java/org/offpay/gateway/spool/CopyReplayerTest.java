package org.offpay.gateway.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.gateway.packets.PipelineFixture.waitUntil;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.NodeCaller;
import org.offpay.transport.Service;

/** The test is the only node, and lists copies that it never hands out. */
class CopyReplayerTest implements NodeCaller {
  private volatile List<Integer> copiedPartitions = List.of(0);
  private ShardClient client;
  private CopyReplayer replayer;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsExpiry_copiesAtStartOrAtRemovalOfGateway_holdsTheirShardUntilTheyAreGone(
      boolean isDiskUsed, @TempDir Path directory) throws IOException {
    Path markerFile = directory.resolve("marker");
    if (isDiskUsed) {
      Files.createFile(markerFile);
    }
    try (Spool spool = Spool.open(directory, 0, new SimpleMeterRegistry())) {
      spool.budget = ByteBudget.createForHeap();
      client = new ShardClient(this, spool.scheduler, createTopology(2));
      replayer = new CopyReplayer(0, client, spool, markerFile);
      replayer.startPolling(copies -> CompletableFuture.completedFuture(true));
      assertShard0IsHeldUntilCopiesAreGone();

      copiedPartitions = List.of(0);
      // Two turns of the scheduler, so that an earlier answer has been handled.
      assertThat(List.of(holdsExpiry(0), holdsExpiry(1))).containsOnly(false);
      client.updateTopology(createTopology(1));

      assertShard0IsHeldUntilCopiesAreGone();
    }
  }

  @Override
  public CompletableFuture<byte[]> call(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    return CompletableFuture.completedFuture(
        Cbor.encode(new PacketCopyCall.Result(copiedPartitions, null)));
  }

  @Override
  public void updateTopology(Topology topology) {}

  @Override
  public void close() {}

  private void assertShard0IsHeldUntilCopiesAreGone() {
    waitUntil(() -> !holdsExpiry(1));
    assertThat(holdsExpiry(0)).isTrue();
    copiedPartitions = List.of();
    waitUntil(() -> !holdsExpiry(0));
  }

  private boolean holdsExpiry(int shard) {
    return CompletableFuture.supplyAsync(() -> replayer.holdsExpiry(shard), client.getScheduler())
        .join();
  }

  private static Topology createTopology(int gatewayCount) {
    Address address = new Address("host", 1);
    return new Topology(
        1,
        List.of(new Topology.Node(0, address, "zone", 2)),
        IntStream.range(0, gatewayCount)
            .mapToObj(id -> new Topology.Gateway(id, address, address, 3))
            .toList(),
        List.of(new Topology.Shard(0, List.of(0), 0, Topology.ShardState.ACTIVE)),
        List.of());
  }
}
