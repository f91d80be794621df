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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.simulation.VirtualScheduler;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.NodeCaller;
import org.offpay.transport.RpcException;
import org.offpay.transport.Service;

/** The test acts as every node, and lists copies that it never hands out. */
class CopyReplayerTest implements NodeCaller {
  private volatile List<Integer> copiedPartitions = List.of(0);
  private final VirtualScheduler virtualScheduler = new VirtualScheduler();
  private List<Long> backlogFileIds = List.of();
  private CompletableFuture<Void> topologyRefresh = CompletableFuture.completedFuture(null);
  private boolean isNodeDown;
  private int nodeCount = 1;
  private int silentNodeId = -1;
  private SimpleMeterRegistry registry;
  private ShardClient client;
  private CopyReplayer replayer;

  @Test
  void holdsExpiry_copiesAtStartOrAtRemovalOfGateway_holdsTheirShardUntilTheyAreGone(
      @TempDir Path directory) throws IOException {
    try (Spool spool = Spool.open(directory, 0, new SimpleMeterRegistry())) {
      spool.budget = ByteBudget.createForHeap();
      client = new ShardClient(this, spool.scheduler, createTopology(2));
      replayer = new CopyReplayer(0, client, spool, () -> topologyRefresh);
      replayer.startPolling(copies -> CompletableFuture.completedFuture(true));
      assertShard0IsHeldUntilCopiesAreGone();

      copiedPartitions = List.of(0);
      // Two turns of the scheduler, so that an earlier answer has been handled.
      assertThat(List.of(holdsExpiry(0), holdsExpiry(1))).containsOnly(false);
      client.updateTopology(createTopology(1));

      assertShard0IsHeldUntilCopiesAreGone();
    }
  }

  @Test
  void holdsExpiry_nodeWithCopiesFallsSilent_holdsBeyond30Seconds(@TempDir Path directory)
      throws IOException {
    startInVirtualTime(directory);
    isNodeDown = true;

    virtualScheduler.runForSeconds(29);
    assertThat(replayer.holdsExpiry(0)).isTrue();
    virtualScheduler.runForSeconds(2);
    assertThat(replayer.holdsExpiry(0)).isTrue();
  }

