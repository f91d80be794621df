package org.offpay.bench.cluster;

import static org.offpay.bench.history.HistoryClock.MICROS_PER_SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ServerId.Kind;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.report.Report.ShardFigures;
import org.offpay.bench.report.ResourceFigures;
import org.offpay.bench.report.WorkCosts;
import org.offpay.ledger.api.query.ShardState;

/** What a cluster used between the first scheduled send and the last verdict. */
public final class MeasurementWindow {
  private final ClusterMeter meter;
  private final List<ShardState> initialShards;
  private final long initialLedgerBytes;
  private final CompletableFuture<ServerSampler> sampler = new CompletableFuture<>();
  private final CompletableFuture<Double> endSeconds = new CompletableFuture<>();
  private final CompletableFuture<UsageSample> startSample = new CompletableFuture<>();
  private final CompletableFuture<UsageSample> endSample = new CompletableFuture<>();

  /** Reads the counters that do not change while the cluster is idle. */
  public MeasurementWindow(ClusterMeter meter) {
    this.meter = meter;
    initialShards = meter.readShards().join();
    initialLedgerBytes = meter.measureNodeFootprint().ledgerBytes();
  }

  /** Samples in the background, because a server that is down must not delay the load. */
  public void markStart() {
    startSample.completeAsync(meter::sampleUsage);
    sampler.complete(new ServerSampler(meter, HistoryClock.getMicros()));
    sampler.join().sampleServers(/* skipsBusy= */ true);
  }

  /** Samples the servers once a second from {@link #markStart} on, until {@link #markEnd}. */
  public void sampleUntilEnd() throws InterruptedException {
    ServerSampler started = sampler.join();
    for (long micros = HistoryClock.getMicros();
        !endSeconds.isDone();
        micros += MICROS_PER_SECOND) {
      started.sampleServers(/* skipsBusy= */ true);
      HistoryClock.sleepUntil(micros + MICROS_PER_SECOND);
    }
  }

  public void markEnd() {
    endSeconds.complete(sampler.join().getElapsedSeconds());
    sampler.join().sampleServers(/* skipsBusy= */ false);
    endSample.complete(meter.sampleUsage());
  }

  /** Reads the servers' counts once the slow phones have ended too. */
  public void markDrained() {
    sampler.join().sampleServers(/* skipsBusy= */ false).join();
  }

  /** Takes the {@code costs} of the work, unless the run did no cryptography. */
  public ResourceFigures computeFigures(@Nullable WorkCosts costs) {
    UsageSample start = startSample.join();
    UsageSample end = endSample.join();
    List<ShardFigures> shards = computeShardFigures();
    long paymentCount = shards.stream().mapToLong(ShardFigures::paymentCount).sum();
    double growthBytes = (double) meter.measureNodeFootprint().ledgerBytes() - initialLedgerBytes;
    UsageSample latest = meter.sampleUsage();
    return new ResourceFigures(
        computeCpuSeconds(Kind.GATEWAY),
        computeCpuSeconds(Kind.NODE),
        end.generatorCpuSeconds() - start.generatorCpuSeconds(),
        latest.computeMaxRssMib(Kind.NODE),
        latest.computeMaxRssMib(Kind.GATEWAY),
        paymentCount == 0 ? 0 : growthBytes / meter.getReplicaCount() / paymentCount,
        shards,
        sampler.join().computeActivity(endSeconds.join()),
        costs);
  }

  /** The operating system also counts what a local server uses while it cannot answer. */
  private double computeCpuSeconds(Kind kind) {
    return meter.isLocal()
        ? endSample.join().computeCpuSeconds(kind, startSample.join())
        : sampler.join().sumCpuSeconds(kind, endSeconds.join());
  }

  private List<ShardFigures> computeShardFigures() {
    List<ShardFigures> figures = new ArrayList<>();
    for (ShardState state : meter.readShards().exceptionally(shardDown -> List.of()).join()) {
      long paymentCount = state.paymentCount();
      long creditCount = state.creditCount();
      if (state.shard() < initialShards.size()) {
        paymentCount -= initialShards.get(state.shard()).paymentCount();
        creditCount -= initialShards.get(state.shard()).creditCount();
      }
      figures.add(new ShardFigures(state.shard(), paymentCount, creditCount));
    }
    return figures;
  }
}
