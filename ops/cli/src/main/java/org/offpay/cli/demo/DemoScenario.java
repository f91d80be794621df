package org.offpay.cli.demo;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.offpay.admin.ServerId;
import org.offpay.api.Currency;
import org.offpay.api.policy.Policy;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Balance;
import org.offpay.cli.common.TextTable;
import org.offpay.client.SyncClient;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;

/** The demo's steps. Every printed result is read from the cluster and checked. */
final class DemoScenario {
  private static final Currency CURRENCY = Policy.DEFAULT.currency();
  private static final int VISITOR_COUNT = 50;
  private static final int PAYMENTS_PER_VISITOR = 10;
  private static final long DEPOSIT_AMOUNT = 100_00;
  private static final long ESCROW_AMOUNT = 60_00;
  private static final long PRICE_STEP = 50;
  private static final int ABBREVIATED_LENGTH = 16;

  private record InvalidPacket(String description, byte[] packet, Outcome expectedOutcome) {}

  private final LocalCluster cluster;
  private final SampleBank bank;
  private final DemoPrinter printer;
  private final SampleWallet stall;
  private final List<SamplePayer> visitors = new ArrayList<>();
  private final List<SamplePayment> payments = new ArrayList<>();

  DemoScenario(LocalCluster cluster, SampleBank bank, DemoPrinter printer) throws IOException {
    this.cluster = cluster;
    this.bank = bank;
    this.printer = printer;
    stall = bank.createWallet("Noodle Bar");
  }

  void runSteps() throws IOException, InterruptedException, ExecutionException {
    fundVisitors();
    createPayments();
    ServerId leader = cluster.waitForLeader(stall.id().shard());
    uploadCopies(leader);
    uploadInvalidPackets();
    restartNode(leader);
    auditLedger();
  }

  private void fundVisitors() throws IOException {
    printer.printStep("Online: lock money in escrow");
    for (int number = 1; number <= VISITOR_COUNT; number++) {
      SampleWallet wallet = bank.createWallet(number == 1 ? "Alice" : "Visitor " + number);
      visitors.add(bank.createPayer(wallet, DEPOSIT_AMOUNT, AllowanceRequest.of(ESCROW_AMOUNT)));
    }
    printer.printLine(
        "Alice and %d other festival visitors each deposit %s and get a bank-signed",
        VISITOR_COUNT - 1, CURRENCY.formatAmount(DEPOSIT_AMOUNT));
    printer.printLine("allowance to spend %s of it offline.", CURRENCY.formatAmount(ESCROW_AMOUNT));
  }

  private void createPayments() {
    printer.printStep("Offline: pay");
    long maxPriceSteps = ESCROW_AMOUNT / PAYMENTS_PER_VISITOR / PRICE_STEP;
    for (SamplePayer visitor : visitors) {
      for (int serialIndex = 0; serialIndex < PAYMENTS_PER_VISITOR; serialIndex++) {
        long price = PRICE_STEP * ThreadLocalRandom.current().nextLong(2, maxPriceSteps);
        payments.add(visitor.createPayment(serialIndex, stall, price));
      }
    }
    SamplePayment first = payments.get(0);
    printer.printLine(
        "Alice pays the %s %s. Her phone signs the payment and seals it to the bank.",
        stall.name(), CURRENCY.formatAmount(first.body().amount()));
    printer.printLine(
        "Strangers' phones carry its %d bytes, and cannot read payer, payee or amount.",
        first.packet().length);
    printer.printLine(
        "The crowd makes %,d payments worth %s.",
        payments.size(), CURRENCY.formatAmount(sumPayments()));
  }

  private void uploadCopies(ServerId leader)
      throws IOException, InterruptedException, ExecutionException {
    printer.printStep("Coverage returns: every phone uploads what it carries");
    printer.printLine(
        "%,d uploads, %d copies of each payment, in random order through all gateways.",
        payments.size() * CopyStorm.COPIES_PER_PAYMENT, CopyStorm.COPIES_PER_PAYMENT);
    CopyStorm storm = new CopyStorm(bank, payments);
    Duration maxLatency =
        storm.uploadCopies(
            () -> {
              cluster.killServer(leader);
              printer.printFault(
                  "Halfway: kill -9 "
                      + leader
                      + ", the leader of the "
                      + stall.name()
                      + "'s shard.");
            });
    printer.printLine(
        "%s takes over; the slowest upload waits %,d ms. Alice's receipt:",
        cluster.waitForLeader(stall.id().shard()), maxLatency.toMillis());
    List<Set<Verdict>> verdicts = storm.getDistinctVerdicts();
    printReceipt(verdicts.get(0).iterator().next());
    printer.printCheck(
        verdicts.stream().flatMap(Set::stream).allMatch(Verdict::isReceipt),
        "Every upload got a receipt with a valid bank signature.");
    printer.printCheck(
        verdicts.stream().allMatch(distinct -> distinct.size() == 1),
        "All %d copies of each payment got the same receipt, byte for byte.",
        CopyStorm.COPIES_PER_PAYMENT);
  }

