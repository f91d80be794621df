package org.offpay.cli.demo;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.offpay.client.SyncClient;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.protocol.Verdict;

/** Uploads many copies of each payment, in random order, concurrently through every gateway. */
final class CopyStorm {
  static final int COPIES_PER_PAYMENT = 40;
  private static final int PACKETS_PER_PHONE = 30;
  private static final int THREAD_COUNT = 16;

  /** Shuffling all copies at once would settle every payment long before the fault. */
  private static final int SHUFFLED_PAYMENT_COUNT = 25;

  /** Runs while the second half of the uploads is in progress. */
  interface Fault {
    void inject() throws IOException;
  }

  private final SampleBank bank;
  private final List<SamplePayment> payments;
  private final List<Set<Verdict>> distinctVerdicts;

  CopyStorm(SampleBank bank, List<SamplePayment> payments) {
    this.bank = bank;
    this.payments = payments;
    distinctVerdicts =
        Stream.<Set<Verdict>>generate(ConcurrentHashMap::newKeySet).limit(payments.size()).toList();
  }

  /** Uploads every copy until it has a verdict, and returns the longest time that this took. */
  Duration uploadCopies(Fault halfwayFault)
      throws IOException, InterruptedException, ExecutionException {
    List<Integer> paymentIndexes = shuffleCopies();
    ExecutorService relays = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      List<Future<Long>> requests = new ArrayList<>();
      for (int start = 0; start < paymentIndexes.size(); start += PACKETS_PER_PHONE) {
        List<Integer> batch =
            paymentIndexes.subList(
                start, Math.min(start + PACKETS_PER_PHONE, paymentIndexes.size()));
        requests.add(relays.submit(() -> uploadBatch(batch)));
      }
      requests.get(requests.size() / 2).get();
      halfwayFault.inject();
      long maxLatencyNanos = 0;
      for (Future<Long> request : requests) {
        maxLatencyNanos = Math.max(maxLatencyNanos, request.get());
      }
      return Duration.ofNanos(maxLatencyNanos);
    } finally {
      relays.shutdownNow();
    }
  }

  /** Returns, for each payment, the different verdicts that its copies received. */
  List<Set<Verdict>> getDistinctVerdicts() {
    return distinctVerdicts;
  }

  private List<Integer> shuffleCopies() {
    List<Integer> paymentIndexes = new ArrayList<>();
    for (int index = 0; index < payments.size(); index++) {
      paymentIndexes.addAll(Collections.nCopies(COPIES_PER_PAYMENT, index));
    }
    int windowSize = SHUFFLED_PAYMENT_COUNT * COPIES_PER_PAYMENT;
    for (int start = 0; start < paymentIndexes.size(); start += windowSize) {
      Collections.shuffle(
          paymentIndexes.subList(start, Math.min(start + windowSize, paymentIndexes.size())));
    }
    return paymentIndexes;
  }

  private long uploadBatch(List<Integer> paymentIndexes) throws IOException {
    SyncClient phone = bank.createPhone();
    long startNanos = System.nanoTime();
    List<byte[]> packets =
        paymentIndexes.stream().map(payments::get).map(SamplePayment::packet).toList();
    List<Verdict> verdicts = bank.synchronizeUntilDecided(phone, packets);
    for (int index = 0; index < verdicts.size(); index++) {
      distinctVerdicts.get(paymentIndexes.get(index)).add(verdicts.get(index));
    }
    return System.nanoTime() - startNanos;
  }
}
