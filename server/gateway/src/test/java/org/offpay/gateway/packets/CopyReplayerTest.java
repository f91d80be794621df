package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.cluster.config.Topology;
import org.offpay.gateway.simulation.VirtualScheduler;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.SpoolCodec;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.PacketCopyCall.CopyFile;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.NodeCaller;
import org.offpay.transport.Service;

class CopyReplayerTest {
  /** At one file for each poll, these would take over 8 minutes. */
  private static final long FILE_COUNT = 1_000;

  /** Offers each file of shard 0 once. */
  private static final class FakeNodes implements NodeCaller {
    final AtomicLong fetchCount = new AtomicLong();
    final Set<Long> deletedFileIds = ConcurrentHashMap.newKeySet();

    @Override
    public CompletableFuture<byte[]> call(
        int nodeId, Service service, ByteBuf request, long timeoutMillis) {
      PacketCopyCall call = Cbor.decode(ShardFrames.consumeRequest(request), PacketCopyCall.class);
      if (call.deletedFileId() != null) {
        deletedFileIds.add(call.deletedFileId());
      }
      long fileId = fetchCount.incrementAndGet();
      byte[] records = SpoolCodec.encodeCopies(List.of(new byte[fileId == FILE_COUNT ? 2 : 1]));
      CopyFile file = fileId <= FILE_COUNT ? new CopyFile(fileId, 0, records) : null;
      return CompletableFuture.completedFuture(
          Cbor.encode(new PacketCopyCall.Result(List.of(0), file, 0, List.of())));
    }

    @Override
    public void updateTopology(Topology topology) {}

    @Override
    public void close() {}
  }

  @Test
  void pollNodes_earlierFilesRemainUndecided_replaysTheLastWithoutFurtherPolls(
      @TempDir Path directory) throws IOException {
    VirtualScheduler scheduler = new VirtualScheduler();
    FakeNodes nodes = new FakeNodes();
    Topology topology = new FakeCluster(directory).getShardClient().getTopology();
    CopyReplayer.Target target =
        new CopyReplayer.Target() {
          @Override
          public boolean canReplay(Partition partition) {
            return true;
          }

          @Override
          public CompletableFuture<Boolean> replayCopies(
              Partition partition, List<byte[]> packets) {
            return CompletableFuture.completedFuture(packets.get(0).length == 2);
          }
        };

    new CopyReplayer(0, new ShardClient(nodes, scheduler, topology), scheduler, target).pollNodes();
    scheduler.runForSeconds(0);

    assertThat(nodes.deletedFileIds).containsExactly(FILE_COUNT);
  }
}
