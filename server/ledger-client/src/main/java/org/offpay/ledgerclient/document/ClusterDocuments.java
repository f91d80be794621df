package org.offpay.ledgerclient.document;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.offpay.cluster.config.DocumentType;
import org.offpay.io.CriticalThreads;
import org.offpay.ledgerclient.shard.ShardClient;

/** Polls all the documents that a process watches together, so that the polls share one message. */
public final class ClusterDocuments implements AutoCloseable {
  /** While shard 0 is available, a process adopts an update within about this time. */
  public static final long POLL_INTERVAL_MILLIS = 2_000;

  private static final long SCRUB_INTERVAL_SECONDS = 10;

  private final ShardClient client;
  private final Path cacheDirectory;
  private final List<DocumentWatcher<?>> watchers = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService executor = CriticalThreads.createScheduler("documents");

  public ClusterDocuments(ShardClient client, Path cacheDirectory) {
    this.client = client;
    this.cacheDirectory = cacheDirectory;
    schedulePoll(() -> watchers.forEach(DocumentWatcher::refresh));
    executor.scheduleWithFixedDelay(
        () -> watchers.forEach(watcher -> watcher.getCache().scrubFile()),
        SCRUB_INTERVAL_SECONDS,
        SCRUB_INTERVAL_SECONDS,
        TimeUnit.SECONDS);
  }

  public void startDiscovery(TopologyDiscovery discovery) {
    schedulePoll(discovery::pollNodesIfDue);
  }

  public void registerMetrics(MeterRegistry registry) {
    FunctionCounter.builder(
            "offpay.document.repairs",
            watchers,
            list -> list.stream().mapToLong(watcher -> watcher.getCache().getRepairCount()).sum())
        .description("Damaged cache files that were rewritten or ignored")
        .register(registry);
  }

  private void schedulePoll(Runnable poll) {
    executor.scheduleWithFixedDelay(
        poll, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Starts to watch a document, from its cached version or else from {@code initialValue}. */
  public <T> DocumentWatcher<T> watchDocument(DocumentType<T> type, T initialValue) {
    DocumentWatcher<T> watcher =
        new DocumentWatcher<>(client, type, initialValue, cacheDirectory, executor);
    watchers.add(watcher);
    watcher.refresh();
    return watcher;
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
