package org.offpay.node;

import java.io.File;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.offpay.io.CriticalThreads;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.placement.NodeLoad;
import org.offpay.ledgerclient.placement.NodeLoad.ReplicaLoad;
import org.offpay.ledgerclient.shard.ReplicaStatus;
import org.offpay.storage.StoreLimits;
import org.offpay.transport.RpcException;
import org.offpay.transport.Service;
import org.offpay.transport.ServiceHandler;

/** Samples a node's {@link NodeLoad} on its own thread, so that no call waits for the disk. */
final class LoadMeter implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MILLIS = 2_000;
  private static final Duration CPU_WINDOW = Duration.ofSeconds(10);
  private static final Duration PAYMENT_WINDOW = Duration.ofHours(1);

  /** Measuring the directories takes at most a hundredth of one core, whatever they hold. */
  private static final int WALK_INTERVAL_RATIO = 100;

  /** The rate of a counter, with exponentially less weight on older samples. */
  private static final class MovingRate {
    private final double windowSeconds;
    private double previousValue = Double.NaN;
    private double weightedIncrease;
    private double weightedSeconds;

    MovingRate(Duration window) {
      windowSeconds = (double) window.toSeconds();
    }

    /** Returns the rate per second. The intervals next to a {@code value} of NaN do not count. */
    double addSample(double value, double elapsedSeconds) {
      double increase = value - previousValue;
      previousValue = value;
      if (increase >= 0) {
        double decay = Math.exp(-elapsedSeconds / windowSeconds);
        weightedIncrease = weightedIncrease * decay + increase;
        weightedSeconds = weightedSeconds * decay + elapsedSeconds;
      }
      return weightedSeconds > 0 ? weightedIncrease / weightedSeconds : 0;
    }
  }

  private final int nodeId;
  private final DataDirectory dataDirectory;
  private final HostedReplicas replicas;
  private final long allowanceLimitBytes;
  private final ScheduledExecutorService scheduler = CriticalThreads.createScheduler("load-meter");
  private volatile byte[] encodedLoad = new byte[0];

  // Confined to the scheduler's thread.
  private final MovingRate cpuRate = new MovingRate(CPU_WINDOW);
  private final Map<Integer, MovingRate> paymentRatesByShard = new HashMap<>();
  private final Map<Integer, Long> diskBytesByShard = new HashMap<>();
  private long previousSampleNanos = System.nanoTime();
  private long nextWalkNanos = System.nanoTime();

  LoadMeter(
      int nodeId, DataDirectory dataDirectory, HostedReplicas replicas, long allowanceLimitBytes) {
    this.nodeId = nodeId;
    this.dataDirectory = dataDirectory;
    this.replicas = replicas;
    this.allowanceLimitBytes = allowanceLimitBytes;
    scheduler.scheduleWithFixedDelay(
        this::sampleLoad, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the handler of {@link Service#NODE_LOAD}. */
  ServiceHandler createService() {
    return (caller, request) -> {
      if (encodedLoad.length == 0) {
        throw new RpcException(RpcException.Reason.OVERLOADED, "the load is not measured yet");
      }
      return CompletableFuture.completedFuture(encodedLoad);
    };
  }

  private void sampleLoad() {
    long nowNanos = System.nanoTime();
    double elapsedSeconds = (nowNanos - previousSampleNanos) / 1e9;
    previousSampleNanos = nowNanos;
    List<ReplicaStatus> statuses = replicas.listStatuses();
    List<Integer> shards = statuses.stream().map(ReplicaStatus::shard).toList();
    paymentRatesByShard.keySet().retainAll(shards);
    measureDirectories(shards);

    List<ReplicaLoad> loads = new ArrayList<>();
    for (ReplicaStatus status : statuses) {
      int shard = status.shard();
      // The count of a replica that is catching up jumps.
      double paymentCount = status.caughtUp() ? (double) status.paymentCount() : Double.NaN;
      loads.add(
          new ReplicaLoad(
              shard,
              diskBytesByShard.getOrDefault(shard, 0L),
              replicas
                  .findReplica(shard)
                  .map(replica -> replica.getState().liveAllowanceCount())
                  .orElse(0L),
              paymentRatesByShard
                  .computeIfAbsent(shard, unused -> new MovingRate(PAYMENT_WINDOW))
                  .addSample(paymentCount, elapsedSeconds)));
    }
    double cpuSeconds =
        ProcessHandle.current()
            .info()
            .totalCpuDuration()
            .map(duration -> duration.toNanos() / 1e9)
            .orElse(Double.NaN);
    File volume = dataDirectory.getPath().toFile();
    Runtime runtime = Runtime.getRuntime();
    encodedLoad =
        Cbor.encode(
            new NodeLoad(
                nodeId,
                volume.getUsableSpace(),
                volume.getTotalSpace(),
                allowanceLimitBytes,
                StoreLimits.getMaxReplicaCount(runtime.maxMemory()),
                runtime.availableProcessors(),
                cpuRate.addSample(cpuSeconds, elapsedSeconds),
                loads));
  }

  private void measureDirectories(List<Integer> shards) {
    long startNanos = System.nanoTime();
    diskBytesByShard.keySet().retainAll(shards);
    if (startNanos - nextWalkNanos >= 0) {
      for (int shard : shards) {
        diskBytesByShard.put(
            shard, DiskUsage.sumFileSizes(dataDirectory.getReplicaDirectory(shard).path(), "**"));
      }
      long waitNanos = (System.nanoTime() - startNanos) * WALK_INTERVAL_RATIO;
      // A walk that a slow disk or a pause has prolonged must not hide a download's progress.
      nextWalkNanos = startNanos + Math.min(waitNanos, TimeUnit.MINUTES.toNanos(1));
    }
  }

  @Override
  public void close() {
    scheduler.shutdown();
  }
}
