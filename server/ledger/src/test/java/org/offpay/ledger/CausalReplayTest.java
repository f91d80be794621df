package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.command.AcknowledgeTransfer;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.Compensate;
import org.offpay.ledger.api.command.CompensateClaim;
import org.offpay.ledger.api.command.CreateWallet;
import org.offpay.ledger.api.command.Refund;
import org.offpay.ledger.api.command.RefundById;
import org.offpay.ledger.api.command.RefundInstruction;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.query.ReadRecipient;
import org.offpay.ledger.api.query.SnapshotTotals;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.WalletId;

class CausalReplayTest {
  private static final int SHARD_COUNT = 3;

  private final List<TestShard> shards =
      IntStream.range(0, SHARD_COUNT).mapToObj(shard -> new TestShard(shard, SHARD_COUNT)).toList();
  private final List<AllowanceTerms> allowances =
      shards.stream()
          .map(shard -> shard.issueAllowance(shard.createWallet(10_000), 5_000))
          .toList();

  @Test
  void replay_logsCutAtRandom_balancesAndKeepsEverythingBeforeTheShortestLogEnds() {
    SplittableRandom random = new SplittableRandom(1);
    List<int[]> logSizesByStep = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      runRandomStep(random, step);
      logSizesByStep.add(getLogSizes());
    }

