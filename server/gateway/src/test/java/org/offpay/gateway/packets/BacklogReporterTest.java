package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.gateway.simulation.VirtualScheduler;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.NodeCaller;
import org.offpay.transport.Service;

class BacklogReporterTest {
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private int reportCount;
  private long backlogAgeNanos;

  private final class CountingNode implements NodeCaller {
    @Override
    public CompletableFuture<byte[]> call(
        int nodeId, Service service, ByteBuf request, long timeoutMillis) {
      request.release();
      reportCount++;
      return CompletableFuture.completedFuture(
          ShardFrames.encodeReportResult(scheduler.getWallClockTime().toEpochMilli()));
    }

    @Override
    public void updateTopology(Topology topology) {}

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @CsvSource({"12, 0, 60", "30, 0, 20", "120, 0, 6", "500, 0, 6", "120, 5, 60"})
  void sendReports_oneMinute_areRareOnlyInALargeClusterWithoutBacklog(
      int gatewayCount, int backlogAgeSeconds, int expectedCount) {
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
    new BacklogReporter(
        0,
        new ShardClient(new CountingNode(), scheduler, topology),
        new ShardTimes(),
        shard -> scheduler.getNowNanos() - backlogAgeNanos);
    scheduler.runForSeconds(5);
    reportCount = 0;
    backlogAgeNanos = TimeUnit.SECONDS.toNanos(backlogAgeSeconds);

    scheduler.runForSeconds(60);

    assertThat(reportCount).isEqualTo(expectedCount);
  }
}
