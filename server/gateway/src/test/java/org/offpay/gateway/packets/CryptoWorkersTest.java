package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.offpay.gateway.packets.CryptoWorkers.Stage;

class CryptoWorkersTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final CompletableFuture<Void> resumeSignal = new CompletableFuture<>();
  private final Set<Thread> blockedThreads = ConcurrentHashMap.newKeySet();

  @AfterEach
  void resumeThreads() {
    resumeSignal.complete(null);
  }

  @Test
  void queueBatch_smallBacklog_usesOneThread() {
    List<Thread> threads = new CopyOnWriteArrayList<>();
    try (CryptoWorkers workers = new CryptoWorkers(4)) {
      blockOneThread(workers);
      for (int index = 0; index < 20; index++) {
        workers.queueBatch(Stage.VERIFY_UPLOADED, 1, () -> threads.add(Thread.currentThread()));
      }
      resumeThreads();

      await().atMost(TIMEOUT).until(() -> threads.size() == 20);
      assertThat(threads).hasSameElementsAs(blockedThreads);
    }
  }

  @Test
  void queueBatch_largeBacklog_usesEveryThread() {
    try (CryptoWorkers workers = new CryptoWorkers(4)) {
      for (int index = 0; index < 32; index++) {
        workers.queueBatch(Stage.VERIFY_UPLOADED, 32, this::blockThread);
      }

      await().atMost(TIMEOUT).untilAsserted(() -> assertThat(blockedThreads).hasSize(4));
    }
  }

  @Test
  void queueRequestTask_backlogOfBothKinds_alternatesWithBatches() {
    List<String> order = new CopyOnWriteArrayList<>();
    int runLength = CryptoWorkers.MAX_CONSECUTIVE_REQUEST_TASKS;
    try (CryptoWorkers workers = new CryptoWorkers(1)) {
      blockOneThread(workers);
      workers.queueBatch(Stage.VERIFY_UPLOADED, 1, () -> order.add("verify"));
      workers.queueBatch(Stage.SIGN, 1, () -> order.add("sign"));
      for (int index = 0; index < 3 * runLength; index++) {
        workers.queueRequestTask(() -> order.add("request"));
      }
      resumeThreads();

      await().atMost(TIMEOUT).until(() -> order.size() == 3 * runLength + 2);
      assertThat(order.indexOf("sign")).isEqualTo(runLength);
      assertThat(order.indexOf("verify")).isEqualTo(2 * runLength + 1);
    }
  }

  @Test
  void queueBatch_largeReplayBacklog_admitsUploadsAndSharesTimeEqually() {
    List<String> order = new CopyOnWriteArrayList<>();
    try (CryptoWorkers workers = new CryptoWorkers(1)) {
      blockOneThread(workers);
      for (int index = 0; index < 3; index++) {
        workers.queueBatch(Stage.VERIFY_SPOOLED, 2_000, () -> order.add("s"));
      }
      assertThat(workers.isOverloaded()).isFalse();
      for (int index = 0; index < 4; index++) {
        workers.queueBatch(Stage.VERIFY_UPLOADED, 1_000, () -> order.add("u"));
      }
      resumeThreads();

      await().atMost(TIMEOUT).until(() -> order.size() == 7);
      assertThat(String.join("", order)).isEqualTo("suusuus");
    }
  }

  @Test
  void queueBatch_randomBursts_runsAllWorkWithoutFurtherArrivals() throws InterruptedException {
    Random random = new Random(1);
    try (CryptoWorkers workers = new CryptoWorkers(4)) {
      for (int burst = 0; burst < 1_000; burst++) {
        int batchCount = 1 + random.nextInt(20);
        CountDownLatch remaining = new CountDownLatch(batchCount + 1);
        for (int index = 0; index < batchCount; index++) {
          workers.queueBatch(Stage.VERIFY_UPLOADED, random.nextInt(200), remaining::countDown);
        }
        workers.queueRequestTask(remaining::countDown);

        assertThat(remaining.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      }
    }
  }

  private void blockOneThread(CryptoWorkers workers) {
    workers.queueBatch(Stage.SIGN, 1, this::blockThread);
    await().atMost(TIMEOUT).until(() -> !blockedThreads.isEmpty());
  }

  private void blockThread() {
    blockedThreads.add(Thread.currentThread());
    resumeSignal.join();
  }
}
