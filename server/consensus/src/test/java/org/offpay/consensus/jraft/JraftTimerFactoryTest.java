package org.offpay.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.Scheduler;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class JraftTimerFactoryTest {
  @Test
  void schedule_taskCannotCreateAThread_runsItAgain() throws InterruptedException {
    assertRunsAgain(
        () -> {
          throw new OutOfMemoryError("unable to create native thread");
        });
  }

  @Test
  void schedule_poolRejectsTheHeartbeat_runsItAgain() throws InterruptedException {
    assertRunsAgain(
        () -> {
          throw new RejectedExecutionException("the pool is full");
        });
  }

  private static void assertRunsAgain(Runnable failFirstRun) throws InterruptedException {
    Scheduler scheduler = new JraftTimerFactory().createScheduler(1, "test");
    CountDownLatch remainingRuns = new CountDownLatch(2);
    try {
      scheduler.schedule(
          () -> {
            remainingRuns.countDown();
            if (remainingRuns.getCount() > 0) {
              failFirstRun.run();
            }
          },
          1,
          TimeUnit.MILLISECONDS);

      assertThat(remainingRuns.await(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      scheduler.shutdown();
    }
  }
}
