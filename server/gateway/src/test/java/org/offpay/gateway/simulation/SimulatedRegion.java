package org.offpay.gateway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.packets.Cluster;
import org.offpay.gateway.packets.PacketPipeline;
import org.offpay.gateway.packets.TestSender;
import org.offpay.gateway.spool.Spool;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.upload.UploadCodec;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.protocol.upload.UploadResult.Undecided;

/** Real pipelines, spools and shard clients between simulated phones and a simulated shard. */
final class SimulatedRegion {
  private static final OnlineKeys KEYS =
      OnlineKeys.generateThrowaway(NativeCryptoProvider.INSTANCE);
  private static final int MAX_REQUEST_PACKETS = 64;

  final VirtualScheduler scheduler = new VirtualScheduler();
  final SimulatedShard shard = new SimulatedShard(scheduler);
  final List<Gateway> gateways = new ArrayList<>();
  final List<Long> latenciesMillis = new ArrayList<>();
  double disconnectFraction;
  int createdCount;
  int refusedCount;

  private final Path directory;
  private final Random random;
  private int uploadsPerSecond;

  SimulatedRegion(Path directory, long seed) {
    this.directory = directory;
    random = new Random(seed);
    scheduler.execute(this::startRequest);
  }

  void addGateways(int count, int packetsPerSecond) throws IOException {
    Topology topology = createTopology(gateways.size() + count);
    gateways.forEach(gateway -> gateway.client.updateTopology(topology));
    for (int index = 0; index < count; index++) {
      gateways.add(
          new Gateway(gateways.size(), topology, new SimulatedCpu(scheduler, packetsPerSecond)));
    }
  }

  /** Offers new payments, checks the reports each second, and returns the receipts a second. */
  double runLoad(int newUploadsPerSecond, int seconds) {
    uploadsPerSecond = newUploadsPerSecond;
    latenciesMillis.clear();
    refusedCount = 0;
    gateways.forEach(gateway -> gateway.receiptCount = 0);
    for (int second = 0; second < seconds; second++) {
      scheduler.runForSeconds(1);
      gateways.forEach(Gateway::checkReport);
    }
    return gateways.stream().mapToDouble(gateway -> gateway.receiptCount).sum() / seconds;
  }

  /** Returns how many packets the gateways have taken over and the shard has not decided. */
  long countUndecidedSpooled() {
    return gateways.stream().mapToLong(gateway -> gateway.spooledAtMillisById.size()).sum();
  }

  long getP99Millis() {
    return latenciesMillis.stream()
        .sorted()
        .skip(latenciesMillis.size() * 99L / 100)
        .findFirst()
        .orElseThrow();
  }

  /** Sends full requests of junk without pause. */
  void startJunkConnection(Gateway gateway) {
    gateway.uploadPackets(
        random
            .longs(UploadCodec.MAX_PACKET_COUNT, Long.MIN_VALUE, 0)
            .mapToObj(SimulatedCpu::createPacket)
            .toList(),
        true,
        (results, retryAfterSeconds) -> scheduler.execute(() -> startJunkConnection(gateway)));
  }

  private void startRequest() {
    int packetCount = 1 + random.nextInt(MAX_REQUEST_PACKETS);
    if (uploadsPerSecond > 0) {
      sendAttempt(
          LongStream.range(createdCount, createdCount + packetCount)
              .mapToObj(SimulatedCpu::createPacket)
              .toList(),
          scheduler.getNowMillis(),
          random.nextDouble() >= disconnectFraction);
      createdCount += packetCount;
    }
    scheduler.scheduleTask(
        this::startRequest,
        (long) (random.nextExponential() * 1e9 * packetCount / Math.max(1_000, uploadsPerSecond)));
  }

  private void sendAttempt(List<byte[]> packets, long startMillis, boolean isConnected) {
    Gateway gateway = gateways.get(random.nextInt(gateways.size()));
    long sentMillis = scheduler.getNowMillis();
    gateway.uploadPackets(
        packets,
        isConnected,
        (results, retryAfterSeconds) -> {
          List<byte[]> remaining = new ArrayList<>();
          for (int index = 0; index < packets.size(); index++) {
            if (results.get(index) instanceof Undecided undecided) {
              remaining.add(packets.get(index));
              refusedCount += undecided == Undecided.RETRY ? 1 : 0;
              if (undecided == Undecided.PENDING || !isConnected) {
                gateway.spooledAtMillisById.putIfAbsent(
                    (int) SimulatedCpu.getId(packets.get(index)), sentMillis);
              }
            }
          }
          gateway.receiptCount += packets.size() - remaining.size();
          if (remaining.isEmpty()) {
            latenciesMillis.add(scheduler.getNowMillis() - startMillis);
          } else if (isConnected) {
            scheduler.scheduleTask(
                () -> sendAttempt(remaining, startMillis, true),
                (long) ((retryAfterSeconds + 4 * random.nextDouble()) * 1e9));
          }
        });
  }

  private static Topology createTopology(int gatewayCount) {
    return new Topology(
        1,
        List.of(new Topology.Node(0, new Address("node", 1), "zone", 2)),
        IntStream.range(0, gatewayCount)
            .mapToObj(
                id ->
                    new Topology.Gateway(
                        id, new Address("gateway" + id, 1), new Address("gateway" + id, 2), 3))
            .toList(),
        List.of(new Topology.Shard(0, List.of(0), 0, Topology.ShardState.ACTIVE)),
        List.of());
  }

  final class Gateway implements Cluster {
    int receiptCount;

    private final int id;
    private final ShardClient client;
    private final PacketPipeline pipeline;
    private final Map<Integer, Long> spooledAtMillisById = new HashMap<>();

    Gateway(int id, Topology topology, SimulatedCpu cpu) throws IOException {
      this.id = id;
      client = new ShardClient(shard, scheduler, topology);
      MeterRegistry registry = new SimpleMeterRegistry();
      Spool spool =
          new Spool(
              Files.createTempDirectory(directory, "spool"),
              64 << 20,
              registry,
              scheduler,
              () -> {});
      pipeline =
          new PacketPipeline(
              id, this, cpu, cpu, spool, ByteBudget.createForHeap(), 1 << 14, registry);
    }

    @Override
    public OnlineKeys getKeys() {
      return KEYS;
    }

    @Override
    public ShardClient getShardClient() {
      return client;
    }

    @Override
    public CompletableFuture<?> confirmDocuments(long timeoutMillis) {
      return CompletableFuture.completedFuture(null);
    }

    /** Returns the virtual time up to which this gateway lets expiry advance. */
    long getExpiryLimitMillis() {
      return shard.reportedMillisByGatewayId.getOrDefault(id, 0L) - SimulatedShard.EPOCH_MILLIS;
    }

    private void checkReport() {
      spooledAtMillisById.keySet().removeIf(shard.decidedIds::get);
      assertThat(getExpiryLimitMillis())
          .isLessThanOrEqualTo(
              spooledAtMillisById.values().stream().reduce(scheduler.getNowMillis(), Math::min));
    }

    private void uploadPackets(
        List<byte[]> packets, boolean isConnected, BiConsumer<List<UploadResult>, Long> handler) {
      pipeline.submitUpload(packets, new TestSender(isConnected, handler));
    }
  }
}
