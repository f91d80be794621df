package org.offpay.systemtests.operations;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Verdict;
import org.offpay.systemtests.support.TestCluster;

/** Settles payments between all shards until it is closed, and records their receipts. */
final class RecordedLoad implements AutoCloseable {
  private static final int SERIAL_COUNT = 200;
  private static final int BATCH_SIZE = 5;

  record Settled(SamplePayment payment, Verdict receipt, long receivedAtMillis) {}

  private final Queue<Settled> settled = new ConcurrentLinkedQueue<>();
  private final List<SampleWallet> payees = new ArrayList<>();
  private final List<CompletableFuture<Void>> payers = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final TestCluster test;
  private volatile boolean isClosed;

  RecordedLoad(TestCluster test) {
    this.test = test;
  }

  void addPayer(int payerShard, int payeeShard) throws IOException {
    SampleWallet payer = test.createWallet(payerShard);
    SampleWallet payee = test.createWallet(payeeShard);
    List<SamplePayer> allowances = new ArrayList<>();
    for (int count = 0; count < 50; count++) {
      allowances.add(
          test.getBank().createPayer(payer, SERIAL_COUNT, AllowanceRequest.of(SERIAL_COUNT)));
    }
    payees.add(payee);
    payers.add(
        CompletableFuture.runAsync(
            () -> allowances.forEach(allowance -> spendAllowance(allowance, payee)), threads));
  }

  List<Settled> listSettled() {
    return List.copyOf(settled);
  }

  long sumPayeeBalances(SampleBank bank) throws IOException {
    long total = 0;
    for (SampleWallet payee : payees) {
      total += bank.readBalance(payee).balance();
    }
    return total;
  }

  private void spendAllowance(SamplePayer payer, SampleWallet payee) {
    for (int serial = 0; serial < SERIAL_COUNT && !isClosed; serial += BATCH_SIZE) {
      List<SamplePayment> batch =
          IntStream.range(serial, serial + BATCH_SIZE)
              .mapToObj(index -> payer.createPayment(index, payee, 1))
              .toList();
      try {
        List<Verdict> receipts =
            test.getBank()
                .uploadUntilDecided(0, batch.stream().map(SamplePayment::packet).toList());
        for (int index = 0; index < BATCH_SIZE; index++) {
          settled.add(
              new Settled(batch.get(index), receipts.get(index), System.currentTimeMillis()));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
    }
  }

  @Override
  public void close() {
    isClosed = true;
    threads.shutdown();
    payers.forEach(CompletableFuture::join);
  }
}
