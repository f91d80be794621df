package org.offpay.gateway.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.gateway.spool.SpoolDriver.createPackets;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.gateway.packets.ShardFrames;
import org.offpay.gateway.simulation.VirtualScheduler;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.NodeCaller;
import org.offpay.transport.Service;

class NodeCopiesTest implements NodeCaller {
  private static final Partition SHARD = new Partition(0);
  private static final List<String> ZONES = List.of("east", "west", "west");

  private record Call(int nodeId, PacketCopyCall content, CompletableFuture<byte[]> response) {}

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final List<Call> calls = new ArrayList<>();
  private final NodeCopies copies =
      new NodeCopies(
          0, new ShardClient(this, scheduler, createTopology()), scheduler, new Random(1));

  @Test
  void storePackets_manyUploadsAndSilentNodes_boundsTheCallsAndOmitsItsOwnZone() {
    for (int number = 0; number < 1_000; number++) {
      copies.storePackets(SHARD, createPackets(number, 1));
      scheduler.runForSeconds(1);
    }

    assertThat(calls)
        .hasSize(2 * NodeCopies.MAX_RUNNING_BATCHES)
        .allMatch(call -> ZONES.get(call.nodeId()).equals("west"));
    assertThat(copies.storePackets(SHARD, createPackets(1_000, 200, 60_000)))
        .isCompletedWithValue(false);
  }

  @Test
  void storePackets_repeatedDuringAndAfterItsCall_makesOneCopy() {
    CompletableFuture<Boolean> first = copies.storePackets(SHARD, createPackets(0, 3));
    scheduler.runForSeconds(0);
    CompletableFuture<Boolean> second = copies.storePackets(SHARD, createPackets(0, 3));
    assertThat(second).isNotDone();

    calls.get(0).response().complete(new byte[0]);
    scheduler.runForSeconds(1);

    assertThat(List.of(first, second, copies.storePackets(SHARD, createPackets(1, 1))))
        .allMatch(result -> result.getNow(false));
    assertThat(calls).hasSize(1);
  }

  @Test
  void leasePackets_untilCompletion_renewsAndThenDeletesTheFile() {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    copies.leasePackets(createPackets(0, 3), completion);
    scheduler.runForSeconds(0);
    long fileId = calls.get(0).content().store().fileId();
    calls.get(0).response().complete(new byte[0]);

    scheduler.runForSeconds(1);
    completion.complete(null);
    scheduler.runForSeconds(5);

    PacketCopyCall.Backlog renewal = new PacketCopyCall.Backlog(List.of(fileId), List.of());
    assertThat(calls.subList(1, calls.size()))
        .map(call -> call.content().backlog())
        .containsExactly(renewal, renewal, new PacketCopyCall.Backlog(List.of(), List.of(fileId)));
  }

  @Override
  public CompletableFuture<byte[]> call(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    PacketCopyCall content = Cbor.decode(ShardFrames.consumeRequest(request), PacketCopyCall.class);
    calls.add(new Call(nodeId, content, new CompletableFuture<>()));
    return calls.get(calls.size() - 1).response();
  }

  @Override
  public void updateTopology(Topology topology) {}

  @Override
  public void close() {}

  private static Topology createTopology() {
    return new Topology(
        1,
        IntStream.range(0, ZONES.size())
            .mapToObj(id -> new Topology.Node(id, new Address("node" + id, 1), ZONES.get(id), 2))
            .toList(),
        List.of(
            new Topology.Gateway(0, new Address("gateway", 1), new Address("gateway", 2), 3)
                .withZone("east")),
        List.of(new Topology.Shard(0, List.of(0), 0, Topology.ShardState.ACTIVE)),
        List.of());
  }
}
