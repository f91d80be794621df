package org.offpay.gateway.spool;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.offpay.io.CriticalThreads;
import org.offpay.io.DirectoryLock;
import org.offpay.transport.Scheduler;

/**
 * Keeps undecided packets, still sealed, until a replay releases them, across restarts. The
 * <em>journal</em> has admitted packets, and the <em>overflow log</em> refused ones. Each has its
 * own disk thread, so the overflow log cannot delay the journal.
 *
 * <p>An append always takes its packets: what the disk does not, is replayed from memory. So
 * callers bound both with {@link #hasRoom}. Confined to the owner's thread, except for {@link
 * #isEmpty}.
 */
public final class Spool implements AutoCloseable {
  /** The size of the overflow log, in multiples of the journal's capacity. */
  private static final int OVERFLOW_FACTOR = 8;

  /** The partitions share this further fraction equally, so that none can exclude the others. */
  private static final int RESERVED_SHARE_DIVISOR = 8;

  /** For each of the two logs. */
  private static final long MAX_UNWRITTEN_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private static final long JOURNAL_GROUP_MILLIS = 25;
  private static final long OVERFLOW_GROUP_MILLIS = 100;

  /** The threads of a spool. Closing the spool closes {@code resources}. */
  public record Threads(
      Scheduler owner, Scheduler journalDisk, Scheduler overflowDisk, Closeable resources) {}

  private final Path directory;
  private final long capacityBytes;
  private final MeterRegistry registry;
  private final Threads threads;
  private final SpoolLog journal;
  private final SpoolLog overflow;
  private final Map<Partition, SpoolPartition> partitionsById = new HashMap<>();
  private final List<SpoolPartition> partitions = new CopyOnWriteArrayList<>();
  private long nextSequence;

  /** Opens {@code directory} for this process alone, and starts its threads, the owner included. */
  public static Spool open(Path directory, long capacityBytes, MeterRegistry registry)
      throws IOException {
    DirectoryLock lock =
        DirectoryLock.acquire(
            directory, "spool directory " + directory + " is in use by another gateway");
    List<ScheduledExecutorService> executors =
        List.of(
            CriticalThreads.createScheduler("intake"),
            CriticalThreads.createScheduler("spool-journal"),
            CriticalThreads.createScheduler("spool-overflow"));
    Threads threads =
        new Threads(
            Scheduler.of(executors.get(0)),
            Scheduler.of(executors.get(1)),
            Scheduler.of(executors.get(2)),
            () -> stopThreads(executors, lock));
    return new Spool(directory, capacityBytes, registry, threads);
  }

  /** {@code capacityBytes} is what the gateway can replay in time after an outage. */
  public Spool(Path directory, long capacityBytes, MeterRegistry registry, Threads threads)
      throws IOException {
    this.directory = directory;
    this.capacityBytes = capacityBytes;
    this.registry = registry;
    this.threads = threads;
    Scheduler owner = threads.owner();
    Counter errorCounter =
        Counter.builder("offpay.gateway.spool.errors")
            .description("Failed spool I/O and damaged spool files")
            .register(registry);
    journal = new SpoolLog(owner, threads.journalDisk(), JOURNAL_GROUP_MILLIS, errorCounter);
    overflow = new SpoolLog(owner, threads.overflowDisk(), OVERFLOW_GROUP_MILLIS, errorCounter);
    for (SpoolFile file :
        SpoolFile.recoverFiles(
            directory, owner.getWallClockTime().toEpochMilli(), owner.getNowNanos())) {
      getPartition(file.partition).recoverFile(file);
      nextSequence = Math.max(nextSequence, file.sequence + 1);
    }
    Gauge.builder("offpay.gateway.spool.age", this::getAgeSeconds)
        .baseUnit("seconds")
        .description("Age of the oldest spooled packet")
        .register(registry);
  }

  /** Returns the thread that owns the spool, and with it all state of the intake. */
  public Scheduler getOwner() {
    return threads.owner();
  }

  /** Completes with true after fsync, or with false if the disk fails or is blocked. */
  public CompletableFuture<Boolean> appendPackets(Partition partition, List<KeyedPacket> packets) {
    return getPartition(partition).appendPackets(packets);
  }

  /** Returns whether {@code partition} is below its limits in memory and on the disk. */
  public boolean hasRoom(Partition partition) {
    SpoolLog log = selectLog(partition);
    long maxBytes = partition.isOverflow() ? OVERFLOW_FACTOR * capacityBytes : capacityBytes;
    return log.getUnwrittenBytes() < MAX_UNWRITTEN_BYTES
        && (log.byteCount < maxBytes
            || getPartition(partition).getByteCount()
                < maxBytes / RESERVED_SHARE_DIVISOR / partitions.size());
  }

  /** Returns true only if appending the packet to the journal again would take no space. */
  public boolean isJournaled(PacketKey key) {
    return journal.findSegment(key) != null;
  }

  /** Returns the bytes that a crash would lose now. */
  public long getUnwrittenBytes() {
    return journal.getUnwrittenBytes() + overflow.getUnwrittenBytes();
  }

  public List<SpoolPartition> listNonEmptyPartitions() {
    return partitions.stream().filter(partition -> !partition.isEmpty()).toList();
  }

  public boolean isEmpty() {
    return partitions.stream().allMatch(SpoolPartition::isEmpty);
  }

  @Override
  public void close() throws IOException {
    threads.resources().close();
  }

  private SpoolLog selectLog(Partition partition) {
    return partition.isOverflow() ? overflow : journal;
  }

  private double getAgeSeconds() {
    return partitions.stream().mapToLong(SpoolPartition::getAgeNanos).max().orElse(0) / 1e9;
  }

  private SpoolPartition getPartition(Partition partition) {
    return partitionsById.computeIfAbsent(partition, this::createPartition);
  }

  private SpoolPartition createPartition(Partition id) {
    SpoolPartition partition =
        new SpoolPartition(id, selectLog(id), getOwner(), () -> createFile(id));
    partitions.add(partition);
    Gauge.builder("offpay.gateway.spool.size", partition::getByteCount)
        .baseUnit("bytes")
        .tag("partition", id.toString())
        .register(registry);
    return partition;
  }

  private SpoolFile createFile(Partition partition) {
    long nowMillis = getOwner().getWallClockTime().toEpochMilli();
    return new SpoolFile(directory, partition, nextSequence++, nowMillis, getOwner().getNowNanos());
  }

  private static void stopThreads(List<ScheduledExecutorService> executors, DirectoryLock lock)
      throws IOException {
    executors.forEach(ScheduledExecutorService::shutdownNow);
    try (lock) {
      for (ScheduledExecutorService executor : executors) {
        executor.awaitTermination(5, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
