package org.offpay.gateway.spool;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.io.CriticalThreads;
import org.offpay.io.DirectoryLock;
import org.offpay.transport.Scheduler;

/**
 * Keeps undecided packets on disk, still sealed, and replays them until they are decided, across
 * restarts. Thread-safe; one thread does all I/O of a partition.
 */
public final class Spool implements AutoCloseable {
  /** The size at which an append is refused. */
  public enum Limit {
    /** What can be replayed in time, for packets that are answered with {@code pending}. */
    CAPACITY,
    /** The disk space of the spool, for packets that would otherwise be lost. */
    DISK,
    /** For packets that another partition has already accepted. */
    NONE
  }

  // The disk space, in multiples of the capacity: of the partition REFUSED, and of all others.
  private static final int REFUSED_DISK_FACTOR = 4;
  private static final int DISK_FACTOR = 8;

  /** The partitions share this further fraction of the capacity equally. */
  private static final int RESERVED_SHARE_DIVISOR = 8;

  /** The bytes in replay from the {@link Partition#UNOPENED} of a gateway that has failed. */
  final AtomicLong adoptedBytes = new AtomicLong();

  final Scheduler scheduler;
  final Counter errorCounter;
  volatile ByteBudget budget = new ByteBudget(0, () -> 0);
  volatile Predicate<Partition> availability = partition -> false;
  volatile Replayer replayer = (partition, packets) -> CompletableFuture.completedFuture(packets);

  /** An overload writes far more refused packets than others, which must not wait for them. */
  private final Scheduler refusedScheduler;

  private final Path directory;
  private final long capacityBytes;
  final MeterRegistry registry;
  private final Map<Partition, PartitionSpool> partitions = new ConcurrentHashMap<>();
  private final Closeable resources;
  private final AtomicLong nextSequence = new AtomicLong();

  /** Opens {@code directory} for this process alone, with threads of its own. */
  public static Spool open(Path directory, long capacityBytes, MeterRegistry registry)
      throws IOException {
    DirectoryLock lock =
        DirectoryLock.acquire(
            directory, "spool directory " + directory + " is in use by another gateway");
    ScheduledExecutorService thread = CriticalThreads.createScheduler("spool");
    ScheduledExecutorService refusedThread = CriticalThreads.createScheduler("spool-refused");
    return new Spool(
        directory,
        capacityBytes,
        registry,
        Scheduler.of(thread),
        Scheduler.of(refusedThread),
        () -> stopThreads(List.of(thread, refusedThread), lock));
  }

  /**
   * Nothing is replayed before {@link #startReplay}. Closing the spool closes {@code resources}.
   */
  public Spool(
      Path directory,
      long capacityBytes,
      MeterRegistry registry,
      Scheduler scheduler,
      Closeable resources)
      throws IOException {
    this(directory, capacityBytes, registry, scheduler, scheduler, resources);
  }

  private Spool(
      Path directory,
      long capacityBytes,
      MeterRegistry registry,
      Scheduler scheduler,
      Scheduler refusedScheduler,
      Closeable resources)
      throws IOException {
    this.refusedScheduler = refusedScheduler;
    this.directory = directory;
    this.capacityBytes = capacityBytes;
    this.registry = registry;
    this.scheduler = scheduler;
    this.resources = resources;
    errorCounter =
        Counter.builder("offpay.gateway.spool.errors")
            .description("Failed spool I/O and damaged spool files")
            .register(registry);
    for (SpoolFile file :
        SpoolFile.recoverFiles(
            directory, scheduler.getWallClockTime().toEpochMilli(), scheduler.getNowNanos())) {
      getPartition(file.partition).addFile(file);
      nextSequence.accumulateAndGet(file.sequence + 1, Math::max);
    }
    Gauge.builder("offpay.gateway.spool.age", this::getAgeSeconds)
        .baseUnit("seconds")
        .description("Age of the oldest spooled packet")
        .register(registry);
  }

