package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.command.TransferInstruction;
import org.offpay.ledger.api.command.VerifiedAuthorization;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.query.ReadRecipient;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

/** One seeded run: random clients, transfers, reads, snapshots, expiry and crashes. */
final class LedgerSimulation {
  private static final int STEP_COUNT = 3_000;

  final SimulatedCluster cluster;
  final SimulatedReaders readers;
  final @Nullable SimulatedControls controls;
  private final Random random;
  private final List<WalletId> wallets = new ArrayList<>();
  private final List<TestPayment> payments = new ArrayList<>();
  private final List<Runnable> weightedSteps = new ArrayList<>();
  private long requestSequence;

  LedgerSimulation(long seed, boolean hasControls) {
    random = new Random(new SplittableRandom(seed).nextLong());
    cluster =
        new SimulatedCluster(
            1 + random.nextInt(4), random, hasControls ? SimulatedControls.CONTROLS : null);
    controls = hasControls ? new SimulatedControls(cluster, random) : null;
    readers = new SimulatedReaders(cluster);
    addStep(120, cluster::deliverMessage);
    addStep(25, () -> cluster.commitProposals(pickShard()));
    addStep(15, this::sendNewPayment);
    addStep(15, this::sendCopy);
    addStep(3, this::requestAllowance);
    addStep(3, this::sendBalanceChange);
    addStep(4, this::sendBankTransfer);
    addStep(6, () -> cluster.sendCommand(pickShard(), new SealOutbox(pickShard())));
    addStep(20, () -> cluster.sendTransfer(pick(cluster.groups).pickReplica(), pickShard()));
    addStep(6, () -> readers.startBalanceRead(pickPayee()));
    addStep(1, readers::startSnapshot);
    addStep(4, () -> readers.checkSnapshot(wallets));
    addStep(4, () -> pick(cluster.groups).injectFault());
    addStep(5, () -> cluster.advanceTime(random.nextInt(200)));
  }

  void run() {
    for (int index = 0; index < 6; index++) {
      int shard = pickShard();
      WalletId wallet =
          cluster.execute(shard, new RegisterWallet("customer-" + index, shard, "", null)).wallet();
      cluster.execute(shard, new Deposit(wallet, 500, "opening"));
      wallets.add(wallet);
    }
    if (controls != null) {
      controls.start(wallets);
      addStep(3, () -> controls.sendAmendment(pick(wallets)));
      addStep(6, () -> controls.sendLargeTransaction(pick(wallets), pick(wallets)));
      addStep(6, controls::sendDecision);
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      pick(weightedSteps).run();
    }
    drainTransfers();
    for (WalletId wallet : wallets) {
      WalletState state = cluster.query(wallet.shard(), new ReadWallet(wallet));
      assertThat(new ReferenceModel.Money(state.homeBalance(), state.escrow()))
          .as("final money of %s", wallet)
          .isEqualTo(cluster.model.getMoney(wallet));
    }
    if (controls != null) {
      wallets.forEach(controls::assertFinalSettings);
    }
    cluster.groups.forEach(group -> group.assertReplicasHaveEqualRows(CutSnapshot.MAX_EPOCH / 2));
  }

  /** Each seed scales the weights differently, so that some runs starve a kind of step. */
  private void addStep(int weight, Runnable step) {
    weightedSteps.addAll(Collections.nCopies(1 + weight / 2 + random.nextInt(weight), step));
  }

  private void sendNewPayment() {
    List<AllowanceTerms> issued = cluster.model.listAllowances();
    if (issued.isEmpty()) {
      return;
    }
    AllowanceTerms allowance = pick(issued.subList(random.nextInt(issued.size()), issued.size()));
    TestPayment payment =
        TestPayment.create(
                allowance,
                random.nextInt(allowance.serialCount() + 1),
                pickPayee(),
                1 + random.nextInt(20))
            .withField(PaymentLayout.NONCE_OFFSET, random.nextLong());
    payment =
        switch (random.nextInt(30)) {
          case 0 -> payment.withFlippedBit(PaymentLayout.ALLOWANCE_ID_OFFSET + random.nextInt(16));
          case 1 -> payment.withFlippedBit(PaymentLayout.PAYER_KEY_OFFSET + 1 + random.nextInt(32));
          case 2 ->
              payment.withField(PaymentLayout.CREATED_AT_OFFSET, allowance.expiresAtMillis() + 1);
          case 3 ->
              payment.withField(PaymentLayout.PAYEE_OFFSET, ReferenceModel.UNKNOWN_WALLET.value());
          default -> payment;
        };
    payments.add(payment);
    cluster.sendPayment(payment);
  }

