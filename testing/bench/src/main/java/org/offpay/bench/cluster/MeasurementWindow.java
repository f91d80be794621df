package org.offpay.bench.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.offpay.admin.ServerId.Kind;
import org.offpay.bench.report.Report.ShardFigures;
import org.offpay.bench.report.ResourceFigures;
import org.offpay.ledger.api.query.ShardState;

/** What a cluster used between the first scheduled send and the last verdict. */
public final class MeasurementWindow {
  private final ClusterMeter meter;
  private final List<ShardState> initialShards;
  private final long initialLedgerBytes;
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
  }

  public void markEnd() {
    endSample.complete(meter.sampleUsage());
  }

  public ResourceFigures computeFigures() {
    UsageSample start = startSample.join();
    UsageSample end = endSample.join();
    List<ShardFigures> shards = computeShardFigures();
    long paymentCount = shards.stream().mapToLong(ShardFigures::paymentCount).sum();
    double growthBytes = (double) meter.measureNodeFootprint().ledgerBytes() - initialLedgerBytes;
    UsageSample latest = meter.sampleUsage();
    return new ResourceFigures(
        end.computeCpuSeconds(Kind.GATEWAY, start),
        end.computeCpuSeconds(Kind.NODE, start),
        end.generatorCpuSeconds() - start.generatorCpuSeconds(),
        latest.computeMaxRssMib(Kind.NODE),
        latest.computeMaxRssMib(Kind.GATEWAY),
        paymentCount == 0 ? 0 : growthBytes / meter.getReplicaCount() / paymentCount,
        shards);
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
