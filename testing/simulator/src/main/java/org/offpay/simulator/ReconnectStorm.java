package org.offpay.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.offpay.client.ApiClient;
import org.offpay.relay.upload.UploadBackoff;
import org.offpay.simulator.concurrent.FixedRatePacer;
import org.offpay.simulator.concurrent.TaskWindow;
import org.offpay.simulator.phone.Phone;
import org.offpay.simulator.result.StormRecorder;
import org.offpay.simulator.result.StormResult;

/**
 * Coverage returns: every phone synchronizes, with the relay's backoff, until it holds no packet.
 */
final class ReconnectStorm {
  private static final Duration PHONE_TIMEOUT = Duration.ofMinutes(5);

  private final BankClientPool bank;
  private final double packetsPerSecond;
  private final StormRecorder recorder = new StormRecorder();

  /** With an infinite {@code packetsPerSecond}, phones start as fast as threads become free. */
  ReconnectStorm(BankClientPool bank, double packetsPerSecond) {
    this.bank = bank;
    this.packetsPerSecond = packetsPerSecond;
  }

  StormResult drainPhones(List<Phone> phones, ProgressLog progress) {
    List<Phone> senders = new ArrayList<>(phones);
    Collections.shuffle(senders, new Random(phones.get(0).getIndex()));
    TaskWindow window = new TaskWindow(senders.size());
    AtomicInteger finishedCount = new AtomicInteger();
    FixedRatePacer pacer = new FixedRatePacer(packetsPerSecond);
    long startedPacketCount = 0;
    for (Phone phone : senders) {
      PhoneUpload upload = new PhoneUpload(phone, pacer.waitUntilDue(startedPacketCount));
      startedPacketCount += phone.getPacketCount();
      window.addTask(
          upload
              .startAttempt(bank.getPool())
              .thenRun(
                  () -> {
                    int count = finishedCount.incrementAndGet();
                    progress.reportPeriodically(
                        () -> count + " of " + senders.size() + " phones have synchronized");
                  }));
    }
    window.awaitTasks();
    return recorder.createResult();
  }

  /** The attempts of one phone. A latency includes all failed attempts since the last answer. */
  private final class PhoneUpload {
    private final Phone phone;
    private final UploadBackoff backoff;
    private long dueNanos;
    private long deadlineNanos;
    private boolean hasStarted;

    PhoneUpload(Phone phone, long dueNanos) {
      this.phone = phone;
      this.dueNanos = dueNanos;
      backoff = new UploadBackoff(new Random(phone.getIndex()));
    }

    CompletableFuture<Void> startAttempt(Executor executor) {
      return CompletableFuture.supplyAsync(this::synchronizePhone, executor)
          .thenCompose(
              needsRetry ->
                  !needsRetry || System.nanoTime() - deadlineNanos > 0
                      ? CompletableFuture.allOf()
                      : startAttempt(
                          CompletableFuture.delayedExecutor(
                              backoff.drawDelay().toMillis(),
                              TimeUnit.MILLISECONDS,
                              bank.getPool())));
    }

    private boolean synchronizePhone() {
      if (!hasStarted) {
        hasStarted = true;
        deadlineNanos = System.nanoTime() + PHONE_TIMEOUT.toNanos();
        // At a given rate the wait for a thread counts; without one, nothing was due earlier.
        dueNanos = Double.isInfinite(packetsPerSecond) ? System.nanoTime() : dueNanos;
      }
      try (ApiClient gateways = bank.createPhoneClient()) {
        return phone.synchronize(gateways, backoff, this::recordAnswer);
      }
    }

    private void recordAnswer(int packetCount) {
      recorder.recordAnswer(dueNanos, packetCount);
      dueNanos = System.nanoTime();
    }
  }
}
