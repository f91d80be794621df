package org.offpay.gateway.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;

/** Real gateways between simulated phones and simulated shards, in virtual time. */
final class SimulatedRegion {
  final VirtualScheduler scheduler = new VirtualScheduler();
  final List<SimulatedShard> shards;
  final List<SimulatedGateway> gateways = new ArrayList<>();
  final SimulatedPhones phones;

  private final Path directory;

  SimulatedRegion(Path directory, int shardCount, Random random) {
    this.directory = directory;
    shards = Stream.generate(() -> new SimulatedShard(scheduler)).limit(shardCount).toList();
    phones = new SimulatedPhones(scheduler, random, shards, gateways);
  }

  void addGateways(int count, int packetsPerSecond) {
    Topology topology = createTopology(gateways.size() + count);
    gateways.forEach(gateway -> gateway.getShardClient().updateTopology(topology));
    for (int index = 0; index < count; index++) {
      gateways.add(startGateway(gateways.size(), packetsPerSecond, topology));
    }
  }

  /** Replaces a gateway's process with a new one, which keeps only the spool. */
  void restartGateway(int id) {
    SimulatedGateway previous = gateways.get(id);
    previous.isRunning = false;
    gateways.set(id, startGateway(id, previous.packetsPerSecond, createTopology(gateways.size())));
  }

  /** Offers new payments, and returns the receipts a second. */
  double runLoad(int uploadsPerSecond, int seconds) {
    phones.uploadsPerSecond = uploadsPerSecond;
    phones.latenciesMillis.clear();
    phones.refusedCount = 0;
    Arrays.fill(phones.receiptCountsByGatewayId, 0);
    for (int second = 0; second < seconds; second++) {
      scheduler.runForSeconds(1);
      phones.openPromises.removeIf(promise -> isDecided(promise.payment()));
      phones.acceptedPromises.removeIf(promise -> isDecided(promise.payment()));
    }
    return (double) Arrays.stream(phones.receiptCountsByGatewayId).sum() / seconds;
  }

  boolean isDecided(SimulatedPhones.Payment payment) {
    return shards.get(payment.shard).decidedAtMillisById.containsKey(payment.id);
  }

  /** Returns the longest time from a {@code pending} answer's upload to the payment's receipt. */
  long getMaxReceiptDelayMillis() {
    return phones.payments.stream()
        .filter(payment -> payment.firstPendingMillis != SimulatedPhones.NEVER)
        .mapToLong(payment -> payment.firstReceiptMillis - payment.firstPendingMillis)
        .max()
        .orElse(0);
  }

  long getP99Millis() {
    return phones.latenciesMillis.stream()
        .sorted()
        .skip(phones.latenciesMillis.size() * 99L / 100)
        .findFirst()
        .orElseThrow();
  }

  private SimulatedGateway startGateway(int id, int packetsPerSecond, Topology topology) {
    try {
      Path spool = Files.createDirectories(directory.resolve("spool-" + id));
      return new SimulatedGateway(id, packetsPerSecond, scheduler, shards, topology, spool);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Topology createTopology(int gatewayCount) {
    return new Topology(
        1,
        IntStream.range(0, shards.size())
            .mapToObj(id -> new Topology.Node(id, new Address("node" + id, 1), "zone", 2))
            .toList(),
        IntStream.range(0, gatewayCount)
            .mapToObj(
                id ->
                    new Topology.Gateway(
                        id, new Address("gateway" + id, 1), new Address("gateway" + id, 2), 3))
            .toList(),
        IntStream.range(0, shards.size())
            .mapToObj(id -> new Topology.Shard(id, List.of(id), id, Topology.ShardState.ACTIVE))
            .toList(),
        List.of());
  }
}