  private void printReceipt(Verdict receipt) {
    printer.printTable(
        new TextTable("PAYMENT ID", "OUTCOME", "DECIDED AT", "BANK SIGNATURE")
            .addRow(
                abbreviateValue(receipt.subject()),
                formatOutcome(receipt.outcome()),
                Instant.ofEpochMilli(receipt.decidedAtMillis()),
                abbreviateValue(receipt.signature())));
  }

  private void uploadInvalidPackets() throws IOException {
    printer.printStep("Try to cheat");
    TextTable table = new TextTable("ATTEMPT", "VERDICT");
    boolean allRejected = true;
    SyncClient relay = bank.createPhone();
    for (InvalidPacket attempt : createInvalidPackets()) {
      Outcome outcome =
          bank.synchronizeUntilDecided(relay, List.of(attempt.packet())).get(0).outcome();
      table.addRow(attempt.description(), formatOutcome(outcome));
      allRejected &= outcome == attempt.expectedOutcome();
    }
    printer.printTable(table);
    printer.printCheck(allRejected, "Each attempt got the right rejection, signed by the bank.");
  }

  private List<InvalidPacket> createInvalidPackets() {
    SamplePayer alice = visitors.get(0);
    SamplePayer attacker = visitors.get(VISITOR_COUNT - 1);
    int unusedSerialIndex = PAYMENTS_PER_VISITOR;
    byte[] damagedPacket = payments.get(0).packet().clone();
    damagedPacket[damagedPacket.length / 2] ^= 1;
    SamplePayment forgedPayment =
        alice.createPayment(unusedSerialIndex, attacker.wallet(), PRICE_STEP);
    return List.of(
        new InvalidPacket(
            "A relay flips one bit of Alice's packet", damagedPacket, Outcome.TAMPERED),
        new InvalidPacket(
            "A thief signs a payment from Alice's allowance",
            alice.sealPayment(forgedPayment.body(), attacker.wallet().key()),
            Outcome.FORGED),
        new InvalidPacket(
            "A cloned phone uses a serial number twice",
            attacker.createPayment(0, stall, PRICE_STEP).packet(),
            Outcome.SERIAL_CONFLICT),
        new InvalidPacket(
            "A modified wallet spends more than its escrow",
            attacker.createPayment(unusedSerialIndex, stall, ESCROW_AMOUNT).packet(),
            Outcome.OVERSPEND));
  }

  private void restartNode(ServerId node) throws IOException {
    printer.printStep("Restart " + node);
    long startNanos = System.nanoTime();
    cluster.startServer(node);
    cluster.waitUntilCaughtUp(node);
    printer.printLine(
        "It checks its disk, rejoins and catches up in %,d ms.",
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
  }

  private void auditLedger() throws IOException {
    printer.printStep("Audit");
    Snapshot snapshot = bank.takeSnapshot();
    TextTable table = new TextTable("WALLET", " BALANCE", "  ESCROW");
    for (SampleWallet wallet : List.of(visitors.get(0).wallet(), stall)) {
      Balance balance = bank.readBalance(wallet);
      table.addRow(wallet.name(), alignAmount(balance.balance()), alignAmount(balance.escrow()));
    }
    printer.printTable(
        table.addRow(
            "All " + snapshot.walletCount() + " wallets",
            alignAmount(snapshot.balanceTotal()),
            alignAmount(snapshot.escrowTotal())));
    printer.printCheck(
        bank.readBalance(stall).balance() == sumPayments(),
        "The %s received exactly %s: each payment settled once.",
        stall.name(),
        CURRENCY.formatAmount(sumPayments()));
    printer.printCheck(
        snapshot.balanceTotal() + snapshot.escrowTotal() == VISITOR_COUNT * DEPOSIT_AMOUNT,
        "Balances plus escrow equal the %s deposited.",
        CURRENCY.formatAmount(VISITOR_COUNT * DEPOSIT_AMOUNT));
  }

  private long sumPayments() {
    return payments.stream().mapToLong(payment -> payment.body().amount()).sum();
  }

  private static String alignAmount(long amount) {
    return "%8s".formatted(CURRENCY.formatNumber(amount));
  }

  private static String formatOutcome(Outcome outcome) {
    return outcome.name().toLowerCase(Locale.ROOT);
  }

  private static String abbreviateValue(Object value) {
    return value.toString().substring(0, ABBREVIATED_LENGTH) + "…";
  }
}