  /** Replays each partition while {@code availability} accepts it. */
  public void startReplay(ByteBudget budget, Predicate<Partition> availability, Replayer replayer) {
    this.budget = budget;
    this.replayer = replayer;
    this.availability = availability;
    partitions.forEach((partition, spool) -> getScheduler(partition).execute(spool::startReplays));
  }

  /** Completes with true after fsync, or with false at {@code limit} or if the disk fails. */
  public CompletableFuture<Boolean> appendPackets(
      Partition partition, List<byte[]> packets, Limit limit) {

    return hasRoom(partition, packets, limit)
        ? getPartition(partition).appendPackets(packets)
        : CompletableFuture.completedFuture(false);
  }

  /** Returns whether appending {@code packets} would stay within {@code limit}. */
  public boolean hasRoom(Partition partition, List<byte[]> packets, Limit limit) {
    if (limit == Limit.NONE) {
      return true;
    }
    long byteCount = SpoolCodec.countBytes(packets);
    long partitionBytes = getPartition(partition).getByteCount();
    if (partition.equals(Partition.REFUSED)) {
      return ByteBudget.hasRoom(byteCount, partitionBytes, REFUSED_DISK_FACTOR * capacityBytes);
    }
    long totalBytes =
        partitions.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(Partition.REFUSED))
            .mapToLong(entry -> entry.getValue().getByteCount())
            .sum();
    if (limit == Limit.DISK) {
      return ByteBudget.hasRoom(byteCount, totalBytes, DISK_FACTOR * capacityBytes);
    }
    return ByteBudget.hasRoom(byteCount, totalBytes, capacityBytes)
        || partitionBytes + byteCount <= capacityBytes / RESERVED_SHARE_DIVISOR / partitions.size();
  }

  /** Returns the age of the oldest file of {@code partition}, or 0. */
  public long getAgeNanos(Partition partition) {
    long nowNanos = scheduler.getNowNanos();
    return streamFiles(partition).mapToLong(file -> nowNanos - file.spooledAtNanos).max().orElse(0);
  }

  /** Returns the bytes of {@code partition} that await their first replay. */
  public long getBacklogBytes(Partition partition) {
    PartitionSpool spool = partitions.get(partition);
    return spool == null ? 0 : spool.getBacklogBytes();
  }

  /** See {@link #adoptedBytes}. */
  public long getAdoptedBytes() {
    return adoptedBytes.get();
  }

  public boolean isEmpty() {
    return partitions.values().stream().allMatch(partition -> partition.getByteCount() == 0);
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  Scheduler getScheduler(Partition partition) {
    return partition.equals(Partition.REFUSED) ? refusedScheduler : scheduler;
  }

  SpoolFile createFile(Partition partition, long spooledAtMillis, long spooledAtNanos) {
    return new SpoolFile(
        directory, partition, nextSequence.getAndIncrement(), spooledAtMillis, spooledAtNanos);
  }

  Stream<SpoolFile> streamFiles(Partition partition) {
    return Stream.ofNullable(partitions.get(partition))
        .flatMap(spool -> spool.listFiles().stream());
  }

  private double getAgeSeconds() {
    return partitions.keySet().stream().mapToLong(this::getAgeNanos).max().orElse(0) / 1e9;
  }

  private PartitionSpool getPartition(Partition partition) {
    return partitions.computeIfAbsent(
        partition,
        unused -> {
          PartitionSpool spool = new PartitionSpool(partition, this);
          Gauge.builder("offpay.gateway.spool.size", spool::getByteCount)
              .baseUnit("bytes")
              .tag("partition", partition.toString())
              .register(registry);
          return spool;
        });
  }

  private static void stopThreads(List<ScheduledExecutorService> threads, DirectoryLock lock)
      throws IOException {
    threads.forEach(ScheduledExecutorService::shutdownNow);
    try (lock) {
      for (ScheduledExecutorService thread : threads) {
        thread.awaitTermination(5, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
