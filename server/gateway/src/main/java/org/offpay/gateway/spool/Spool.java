package org.offpay.gateway.spool;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.offpay.io.CriticalThreads;
import org.offpay.io.DirectoryLock;

/**
 * Keeps undecided packets on disk, still sealed, and replays them until they are decided, across
 * restarts. Thread-safe; one thread does all of its I/O.
 */
public final class Spool implements AutoCloseable {
  /** What the partitions of one spool share. */
  record Environment(
      Path directory,
      long maxPartitionBytes,
      ScheduledExecutorService ioThread,
      AtomicLong nextSequence,
      CompletableFuture<Replayer> replayer,
      Counter errorCounter) {
    void scheduleTask(Runnable task, long delayMillis) {
      ioThread.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  private final Map<Partition, PartitionSpool> partitions = new ConcurrentHashMap<>();
  private final Environment environment;
  private final MeterRegistry registry;
  private final DirectoryLock lock;

  /**
   * Opens {@code directory} for this process alone. Nothing is replayed before {@link
   * #startReplay}.
   */
  public Spool(Path directory, long maxPartitionBytes, MeterRegistry registry) throws IOException {
    this.registry = registry;
    lock =
        DirectoryLock.acquire(
            directory, "spool directory " + directory + " is in use by another gateway");
    List<SpoolFile> files = SpoolFile.recoverFiles(directory);
    environment =
        new Environment(
            directory,
            maxPartitionBytes,
            CriticalThreads.createScheduler("spool"),
            new AtomicLong(files.stream().mapToLong(SpoolFile::sequence).max().orElse(0) + 1),
            new CompletableFuture<>(),
            Counter.builder("offpay.gateway.spool.errors")
                .description("Failed spool writes and unreadable spool files")
                .register(registry));
    files.stream()
        .collect(Collectors.groupingBy(SpoolFile::partition))
        .forEach((partition, recovered) -> getPartition(partition).addRecoveredFiles(recovered));
    Gauge.builder("offpay.gateway.spool.age", this::getAgeSeconds)
        .baseUnit("seconds")
        .description("Age of the oldest spooled packet")
        .register(registry);
  }

  public void startReplay(Replayer replayer) {
    environment.replayer().complete(replayer);
  }

  /** Completes with true after fsync, or with false if the partition is full or the disk fails. */
  public CompletableFuture<Boolean> appendPackets(Partition partition, List<byte[]> packets) {
    return appendPackets(partition, packets, Long.MAX_VALUE);
  }

  /** The same, and the partition is also full at {@code maxBytes}. */
  public CompletableFuture<Boolean> appendPackets(
      Partition partition, List<byte[]> packets, long maxBytes) {
    return getPartition(partition).appendPackets(packets, maxBytes);
  }

  public boolean isEmpty() {
    return partitions.values().stream().allMatch(partition -> partition.getByteCount() == 0);
  }

  @Override
  public void close() throws IOException {
    environment.ioThread().shutdownNow();
    try (lock) {
      environment.ioThread().awaitTermination(5, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private double getAgeSeconds() {
    return partitions.values().stream().mapToLong(PartitionSpool::getAgeMillis).max().orElse(0)
        / 1e3;
  }

  private PartitionSpool getPartition(Partition partition) {
    return partitions.computeIfAbsent(
        partition,
        unused -> {
          PartitionSpool spool = new PartitionSpool(partition, environment);
          Gauge.builder("offpay.gateway.spool.size", spool::getByteCount)
              .baseUnit("bytes")
              .tag("partition", partition.toString())
              .register(registry);
          return spool;
        });
  }
}
