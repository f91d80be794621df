package org.offpay.admin;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.apache.commons.io.function.IORunnable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledgerclient.document.DocumentWatcher.Versioned;
import org.offpay.ledgerclient.placement.HealingReport;
import org.offpay.ledgerclient.placement.HealingSettings;
import org.offpay.ledgerclient.placement.ShardStatus;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Futures;
import org.offpay.transport.Service;

/** Reads and controls the healing that shard 0's leader runs. */
public final class HealingOperations {
  private static final long READ_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_UPDATE_ATTEMPTS = 10;

  private final ShardClient client;

  public HealingOperations(ClusterAdmin admin) {
    client = admin.getLedger().getShardClient();
  }

  public HealingSettings readSettings() {
    return HealingSettings.readSettings(client).join().value();
  }

  public HealingSettings setPaused(boolean isPaused) {
    return updateSettings(settings -> settings.withPaused(isPaused), MAX_UPDATE_ATTEMPTS).join();
  }

  public HealingSettings setDelay(Duration delay) {
    return updateSettings(settings -> settings.withDelay(delay), MAX_UPDATE_ATTEMPTS).join();
  }

  /** Returns what healing is doing, and whether it is paused. It is empty without shard 0. */
  public List<String> listNotices(ShardStatus firstShard) {
    List<String> notices = new ArrayList<>();
    Integer leaderId = firstShard.leaderId();
    if (leaderId == null) {
      return notices;
    }
    CompletableFuture<Boolean> isPaused =
        HealingSettings.readSettings(client)
            .thenApply(Versioned::value)
            .thenApply(HealingSettings::paused)
            .exceptionally(error -> false)
            .completeOnTimeout(false, READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    HealingReport report =
        client
            .callNode(leaderId, Service.HEALING, new byte[0], READ_TIMEOUT_MILLIS)
            .thenApply(response -> Cbor.decode(response, HealingReport.class))
            .exceptionally(error -> HealingReport.EMPTY)
            .join();
    if (isPaused.join()) {
      notices.add("Healing is paused. Run 'offpay healing resume'.");
    }
    for (HealingReport.Task task : report.tasks()) {
      notices.add("Healing of shards %s %s.".formatted(task.shardIds(), task.description()));
    }
    return notices;
  }

  /**
   * Keeps healing from starting or cancelling moves while {@code command} runs. If this process is
   * killed, healing resumes after {@link HealingSettings#HEARTBEAT_TIMEOUT}.
   */
  void runWithoutHealing(IORunnable command) throws IOException {
    sendHeartbeat().join();
    ScheduledExecutorService scheduler =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("heartbeat", true));
    long intervalMillis = HealingSettings.HEARTBEAT_INTERVAL.toMillis();
    scheduler.scheduleWithFixedDelay(
        () -> awaitQuietly(sendHeartbeat()), intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    try {
      command.run();
    } finally {
      scheduler.shutdown();
      awaitQuietly(
          updateSettings(settings -> settings.withCommandHeartbeat(0), MAX_UPDATE_ATTEMPTS));
    }
  }

  private CompletableFuture<HealingSettings> sendHeartbeat() {
    long heartbeat = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
    return updateSettings(
        settings -> settings.withCommandHeartbeat(heartbeat), MAX_UPDATE_ATTEMPTS);
  }

  /** A lost heartbeat is repeated, and one that remains times out. */
  private static void awaitQuietly(CompletableFuture<?> update) {
    update
        .handle((unused, error) -> error == null)
        .completeOnTimeout(false, READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  private CompletableFuture<HealingSettings> updateSettings(
      UnaryOperator<HealingSettings> change, int attemptCount) {
    CompletableFuture<HealingSettings> attempt =
        HealingSettings.readSettings(client)
            .thenCompose(
                latest -> {
                  HealingSettings changed = change.apply(latest.value());
                  return client
                      .call(0, changed.createUpdate(latest.version()))
                      .thenApply(done -> changed);
                });
    return attemptCount == 1
        ? attempt
        : Futures.recoverRefusal(
            attempt, RefusalCode.VERSION_CONFLICT, () -> updateSettings(change, attemptCount - 1));
  }
}
