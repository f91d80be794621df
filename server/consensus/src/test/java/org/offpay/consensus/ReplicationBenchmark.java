package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.file.PathUtils;

/**
 * Measures the CPU time and latency of replication alone: three groups on three hosts in one
 * process, open loop. Arguments: entries per second per group, entry bytes, seconds.
 */
public final class ReplicationBenchmark {
  private static final int WARM_UP_SECONDS = 6;
  private static final int WARM_UP_ENTRIES_PER_SECOND = 4000;

  private final List<RaftGroup<TimedProposal>> leaders = new ArrayList<>();
  private final Queue<Long> latenciesNanos = new ConcurrentLinkedQueue<>();
  private final AtomicLong failureCount = new AtomicLong();

  private record TimedProposal(long scheduledNanos, AtomicLong failureCount) implements Proposal {
    @Override
    public void fail(ReplicaUnavailableException cause) {
      failureCount.incrementAndGet();
    }
  }

  private ReplicationBenchmark(TlsCluster cluster) {
    for (int groupId = 0; groupId < TlsCluster.NODE_COUNT; groupId++) {
      for (int nodeId = 0; nodeId < TlsCluster.NODE_COUNT; nodeId++) {
        RaftGroup<TimedProposal> group =
            cluster
                .hosts
                .get(nodeId)
                .startGroup(cluster.createOptions(nodeId, groupId), new LatencyRecorder());
        if (nodeId == groupId) {
          leaders.add(group);
        }
      }
    }
    BooleanSupplier isReady = () -> leaders.stream().allMatch(RaftGroup::isLeader);
    assertThat(TestReplicaGroup.becomesTrue(isReady, TestReplicaGroup.TIMEOUT)).isTrue();
  }

  public static void main(String[] arguments) throws IOException {
    int entriesPerSecond = Integer.parseInt(arguments[0]);
    int entryBytes = Integer.parseInt(arguments[1]);
    int seconds = Integer.parseInt(arguments[2]);
    Path directory = Files.createTempDirectory("replication-benchmark");
    try (TlsCluster cluster = new TlsCluster(directory)) {
      ReplicationBenchmark benchmark = new ReplicationBenchmark(cluster);
      benchmark.generateLoad(WARM_UP_ENTRIES_PER_SECOND, 240, WARM_UP_SECONDS);
      benchmark.generateLoad(entriesPerSecond, entryBytes, seconds);
      benchmark.measureLoad(entriesPerSecond, entryBytes, seconds);
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }

  private void measureLoad(int entriesPerSecond, int entryBytes, int seconds) {
    latenciesNanos.clear();
    failureCount.set(0);
    Duration startCpuTime = getCpuTime();
    generateLoad(entriesPerSecond, entryBytes, seconds);
    double cpuMicros = getCpuTime().minus(startCpuTime).toNanos() / 1e3;
    double[] millis = latenciesNanos.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
    System.out.printf("cores=%.3f failed=%d", cpuMicros / 1e6 / seconds, failureCount.get());
    if (millis.length > 0) {
      System.out.printf(
          " cpu_us_per_entry=%.1f p50_ms=%.2f p99_ms=%.2f",
          cpuMicros / millis.length, millis[millis.length / 2], millis[millis.length * 99 / 100]);
    }
    System.out.println();
  }

  private void generateLoad(int entriesPerSecond, int entryBytes, int seconds) {
    long startNanos = System.nanoTime();
    long durationNanos = TimeUnit.SECONDS.toNanos(seconds);
    int entryCount = entriesPerSecond * leaders.size() * seconds;
    for (int i = 0; i < entryCount; i++) {
      long scheduledNanos = startNanos + durationNanos * i / entryCount;
      parkUntil(scheduledNanos);
      leaders
          .get(i % leaders.size())
          .proposeEntry(
              ByteBuffer.allocate(entryBytes), new TimedProposal(scheduledNanos, failureCount));
    }
    parkUntil(startNanos + durationNanos);
  }

  /** Sums the Java threads, which leaves out the JIT compiler and the garbage collector. */
  private static Duration getCpuTime() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Duration.ofNanos(
        Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum());
  }

  private static void parkUntil(long deadlineNanos) {
    while (deadlineNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }

  private final class LatencyRecorder implements ReplicatedStateMachine<TimedProposal> {
    @Override
    public void applyEntry(long index, ByteBuffer data, TimedProposal proposal) {
      if (proposal != null) {
        latenciesNanos.add(System.nanoTime() - proposal.scheduledNanos());
      }
    }

    @Override
    public CompletableFuture<Map<Path, Long>> saveSnapshot(Path directory) {
      return CompletableFuture.completedFuture(Map.of());
    }

    @Override
    public void loadSnapshot(Path directory) {}

    @Override
    public void onLeaderStart(long term) {}

    @Override
    public void onLeaderStop() {}
  }
}
