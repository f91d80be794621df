package org.offpay.simulator;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;
import org.offpay.simulator.phone.Phone;
import org.offpay.simulator.phone.PhoneContext;
import org.offpay.simulator.result.Counter;
import org.offpay.simulator.result.Metrics;
import org.offpay.wallet.Direction;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.PaymentState;
import org.offpay.wallet.Wallet;

/** Compares each wallet's own records with the bank's, and adds the findings to the counters. */
record WalletAudit(
    PhoneContext context, BankClientPool bank, long depositAmount, ProgressLog progress) {
  private static final int MAX_REPORTED_MISMATCH_COUNT = 20;

  void auditPhone(Phone phone) throws IOException {
    List<Wallet> wallets = phone.listWallets();
    long sentAmount = 0;
    List<PaymentRecord> allRecords = new ArrayList<>();
    for (Wallet wallet : wallets) {
      allRecords.addAll(wallet.listPayments(Long.MAX_VALUE, Integer.MAX_VALUE));
      sentAmount += wallet.getSummary().sent().settled();
    }
    MergedPayments payments = MergedPayments.mergeRecords(allRecords);
    sentAmount -= payments.duplicateAmount();
    if (!payments.isConsistent()) {
      context.metrics().incrementCounter(Counter.MISMATCHED_PAYERS);
      progress.reportPhase(
          "the copies of wallet %s differ on a payment".formatted(wallets.get(0).getId()));
    }
    List<PaymentRecord> records = payments.records();
    records.forEach(record -> countPayment(phone, record));
    new CloneLosses(context.metrics())
        .countPayments(records, context.scenario().isCloned(phone.getIndex()));
    context.metrics().addToCounter(Counter.UNDECIDED_PACKETS, phone.getPacketCount());
    WalletId walletId = wallets.get(0).getId();
    long receivedAmount = wallets.get(0).getSummary().received().settled();
    switch (context.scenario().schedule().getRole(phone.getIndex())) {
      case VISITOR ->
          compareFunds(
              walletId,
              0,
              depositAmount - sentAmount,
              Counter.AUDITED_PAYERS,
              Counter.MISMATCHED_PAYERS);
      case STALL ->
          compareFunds(
              walletId, receivedAmount, 0, Counter.AUDITED_STALLS, Counter.MISMATCHED_STALLS);
      case TRANSIT_GATE -> {
        context.metrics().addToCounter(Counter.TRANSIT_AMOUNT_AT_GATES, receivedAmount);
        boolean isFirstGate = context.scenario().findFirstGate().orElseThrow() == phone.getIndex();
        context.metrics().incrementCounter(Counter.AUDITED_GATES);
        if (new TransitAccount(bank).isLockedOut(phone) != isFirstGate) {
          context.metrics().incrementCounter(Counter.MISMATCHED_GATES);
        }
        if (isFirstGate) {
          context
              .metrics()
              .addToCounter(Counter.TRANSIT_AMOUNT_AT_BANK, readFunds(walletId).balance());
        }
      }
    }
  }

  /** One partition of a run does this. */
  void auditSnapshot() throws IOException {
    Snapshot snapshot = bank.getBankApi().execute(BankCalls.takeSnapshot());
    context
        .metrics()
        .addToCounter(Counter.SNAPSHOT_FUNDS, snapshot.balanceTotal() + snapshot.escrowTotal());
    context
        .metrics()
        .addToCounter(
            Counter.SNAPSHOT_NET_DEPOSITS, snapshot.depositTotal() - snapshot.withdrawalTotal());
  }

  private void countPayment(Phone phone, PaymentRecord record) {
    Metrics metrics = context.metrics();
    boolean isReceived = record.direction() == Direction.RECEIVED;
    boolean isSettled = record.state() == PaymentState.SETTLED;
    if (isSettled) {
      metrics.incrementCounter(isReceived ? Counter.SELLER_RECEIPTS : Counter.PAYER_RECEIPTS);
      metrics.addToCounter(
          isReceived ? Counter.SELLER_RECEIPT_CHECKSUM : Counter.PAYER_RECEIPT_CHECKSUM,
          Metrics.hashVerdict(requireNonNull(record.verdict())));
    }
    if (isReceived && !record.isDeclined()) {
      metrics.incrementCounter(Counter.SELLER_RECORDS);
      metrics.addToCounter(
          Counter.REJECTED_PAYMENTS, record.state() == PaymentState.REJECTED ? 1 : 0);
      if (!phone.isClonedPayer(record.getPayment().payer())) {
        metrics.incrementCounter(Counter.HONEST_PAYMENTS);
        metrics.addToCounter(Counter.HONEST_SETTLED_PAYMENTS, isSettled ? 1 : 0);
      }
    }
  }

  private void compareFunds(
      WalletId wallet,
      long expectedBalance,
      long expectedEscrow,
      Counter audited,
      Counter mismatched)
      throws IOException {
    Balance funds = readFunds(wallet);
    context.metrics().incrementCounter(audited);
    if (funds.balance() != expectedBalance || funds.escrow() != expectedEscrow) {
      context.metrics().incrementCounter(mismatched);
      if (context.metrics().getCounter(mismatched) <= MAX_REPORTED_MISMATCH_COUNT) {
        progress.reportPhase(
            "wallet %s has balance %s and escrow %s, expected %s and %s"
                .formatted(
                    wallet, funds.balance(), funds.escrow(), expectedBalance, expectedEscrow));
      }
    }
  }

  private Balance readFunds(WalletId wallet) throws IOException {
    return bank.getBankApi().execute(BankCalls.getWallet(wallet, Consistency.STRONG)).funds();
  }
}
