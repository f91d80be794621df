package org.offpay.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CryptoWorkersTest {
  @Test
  void queueWork_smallBacklogThenLarge_wakesSecondThreadOnlyForLarge() {
    try (CryptoWorkers workers = new CryptoWorkers(4)) {
      Semaphore release = new Semaphore(0);
      CompletableFuture<Thread> first = new CompletableFuture<>();
      CompletableFuture<Thread> small = new CompletableFuture<>();
      workers.queueWork(
          1,
          () -> {
            first.complete(Thread.currentThread());
            release.acquireUninterruptibly();
          });
      workers.queueWork(
          1,
          () -> {
            small.complete(Thread.currentThread());
            release.acquireUninterruptibly();
          });
      release.release();
      assertThat(small.join()).isSameAs(first.join());

      CompletableFuture<Thread> large = new CompletableFuture<>();
      workers.queueWork(10_000, () -> large.complete(Thread.currentThread()));

      assertThat(large.orTimeout(1, TimeUnit.MINUTES).join()).isNotSameAs(first.join());
      release.release();
    }
  }

  @Test
  void execute_concurrentProducers_runsEveryTask() throws InterruptedException {
    CountDownLatch remaining = new CountDownLatch(100_000);
    try (CryptoWorkers workers = new CryptoWorkers(4)) {
      IntStream.range(0, 100_000)
          .parallel()
          .forEach(index -> workers.execute(remaining::countDown));

      assertThat(remaining.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }
}