    int shortenedCount = 0;
    for (int trial = 0; trial < 200; trial++) {
      int[] lastSteps = random.ints(SHARD_COUNT, 0, logSizesByStep.size()).toArray();
      int[] savedCounts =
          IntStream.range(0, SHARD_COUNT)
              .map(shard -> logSizesByStep.get(lastSteps[shard])[shard])
              .toArray();
      int[] appliedCounts = replayLogs(savedCounts);

      int[] minCounts = logSizesByStep.get(Arrays.stream(lastSteps).min().orElseThrow());
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        assertThat(appliedCounts[shard]).isGreaterThanOrEqualTo(minCounts[shard]);
      }
      shortenedCount += Arrays.equals(appliedCounts, savedCounts) ? 0 : 1;
    }
    assertThat(shortenedCount).isGreaterThan(100);
    assertThat(replayLogs(getLogSizes())).isEqualTo(getLogSizes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replay_refundOfUnsavedPayment_stopsBeforeIt(boolean hasId) {
    TestPayment payment = TestPayment.create(allowances.get(0), 0, allowances.get(1).wallet(), 10);
    shards.get(0).settle(payment);
    refundOnShard1(payment, hasId);

    assertLastEntryOfShard1NeedsThatOfShard0();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replay_refundWhosePaymentRetiresBeforeItsTransferArrives_appliesEverything(boolean hasId) {
    TestShard home = shards.get(0);
    TestPayment payment = TestPayment.create(allowances.get(0), 0, allowances.get(1).wallet(), 10);
    home.settle(payment);
    for (int tick = 0; tick < 3; tick++) {
      home.advanceTo(home.timeMillis + TestShard.RETENTION_MILLIS);
    }
    refundOnShard1(payment, hasId);
    transferFromShard1ToShard0();

    assertThat(replayLogs(getLogSizes())).isEqualTo(getLogSizes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replay_refundToPayerWithMoreAllowancesThanOnePage_waitsOnlyForItsPayment(boolean hasId) {
    TestShard home = shards.get(0);
    WalletId payer = home.createWallet(1_000);
    for (int index = 1; index <= Limits.MAX_PAGE_SIZE; index++) {
      home.call(home.createIssue(payer, 1, 1, 1, Limits.MAX_DURATION_MILLIS));
      if (index % 200 == 0) {
        home.advanceTo(home.timeMillis + TestShard.RETENTION_MILLIS);
      }
    }
    TestPayment payment =
        TestPayment.create(home.issueAllowance(payer, 10), 0, allowances.get(1).wallet(), 10);
    home.settle(payment);
    refundOnShard1(payment, hasId);

    assertLastEntryOfShard1NeedsThatOfShard0();
  }

  @Test
  void replay_chargebackOfUnsavedPayment_stopsBeforeIt() {
    TestPayment payment = TestPayment.create(allowances.get(0), 0, allowances.get(1).wallet(), 10);
    shards.get(0).settle(payment);
    shards.get(1).call(TestTransfers.createChargeback(payment, 10, "dispute"));

    assertLastEntryOfShard1NeedsThatOfShard0();
  }

  @Test
  void replay_attributedCreationOfUnsavedRegistration_stopsBeforeIt() {
    RegisterWallet registration = new RegisterWallet("elsewhere", 1, "", null);
    WalletId wallet = shards.get(0).call(registration).wallet();
    shards
        .get(1)
        .call(Attributed.wrap(new CreateWallet(wallet, registration), TestTransfers.CLERK));

    assertLastEntryOfShard1NeedsThatOfShard0();
  }

  @Test
  void replay_transferToUnsavedWallet_stopsBeforeIt() {
    ReadRecipient.Result recipient =
        shards.get(0).call(new ReadRecipient(shards.get(0).createWallet(0)));
    shards
        .get(1)
        .call(TestTransfers.createTransfer(allowances.get(1).wallet(), recipient, 10, "fee"));

    assertLastEntryOfShard1NeedsThatOfShard0();
  }

  @Test
  void findTransferMismatch_sourceOrDestinationLostATransfer_namesThePair() {
    TestShard source = shards.get(0);
    source.settle(TestPayment.create(allowances.get(0), 0, allowances.get(1).wallet(), 10));
    source.call(new SealOutbox(1));
    source.call(shards.get(1).call(source.ledger.getNextTransfer(1)));
    List<Ledger> ledgers = shards.stream().map(shard -> shard.ledger).toList();

    assertThat(new CausalReplay(ledgers).findTransferMismatch()).isEmpty();
    for (int shard = 0; shard < 2; shard++) {
      List<Ledger> rolledBack = new ArrayList<>(ledgers);
      rolledBack.set(shard, new TestShard(shard, SHARD_COUNT).ledger);
      assertThat(new CausalReplay(rolledBack).findTransferMismatch().orElseThrow())
          .contains("shard 1 has applied", "of shard 0");
    }
  }

  @Test
  void findDeadlockedShard_entriesThatWaitForEachOther_namesOne() {
    for (int shard = 0; shard < 2; shard++) {
      shards.get(shard).call(new AcknowledgeTransfer(1 - shard, 1, 0));
    }
    CausalReplay replay = new CausalReplay(shards.stream().map(shard -> shard.ledger).toList());

    assertThat(replay.tryApplyEntry(0, shards.get(0).log.get(getLogSizes()[0] - 1))).isFalse();
    assertThat(replay.findDeadlockedShard()).isEmpty();
    assertThat(replay.tryApplyEntry(1, shards.get(1).log.get(getLogSizes()[1] - 1))).isFalse();
    assertThat(replay.findDeadlockedShard()).isPresent();
  }

  @Test
  void replay_batchThatGrewAfterTheSourceLogEnds_stopsBeforeIt() {
    TestShard source = shards.get(0);
    WalletId payee = allowances.get(1).wallet();
    for (int serialIndex = 0; serialIndex < 2; serialIndex++) {
      source.settle(TestPayment.create(allowances.get(0), serialIndex, payee, 1));
      source.call(new SealOutbox(1));
    }
    int[] sizes = getLogSizes();
    source.settle(TestPayment.create(allowances.get(0), 2, payee, 1));
    for (int batch = 0; batch < 2; batch++) {
      source.call(shards.get(1).call(source.ledger.getNextTransfer(1)));
    }

    assertThat(replayLogs(sizes[0], sizes[1] + 2, sizes[2]))
        .containsExactly(sizes[0], sizes[1] + 1, sizes[2]);
  }

  @Test
  void replay_walletOfUnsavedRegistration_stopsBeforeIt() {
    RegisterWallet registration = new RegisterWallet("late", 1, "", null);
    shards.get(1).call(new CreateWallet(shards.get(0).call(registration).wallet(), registration));

    assertLastEntryOfShard1NeedsThatOfShard0();
  }

  @Test
  void replay_payoutForUnsavedOverspend_stopsBeforeIt() {
    shards.get(0).settle(createPayment(0, 5_000));
    TestPayment rejected = createPayment(1, 10);
    assertThat(shards.get(0).settle(rejected).outcome()).isEqualTo(Outcome.OVERSPEND);
    compensateOnShard1(rejected);

    assertLastEntryOfShard1NeedsThatOfShard0();
  }

  @Test
  void replay_payoutForConflictWithUnsavedPayment_stopsBeforeIt() {
    shards.get(0).settle(createPayment(0, 20));
    // A payee can claim a conflicting payment without uploading it.
    compensateOnShard1(createPayment(0, 10));

    assertLastEntryOfShard1NeedsThatOfShard0();
    int[] sizes = getLogSizes();
    assertThat(replayLogs(0, sizes[1], sizes[2])).containsExactly(0, sizes[1] - 1, sizes[2]);
  }

  @Test
  void replay_payoutWhoseAllowanceIsAlreadyRetired_appliesIt() {
    TestShard home = shards.get(0);
    home.settle(createPayment(0, 20));
    TestPayment rejected = createPayment(0, 10);
    compensateOnShard1(rejected);
    for (int tick = 0; tick < 3; tick++) {
      home.advanceTo(home.timeMillis + TestShard.RETENTION_MILLIS);
    }
    assertThat(home.settle(rejected).outcome()).isEqualTo(Outcome.RETIRED);

    assertThat(replayLogs(getLogSizes())).isEqualTo(getLogSizes());
  }

  private TestPayment createPayment(int serialIndex, long amount) {
    return TestPayment.create(allowances.get(0), serialIndex, allowances.get(2).wallet(), amount);
  }

  private void refundOnShard1(TestPayment payment, boolean hasId) {
    TestShard shard = shards.get(1);
    WalletId payee = allowances.get(1).wallet();
    byte[] paymentId = PaymentId.compute(payment.bytes(), 0).toBytes();
    byte[] key = TestShard.createBytes(Limits.PUBLIC_KEY_LENGTH, 1);
    shard.call(new ReplaceKey(payee, 0, key));
    long serial = new PaymentView(payment.bytes()).moveTo(0).getSerial();
    RefundInstruction instruction =
        new RefundInstruction(
            payee, key, Long.MAX_VALUE, new byte[16], payment.getPayer(), serial, paymentId, 10);
    shard.call(
        hasId
            ? new RefundById(instruction, 10, new byte[RequestId.LENGTH], 0)
            : new Refund(
                payee, shard.authorize(payee), paymentId, payment.getPayer(), 10, 10, false));
  }

  private void transferFromShard1ToShard0() {
    shards.get(1).call(new SealOutbox(0));
    shards.get(0).call(shards.get(1).ledger.getNextTransfer(0));
  }

  private void compensateOnShard1(TestPayment rejected) {
    PaymentView payment = new PaymentView(rejected.bytes()).moveTo(0);
    Compensate payout =
        new Compensate(
            allowances.get(1).wallet(),
            PaymentId.compute(rejected.bytes(), 0).toBytes(),
            allowances.get(0).allowanceId(),
            new WalletId(payment.getPayee()),
            payment.getAmount(),
            100,
            100);
    shards.get(1).call(new CompensateClaim(payout, "", rejected.getPayer(), payment.getSerial()));
  }

  private void assertLastEntryOfShard1NeedsThatOfShard0() {
    int[] sizes = getLogSizes();
    assertThat(replayLogs(sizes)).isEqualTo(sizes);
    assertThat(replayLogs(sizes[0] - 1, sizes[1], sizes[2]))
        .containsExactly(sizes[0] - 1, sizes[1] - 1, sizes[2]);
  }

  private void runRandomStep(SplittableRandom random, int serialIndex) {
    int sourceShard = random.nextInt(SHARD_COUNT);
    int destination = random.nextInt(SHARD_COUNT);
    TestShard source = shards.get(sourceShard);
    source.settle(
        TestPayment.create(
            allowances.get(sourceShard),
            serialIndex,
            allowances.get(destination).wallet(),
            random.nextInt(1, 20)));
    if (random.nextBoolean()) {
      source.call(new SealOutbox(destination));
    }
    ApplyTransfer transfer = source.ledger.getNextTransfer(destination);
    if (transfer != null) {
      AcknowledgeTransfer acknowledgement = shards.get(destination).call(transfer);
      if (random.nextInt(4) > 0) {
        source.call(acknowledgement);
      }
    }
  }

  /**
   * Asserts that the result balances, and returns the number of entries that each shard applied.
   */
  private int[] replayLogs(int... savedCounts) {
    List<Ledger> ledgers =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> new TestShard(shard, SHARD_COUNT).ledger)
            .toList();
    CausalReplay replay = new CausalReplay(ledgers);
    int[] counts = new int[SHARD_COUNT];
    int[] previousCounts;
    do {
      previousCounts = counts.clone();
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        while (counts[shard] < savedCounts[shard]
            && replay.tryApplyEntry(shard, shards.get(shard).log.get(counts[shard]))) {
          counts[shard]++;
        }
      }
    } while (!Arrays.equals(counts, previousCounts));
    assertThat(replay.findDeadlockedShard()).isEmpty();
    SnapshotTotals totals =
        SnapshotTotals.combine(
            ledgers.stream().map(ledger -> new RestoredLedger(ledger).computeSummary()).toList());
    assertThat(totals.isBalanced()).as("%s", totals).isTrue();
    return counts;
  }

  private int[] getLogSizes() {
    return shards.stream().mapToInt(shard -> shard.log.size()).toArray();
  }
}