  private void sendCopy() {
    if (!payments.isEmpty()) {
      cluster.sendPayment(pick(payments).withSigningKeyId(random.nextInt(3)));
    }
  }

  private void requestAllowance() {
    WalletId wallet = pick(wallets);
    IssueAllowance.Parameters parameters =
        new IssueAllowance.Parameters(
            createBytes(16),
            createBytes(65),
            1 + random.nextInt(200),
            19,
            pick(List.of(1, 8, 64, 200)),
            1 + random.nextInt(1_500),
            random.nextInt(1_000),
            random.nextInt(2_000),
            1);
    cluster.sendCommand(
        wallet.shard(), new IssueAllowance(wallet, authorize(), parameters, random.nextBoolean()));
  }

  private void sendBalanceChange() {
    WalletId wallet = pickPayee();
    long amount = 1L + random.nextInt(100);
    String reference = "reference-" + random.nextLong();
    cluster.sendCommand(
        wallet.shard(),
        switch (random.nextInt(3)) {
          case 0 -> new Deposit(wallet, amount, reference);
          case 1 -> new Withdraw(wallet, amount, reference);
          default ->
              new Refund(
                  wallet,
                  authorize(),
                  createBytes(32),
                  pick(wallets),
                  80,
                  amount,
                  random.nextBoolean());
        });
  }

  /**
   * Draws from few references and payments, so that attempts repeat, conflict and reach the cap.
   */
  private void sendBankTransfer() {
    WalletId wallet = pickPayee();
    WalletId recipient = pick(wallets);
    long amount = 10L * (1 + random.nextInt(3));
    String reference = "order-" + random.nextInt(8);
    byte[] paymentId = TestShard.createBytes(32, wallet.value() + random.nextInt(2));
    int kind = random.nextInt(4);
    TransferInstruction instruction =
        new TransferInstruction(
            reference,
            amount,
            recipient,
            null,
            kind == 0 ? new TransferInstruction.DisputedSale(0, paymentId) : null,
            "",
            new Attribution("clerk-" + random.nextInt(2), ""));
    cluster.sendCommand(
        wallet.shard(),
        switch (kind) {
          case 0 -> TestTransfers.createChargeback(wallet, instruction, 40);
          case 1 -> new Refund(wallet, authorize(), paymentId, recipient, 40, amount, true);
          default ->
              new TransferFunds(
                  wallet,
                  instruction,
                  cluster.query(recipient.shard(), new ReadRecipient(recipient)));
        });
  }

  private void drainTransfers() {
    int shardCount = cluster.groups.size();
    int roundCount = 0;
    do {
      assertThat(++roundCount).as("rounds until every credit is delivered").isLessThan(10_000);
      for (int source = 0; source < shardCount; source++) {
        for (int destination = 0; destination < shardCount; destination++) {
          cluster.sendCommand(source, new SealOutbox(destination));
          cluster.sendTransfer(cluster.groups.get(source).readLeader(), destination);
        }
      }
      while (cluster.deliverMessage()) {
        cluster.advanceTime(1);
      }
      IntStream.range(0, shardCount).forEach(cluster::commitProposals);
    } while (IntStream.range(0, shardCount).anyMatch(cluster::hasCreditsInTransit));
  }

  private VerifiedAuthorization authorize() {
    return new VerifiedAuthorization(0, ++requestSequence, createBytes(32), Long.MAX_VALUE);
  }

  private byte[] createBytes(int length) {
    return TestShard.createBytes(length, random.nextLong());
  }

  private WalletId pickPayee() {
    return random.nextInt(100) < 35 ? wallets.get(0) : pick(wallets);
  }

  private int pickShard() {
    return random.nextInt(cluster.groups.size());
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
