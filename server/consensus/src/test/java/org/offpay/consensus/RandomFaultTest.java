package org.offpay.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded faults under continuous writes and reads, with frequent snapshots. */
class RandomFaultTest extends ClusterTestBase {
  private static final int FAULT_COUNT = Integer.getInteger("offpay.consensus.faultCount", 5);
  private static final int SEED_COUNT = Integer.getInteger("offpay.consensus.seedCount", 3);

  private final AtomicBoolean isLoadRunning = new AtomicBoolean(true);
  private final AtomicLong staleReadCount = new AtomicLong();
  private final AtomicLong readCount = new AtomicLong();

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void group_randomFaultsUnderLoad_losesNothingAndServesNoStaleRead(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    cluster.snapshotLogBytes = 20_000;
    cluster.startNodes(3);
    for (TestNode node : cluster.listStartedNodes()) {
      node.saveDiskCopy();
    }
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(this::generateLoad, task -> new Thread(task, "load").start());
    try {
      for (int i = 0; i < FAULT_COUNT; i++) {
        injectFault(random);
      }
      int acknowledgedCount = cluster.acknowledgedValues.size();
      long previousReadCount = readCount.get();
      cluster.waitUntil(
          () ->
              load.isDone()
                  || (cluster.acknowledgedValues.size() > acknowledgedCount
                      && readCount.get() > previousReadCount));
    } finally {
      isLoadRunning.set(false);
      load.join();
    }

    cluster.commitValues(1);
    cluster.waitUntilConverged();
    assertThat(readCount).hasPositiveValue();
    assertThat(staleReadCount).hasValue(0);
  }

  /** One node lags or is cut off while another restarts, perhaps with an empty or old disk. */
  private void injectFault(SplittableRandom random) throws Exception {
    cluster.waitUntil(
        () -> cluster.listStartedNodes().stream().allMatch(node -> node.getStatus().caughtUp()));
    TestNode impaired = cluster.getNode(random.nextInt(1, 4));
    switch (random.nextInt(3)) {
      case 0 -> cluster.isolateNode(impaired.id);
      case 1 -> cluster.network.cutLink(impaired.id, impaired.id % 3 + 1);
      default -> impaired.diskGate.close();
    }
    Thread.sleep(random.nextInt(1500));
    TestNode restarted = cluster.getNode(random.nextInt(1, 4));
    restarted.kill();
    switch (random.nextInt(3)) {
      case 0 -> restarted.wipeDisk();
      case 1 -> restarted.restoreDiskCopy();
      default -> {}
    }
    if (random.nextBoolean()) {
      restarted.deleteRecoveryRecord();
    }
    restarted.start();
    Thread.sleep(random.nextInt(2000));
    impaired.diskGate.open();
    cluster.network.healLinks();
  }

  private void generateLoad() {
    while (isLoadRunning.get()) {
      for (TestNode node : cluster.listStartedNodes()) {
        if (node.getGroup().isLeader()) {
          cluster.writeValue(node);
          checkRead(node);
        }
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
  }

  private void checkRead(TestNode node) {
    int acknowledgedCount = cluster.acknowledgedValues.size();
    node.readValues()
        .thenAccept(
            values ->
                (values.size() < acknowledgedCount ? staleReadCount : readCount).incrementAndGet());
  }
}
