package org.offpay.gateway.packets;

import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.offpay.crypto.CryptoWorkers;
import org.offpay.crypto.Workers;
import org.offpay.gateway.spool.Partition;
import org.offpay.gateway.spool.Spool;
import org.offpay.protocol.upload.UploadResult;

/** An intake with one crypto thread and a real spool, against a {@link FakeCluster}. */
public final class IntakeFixture implements Workers, AutoCloseable {

  public final MeterRegistry registry = new SimpleMeterRegistry();
  public final Spool spool;
  public final Intake intake;

  volatile boolean canStoreCopies = true;
  private final AtomicInteger jobCount = new AtomicInteger();
  private final CryptoWorkers workers = new CryptoWorkers(1);

  public IntakeFixture(Cluster cluster, Path directory, long maxPartitionBytes) throws IOException {
    this(cluster, directory, maxPartitionBytes, PacketCrypto.REAL);
  }

  IntakeFixture(Cluster cluster, Path directory, long maxPartitionBytes, PacketCrypto crypto)
      throws IOException {
    this(
        cluster,
        crypto,
        registry -> Spool.open(directory.resolve("spool"), maxPartitionBytes, registry));
  }

  public interface SpoolFactory {
    Spool openSpool(MeterRegistry registry) throws IOException;
  }

  public IntakeFixture(Cluster cluster, PacketCrypto crypto, SpoolFactory spoolFactory)
      throws IOException {
    spool = spoolFactory.openSpool(registry);
    intake =
        new Intake(
            cluster,
            this,
            crypto,
            spool,
            (partition, packets) -> CompletableFuture.completedFuture(canStoreCopies),
            1 << 14,
            registry);
  }

  /**
   * Blocks the crypto thread, with a batch waiting for it, until the returned future is completed.
   */
  public CompletableFuture<Void> overloadWorkers() {
    CompletableFuture<Void> gate = new CompletableFuture<>();
    Semaphore release = new Semaphore(0);
    gate.thenRun(release::release);
    workers.execute(release::acquireUninterruptibly);

    int initialJobCount = jobCount.get();
    startUpload(List.of(UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8)));
    waitUntil(() -> jobCount.get() > initialJobCount);
    return gate;
  }

  @Override
  public int getThreadCount() {
    return workers.getThreadCount();
  }

  @Override
  public void queueWork(long estimatedMicros, Runnable work) {
    jobCount.incrementAndGet();
    workers.queueWork(estimatedMicros, work);
  }

  public static void waitUntil(BooleanSupplier condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(5))
        .until(condition::getAsBoolean);
  }

  List<UploadResult> uploadPackets(List<byte[]> packets) {
    return startUpload(packets).orTimeout(60, TimeUnit.SECONDS).join();
  }

  CompletableFuture<List<UploadResult>> startUpload(List<byte[]> packets) {
    CompletableFuture<List<UploadResult>> response = new CompletableFuture<>();
    intake.submitUpload(
        packets, Intake.DEFAULT_TIMEOUT_MILLIS, answer -> response.complete(answer.results()));
    return response;
  }

  CompletableFuture<UploadAnswer> startUpload(List<byte[]> packets, long timeoutMillis) {
    CompletableFuture<UploadAnswer> answer = new CompletableFuture<>();
    intake.submitUpload(packets, timeoutMillis, answer::complete);
    return answer.orTimeout(60, TimeUnit.SECONDS);
  }

  /** Returns whether a node may delete its copy of {@code packets}, which are of shard 0. */
  boolean replayCopies(List<byte[]> packets) {
    return CompletableFuture.completedFuture(new Partition(0))
        .thenComposeAsync(
            partition -> intake.getReplayTarget().replayCopies(partition, packets),
            spool.getOwner())
        .join();
  }

  public double getSpoolBytes(String partition) {
    return registry.find("offpay.gateway.spool.size").tag("partition", partition).gauges().stream()
        .mapToDouble(Gauge::value)
        .sum();
  }

  double getActiveCount() {
    return registry.get("offpay.gateway.packets.active").gauge().value();
  }

  public double getUploadCount(String handling) {
    return registry.counter("offpay.gateway.uploads", "handling", handling).count();
  }

  @Override
  public void close() throws IOException {
    intake.close();
    spool.close();
    workers.close();
  }
}
