package org.offpay.gateway.packets;

import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.offpay.gateway.spool.Spool;
import org.offpay.protocol.upload.UploadResult;

/** A pipeline with one crypto thread and a real spool, against a {@link FakeCluster}. */
public final class PipelineFixture implements AutoCloseable {
  public final MeterRegistry registry = new SimpleMeterRegistry();
  public final Spool spool;
  public final PacketPipeline pipeline;
  private final CryptoWorkers workers = new CryptoWorkers(1);

  public PipelineFixture(Cluster cluster, Path directory, long maxPartitionBytes)
      throws IOException {
    spool = new Spool(directory.resolve("spool"), maxPartitionBytes, registry);
    pipeline = new PacketPipeline(cluster, workers, spool, 1 << 14, registry);
  }

  /** Fills the verification queue until the returned future is completed. */
  public CompletableFuture<Void> overloadWorkers() {
    CompletableFuture<Void> gate = new CompletableFuture<>();
    Semaphore release = new Semaphore(0);
    gate.thenRun(release::release);
    workers.queueBatch(CryptoWorkers.Stage.SIGN, 1, release::acquireUninterruptibly);
    workers.queueBatch(CryptoWorkers.Stage.SIGN, 1_000_000, () -> {});
    return gate;
  }

  public static void waitUntil(BooleanSupplier condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(5))
        .until(condition::getAsBoolean);
  }

  List<UploadResult> uploadPackets(List<byte[]> packets) {
    return pipeline.uploadPackets(packets).orTimeout(60, TimeUnit.SECONDS).join();
  }

  public double getUploadCount(String handling) {
    return registry.counter("offpay.gateway.uploads", "handling", handling).count();
  }

  @Override
  public void close() throws IOException {
    spool.close();
    workers.close();
  }
}