  @Test
  void holdsExpiry_spoolLosesRecords_holdsUntilTheCopiesAreGone(@TempDir Path directory)
      throws IOException {
    copiedPartitions = List.of();
    Spool spool = startInVirtualTime(directory);
    spool.appendPackets(new Partition(0), List.of(new byte[300]), 0, 0, Spool.Limit.NONE);
    copiedPartitions = List.of(0);
    virtualScheduler.runForSeconds(1);
    assertThat(replayer.holdsExpiry(0)).isFalse();
    replayDamagedFile(spool, directory);

    assertThat(spool.isEmpty()).isTrue();
    assertThat(replayer.holdsExpiry(0)).isTrue();
    copiedPartitions = List.of();
    virtualScheduler.runForSeconds(2);
    assertThat(replayer.holdsExpiry(0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsExpiry_newDiskAndSilentNode_holdsUntilThatNodeAnswersOrIsRemoved(
      boolean isRemoved, @TempDir Path directory) throws IOException {
    copiedPartitions = List.of();
    nodeCount = 2;
    silentNodeId = 1;
    startInVirtualTime(directory);

    virtualScheduler.runForSeconds(3600);
    assertThat(replayer.holdsExpiry(0)).isTrue();
    assertThat(registry.get("offpay.gateway.awaited.node.id").gauge().value()).isEqualTo(1);

    if (isRemoved) {
      nodeCount = 1;
      client.updateTopology(createTopology(1));
    } else {
      silentNodeId = -1;
    }
    virtualScheduler.runForSeconds(2);
    assertThat(replayer.holdsExpiry(0)).isFalse();
    assertThat(registry.get("offpay.gateway.awaits.node").gauge().value()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "damage", "gateway removal"})
  void holdsExpiry_restartWithSilentNode_holdsUntilItAnswers(String event, @TempDir Path directory)
      throws IOException {
    copiedPartitions = List.of();
    nodeCount = 2;
    Spool spool = startInVirtualTime(directory);
    if (event.equals("damage")) {
      spool.appendPackets(new Partition(0), List.of(new byte[300]), 0, 0, Spool.Limit.NONE);
      virtualScheduler.runForSeconds(1);
      replayDamagedFile(spool, directory);
    } else if (event.equals("gateway removal")) {
      client.updateTopology(createTopology(2));
      virtualScheduler.runForSeconds(1);
      assertThat(replayer.holdsExpiry(0)).isFalse();
      virtualScheduler.runForSeconds(1);
    }
    replayer.close();
    silentNodeId = 1;

    startInVirtualTime(directory);
    virtualScheduler.runForSeconds(60);

    assertThat(replayer.holdsExpiry(0)).isTrue();
    silentNodeId = -1;
    virtualScheduler.runForSeconds(2);
    assertThat(replayer.holdsExpiry(0)).isFalse();
  }

  @Test
  void holdsExpiry_missesAdditionAndRemovalOfGateway_holdsUntilItsCopiesAreGone(
      @TempDir Path directory) throws IOException {
    copiedPartitions = List.of();
    startInVirtualTime(directory);
    assertThat(replayer.holdsExpiry(0)).isFalse();
    copiedPartitions = List.of(0);

    client.updateTopology(createTopology(1).revokeHolder("gateway-1"));

    assertThat(replayer.holdsExpiry(0)).isTrue();
    copiedPartitions = List.of();
    virtualScheduler.runForSeconds(2);
    assertThat(replayer.holdsExpiry(0)).isFalse();
  }

  @Test
  void holdsExpiry_backlogIsCopiedContinuously_holdsOnlyForFilesFromBeforeTheStart(
      @TempDir Path directory) throws IOException {
    copiedPartitions = List.of(Partition.UNOPENED.id());
    backlogFileIds = List.of(1L, 2L);
    startInVirtualTime(directory);

    backlogFileIds = List.of(2L, 3L);
    virtualScheduler.runForSeconds(2);
    assertThat(replayer.holdsExpiry(0)).isTrue();

    backlogFileIds = List.of(3L, 4L);
    virtualScheduler.runForSeconds(2);
    assertThat(replayer.holdsExpiry(0)).isFalse();
  }

  @Test
  void holdsExpiry_startsWithOutdatedTopology_waitsForShard0AndTheAddedNode(@TempDir Path directory)
      throws IOException {
    copiedPartitions = List.of();
    topologyRefresh = CompletableFuture.failedFuture(new IOException("shard 0 has no leader"));
    startInVirtualTime(directory);
    assertThat(replayer.holdsExpiry(0)).isTrue();

    nodeCount = 2;
    silentNodeId = 1;
    client.updateTopology(createTopology(1));
    topologyRefresh = CompletableFuture.completedFuture(null);
    virtualScheduler.runForSeconds(60);
    assertThat(replayer.holdsExpiry(0)).isTrue();

    silentNodeId = -1;
    virtualScheduler.runForSeconds(2);
    assertThat(replayer.holdsExpiry(0)).isFalse();
  }

  private void replayDamagedFile(Spool spool, Path directory) throws IOException {
    try (var files = Files.newDirectoryStream(directory, "*.spool")) {
      Files.writeString(files.iterator().next(), "damaged");
    }
    spool.startReplay(
        spool.budget,
        partition -> true,
        (partition, packets, receivedAtNanos, minReceivedAtMillis) ->
            CompletableFuture.completedFuture(List.of()));
    virtualScheduler.runForSeconds(1);
  }

  @Override
  public CompletableFuture<byte[]> call(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    if (isNodeDown || nodeId == silentNodeId) {
      return CompletableFuture.failedFuture(
          new RpcException(RpcException.Reason.UNREACHABLE, "the node is down"));
    }
    return CompletableFuture.completedFuture(
        Cbor.encode(new PacketCopyCall.Result(copiedPartitions, null, 0, backlogFileIds)));
  }

  @Override
  public void updateTopology(Topology topology) {}

  @Override
  public void close() {}

  private Spool startInVirtualTime(Path directory) throws IOException {
    registry = new SimpleMeterRegistry();
    Spool spool = new Spool(directory, 0, registry, virtualScheduler, () -> {});
    spool.budget = ByteBudget.createForHeap();
    client = new ShardClient(this, virtualScheduler, createTopology(1));
    replayer = new CopyReplayer(0, client, spool, () -> topologyRefresh);
    replayer.startPolling(copies -> CompletableFuture.completedFuture(true));
    virtualScheduler.runForSeconds(1);
    return spool;
  }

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

  private Topology createTopology(int gatewayCount) {
    Address address = new Address("host", 1);
    return new Topology(
        1,
        IntStream.range(0, nodeCount)
            .mapToObj(id -> new Topology.Node(id, address, "zone", 2))
            .toList(),
        IntStream.range(0, gatewayCount)
            .mapToObj(id -> new Topology.Gateway(id, address, address, 3))
            .toList(),
        List.of(new Topology.Shard(0, List.of(0), 0, Topology.ShardState.ACTIVE)),
        List.of());
  }
}
