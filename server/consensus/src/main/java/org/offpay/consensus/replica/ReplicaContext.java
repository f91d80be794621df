package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.util.NamedThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.offpay.consensus.GroupOptions;
import org.offpay.consensus.RepairCounters;
import org.offpay.consensus.SnapshotFormat;
import org.offpay.consensus.format.FailureHandler;
import org.offpay.consensus.health.SyncTimer;
import org.offpay.consensus.network.GroupChannel;

/**
 * What the parts of one replica share.
 *
 * @param messageThread handles Raft messages in order, off the network threads
 * @param workers run snapshot transfers and other work that waits for the disk
 */
record ReplicaContext(
    HostEnvironment host,
    GroupOptions options,
    GroupChannel channel,
    SyncTimer disk,
    ExecutorService messageThread,
    ExecutorService workers,
    FailureHandler failureHandler,
    CompletableFuture<?> stopRequest,
    SnapshotFormat snapshotFormat,
    RepairCounters repairCounters,
    BooleanSupplier isHostReady) {

  /** {@link RequestRouter} and the library's in-flight limit bound the work of both executors. */
  static ReplicaContext create(
      HostEnvironment host,
      GroupOptions options,
      FailureHandler failureHandler,
      CompletableFuture<?> stopRequest,
      SnapshotFormat snapshotFormat,
      RepairCounters repairCounters,
      BooleanSupplier isHostReady) {
    return new ReplicaContext(
        host,
        options,
        new GroupChannel(host.network(), host.clocks(), options.groupId(), host.nodeId()),
        new SyncTimer(host.disk()),
        Executors.newSingleThreadExecutor(createThreadFactory(options, "message")),
        Executors.newCachedThreadPool(createThreadFactory(options, "worker")),
        failureHandler,
        stopRequest,
        snapshotFormat,
        repairCounters,
        isHostReady);
  }

  static ThreadFactory createThreadFactory(GroupOptions options, String purpose) {
    return new NamedThreadFactory("raft-" + options.groupId() + "-" + purpose + "-", true);
  }

  /** Interrupts the tasks that still wait for the stopped library, and waits for all to end. */
  void stopExecutors() throws InterruptedException {
    for (ExecutorService executor : List.of(messageThread, workers)) {
      executor.shutdown();
      while (!executor.awaitTermination(1, TimeUnit.SECONDS)) {
        executor.shutdownNow();
      }
    }
  }
}
