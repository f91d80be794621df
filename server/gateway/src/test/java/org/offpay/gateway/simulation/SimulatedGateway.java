package org.offpay.gateway.simulation;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.packets.Cluster;
import org.offpay.gateway.packets.Intake;
import org.offpay.gateway.packets.ShardFrames;
import org.offpay.gateway.packets.UploadAnswer;
import org.offpay.gateway.spool.NodeCopies;
import org.offpay.gateway.spool.Spool;
import org.offpay.gateway.spool.SpoolReader;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.protocol.PacketHeader;
import org.offpay.transport.NodeCaller;
import org.offpay.transport.RpcException;
import org.offpay.transport.Scheduler;
import org.offpay.transport.Service;

/** One run of a gateway process: the real budget, intake, spool, copies and shard client. */
final class SimulatedGateway implements Cluster, NodeCaller, Scheduler {
  private static final OnlineKeys KEYS =
      OnlineKeys.generateThrowaway(NativeCryptoProvider.INSTANCE);

  /** What the smallest heap gives. */
  private static final long BUDGET_BYTES = 96 << 20;

  /** How long the transport takes to notice a silent node. */
  private static final long SILENCE_MILLIS = 600;

  final int id;
  final int packetsPerSecond;

  /** The shards that get this gateway's calls, but whose responses are lost. */
  final Set<Integer> silentShards = new HashSet<>();

  boolean isRunning = true;

  private final Set<Long> journaledIds = new HashSet<>();
  private final Set<Long> overflowIds = new HashSet<>();
  private final SpoolReader journalReader;
  private final SpoolReader overflowReader;
  private final VirtualScheduler scheduler;
  private final List<SimulatedShard> shards;
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final ByteBudget budget = new ByteBudget(BUDGET_BYTES, this::getNowNanos);
  private final ShardClient client;
  private final Spool spool;
  private final Intake intake;

  SimulatedGateway(
      int id,
      int packetsPerSecond,
      VirtualScheduler scheduler,
      List<SimulatedShard> shards,
      Topology topology,
      Path spoolDirectory) {
    this.id = id;
    this.packetsPerSecond = packetsPerSecond;
    this.scheduler = scheduler;
    this.shards = shards;
    client = new ShardClient(this, this, topology);
    budget.registerMetrics(registry);
    try {
      spool =
          new Spool(
              spoolDirectory, 64 << 20, registry, new Spool.Threads(this, this, this, () -> {}));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    journalReader = new SpoolReader(spoolDirectory, "{shard,un}*.spool");
    overflowReader = new SpoolReader(spoolDirectory, "refused*.spool");
    SimulatedCpu cpu = new SimulatedCpu(this, packetsPerSecond);
    NodeCopies copies = new NodeCopies(id, client, this, new Random(id));
    intake = new Intake(this, cpu, cpu, spool, copies, 1 << 15, registry);
    intake.startCopyReplay(id);
  }

  /** Returns whether a file of the journal holds the payment, or held it at an earlier call. */
  boolean hasJournaled(long paymentId) {
    return containsPayment(journalReader, journaledIds, paymentId);
  }

  boolean hasOverflowed(long paymentId) {
    return containsPayment(overflowReader, overflowIds, paymentId);
  }

  private static boolean containsPayment(SpoolReader reader, Set<Long> readIds, long paymentId) {
    if (!readIds.contains(paymentId)) {
      reader.readNewPackets().forEach(packet -> readIds.add(SimulatedCpu.getId(packet)));
    }
    return readIds.contains(paymentId);
  }

  double getMetric(String name, String... tags) {
    return registry.counter("offpay.gateway." + name, tags).count();
  }

  boolean reachesAllShards() {
    return registry.get("offpay.gateway.unreachable.shards").gauge().value() == 0;
  }

  /** Holds a lease for the size of real packets, as the listeners do. */
  void uploadPackets(List<byte[]> packets, long timeoutMillis, Consumer<UploadAnswer> sender) {
    ByteBudget.Lease lease =
        budget.tryReserve(WorkClass.UPLOAD, (long) packets.size() * PacketHeader.PACKET_LENGTH);
    if (lease == null) {
      UploadAnswer refusal = intake.refuseUpload(packets);
      scheduler.scheduleAfterMillis(10, () -> sender.accept(refusal));
      return;
    }
    intake.submitUpload(
        packets,
        timeoutMillis,
        answer -> {
          lease.release();
          sender.accept(answer);
        });
  }

  /** Returns whether nothing is spooled, in progress or charged. */
  boolean isIdle() {
    return spool.isEmpty()
        && registry.get("offpay.gateway.packets.active").gauge().value() == 0
        && registry.get("offpay.gateway.budget.used.ratio").gauges().stream()
            .map(Gauge::value)
            .allMatch(ratio -> ratio == 0);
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

  /** Node {@code nodeId} leads the shard with the same number. */
  @Override
  public CompletableFuture<byte[]> call(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    if (service == Service.STATUS) {
      return CompletableFuture.completedFuture(
          Cbor.encode(new NodeStatus(nodeId, 0, List.of(shards.get(nodeId).getStatus(nodeId)), 0)));
    }
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    boolean isSilent = silentShards.contains(nodeId);
    scheduleTask(
        () -> {
          if (!response.isDone()) {
            response.completeExceptionally(
                new RpcException(
                    isSilent ? RpcException.Reason.UNRESPONSIVE : RpcException.Reason.TIMEOUT,
                    "no response"));
          }
        },
        TimeUnit.MILLISECONDS.toNanos(isSilent ? SILENCE_MILLIS : timeoutMillis));
    shards
        .get(nodeId)
        .receiveCall(service, ShardFrames.consumeRequest(request))
        .whenComplete(
            (bytes, error) -> {
              if (!isSilent) {
                execute(
                    error == null
                        ? () -> response.complete(bytes)
                        : () -> response.completeExceptionally(error));
              }
            });
    return response;
  }

  @Override
  public void updateTopology(Topology topology) {}

  @Override
  public void close() {}

  @Override
  public long getNowNanos() {
    return scheduler.getNowNanos();
  }

  @Override
  public Instant getWallClockTime() {
    return scheduler.getWallClockTime();
  }

  @Override
  public void scheduleTask(Runnable task, long delayNanos) {
    scheduler.scheduleTask(
        () -> {
          if (isRunning) {
            task.run();
          }
        },
        delayNanos);
  }
}
